package com.finchpost.client.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.policy.PolicyState;
import com.finchpost.client.policy.SelectionPolicy;
import com.finchpost.fuzz.Seeds;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.trust.TrustState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class StateFileFuzzTest {
    @TempDir
    private static Path directory;

    static Stream<byte[]> listStates() {
        return Stream.of(Seeds.ROOT, null)
                .map(floor -> StoredState.of(new TrustState(Seeds.NETWORK.trustRoot(), floor), 0))
                .map(Json::encode);
    }

    /** A state file is refused by name, or yields the configured trust root. Reading never changes it. */
    @MethodSource("listStates")
    @FuzzTest
    void fuzzStateFile(byte[] input) throws IOException {
        Path file = Files.write(directory.resolve("state.json"), input);
        try {
            var store = new TrustStore(Seeds.NETWORK.trustRoot(), StateFile.open(file));
            TrustState state = store.getState();
            assertEquals(Seeds.NETWORK.trustRoot().policy(), state.trustRoot().policy());
            StoredState next = StoredState.of(state, 0);
            assertEquals(next, Json.decode(Json.encode(next), StoredState.class));
        } catch (IOException e) {
            assertTrue(e.getMessage().contains("state.json is not usable"), e::getMessage);
        }
        assertArrayEquals(input, Files.readAllBytes(file));
        // Overwriting a file makes ext4 flush it, which would limit the fuzzer's rate.
        Files.delete(file);
    }

    static Stream<byte[]> listPolicyStates() {
        String url = Seeds.MIRROR.url();
        var expiries = List.of(new PolicyState.Expiry(url, Long.MAX_VALUE));
        return Stream.of(Json.encode(new PolicyState(
                List.of(url), expiries, expiries, "europe", 30, "europe", List.of(30L), 0, 0, List.of(), 0, 0)));
    }

    /** No stored policy state keeps a lookup from asking a mirror. */
    @MethodSource("listPolicyStates")
    @FuzzTest
    void fuzzPolicyState(byte[] input) {
        PolicyState state;
        try {
            state = Json.decode(input, PolicyState.class);
        } catch (IllegalArgumentException _) {
            return;
        }
        var nodes = new NodeDirectory(List.of(), List.of(Seeds.MIRROR.toAddress()));
        var policy = new SelectionPolicy(PolicyParameters.DEFAULT, nodes, null, null, state, 1, 0);
        assertTrue(policy.handleEvent(new PolicyEvent.LookupStarted(1), 0).stream()
                .anyMatch(PolicyAction.StartAttempt.class::isInstance));
    }
}
