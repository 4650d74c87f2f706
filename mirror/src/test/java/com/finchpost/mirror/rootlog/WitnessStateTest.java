package com.finchpost.mirror.rootlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.server.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessStateTest {
    private static final SigningKey KEY = TestLog.WITNESS_KEYS.getFirst();

    private final TestLog log = new TestLog(50);

    @TempDir
    private Path directory;

    @BeforeEach
    void createState() throws IOException {
        WitnessState.createFile(directory.resolve("state"), TestLog.NETWORK.trustRoot());
        assertThat(submitCheckpoint(log, 0, 20).getStatus()).isEqualTo(200);
    }

    @Test
    void restartedWitnessCosignsOnlyExtensionsOfItsLastCheckpoint() throws Exception {
        TestLog forked = new TestLog(15).growTo(50, "forged");

        assertThat(new String(submitCheckpoint(forked, 0, 30).getBody(), UTF_8)).isEqualTo("20\n");
        assertThat(submitCheckpoint(log, 10, 15).getStatus()).isEqualTo(409);
        assertThat(submitCheckpoint(forked, 20, 30).getStatus()).isEqualTo(422);
        assertThat(submitCheckpoint(forked, 20, 20).getStatus()).isEqualTo(422);
        assertThat(submitCheckpoint(log, 20, 20).getStatus()).isEqualTo(200);
        assertThat(submitCheckpoint(log, 20, 30).getStatus()).isEqualTo(200);
        Checkpoint stored = openState().listCheckpoints().getFirst();
        assertThat(stored.size()).isEqualTo(30);
        assertThat(WitnessKey.of(KEY).findCosignature(stored)).isPresent();
    }

    @Test
    void witnessRefusesOtherKeysUnknownLogsAndARetiredKey() throws Exception {
        TestNetwork next = TestNetwork.createEpoch(2, false);
        Hash hash = log.open().computeRootHash(30);
        var ofNextEpoch = new WitnessRequest(0, List.of(), Checkpoint.sign("test", 2, 30, hash, next.onlineKey()));
        WitnessState state = openState();

        assertThat(state.addCheckpoint(
                                new WitnessRequest(
                                        0, List.of(), Checkpoint.sign("test", 1, 30, hash, next.onlineKey())),
                                1)
                        .getStatus())
                .isEqualTo(403);
        assertThat(state.addCheckpoint(new WitnessRequest(31, List.of(), log.signCheckpoint(30, 0)), 1)
                        .getStatus())
                .isEqualTo(400);
        assertThat(state.addCheckpoint(ofNextEpoch, 1).getStatus()).isEqualTo(404);
        state.extendChain(new TrustChain(List.of(next.trustRoot())));
        assertThat(state.addCheckpoint(ofNextEpoch, 1).getStatus()).isEqualTo(200);
        assertThat(submitCheckpoint(log, 20, 30).getStatus()).isEqualTo(403);
    }

    private WitnessState openState() throws IOException {
        return new WitnessState(directory.resolve("state"), KEY);
    }

    private Response submitCheckpoint(TestLog source, long oldSize, long size) throws IOException {
        return openState()
                .addCheckpoint(
                        new WitnessRequest(
                                oldSize, source.open().proveConsistency(oldSize, size), source.signCheckpoint(size, 0)),
                        1);
    }
}
