package com.finchpost.client.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyParameters;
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
        String url = Seeds.MIRROR.url();
        var selection = new LegacySelection(
                "europe",
                Long.MAX_VALUE,
                List.of(url),
                30,
                List.of(new LegacySelection.StoredPenalty(url, Long.MAX_VALUE, 2)));
        return Stream.of(Seeds.ROOT, null)
                .map(floor -> StoredState.of(new TrustState(Seeds.NETWORK.trustRoot(), floor), 0))
                .map(state -> Json.encode(new StoredState(1, state.trustRoot(), 0, state.floor(), selection)));
    }

    /** A state file is refused by name, or yields the configured trust root. Reading never changes it. */
    @MethodSource("listStates")
    @FuzzTest
    void fuzzStateFile(byte[] input) throws IOException {
        Path file = Files.write(directory.resolve("state.json"), input);
        var nodes = new NodeDirectory(List.of(), List.of(Seeds.MIRROR.toAddress()));
        try {
            var store = new TrustStore(Seeds.NETWORK.trustRoot(), StateFile.open(file));
            var policy = new SelectionPolicy(
                    PolicyParameters.DEFAULT,
                    nodes,
                    null,
                    null,
                    store.getLegacySelection().toPolicyState(),
                    1,
                    0);
            assertTrue(policy.handleEvent(new PolicyEvent.LookupStarted(1), 0).stream()
                    .anyMatch(PolicyAction.StartAttempt.class::isInstance));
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
}
