package com.finchpost.protocol;

import static com.finchpost.fuzz.Oracles.assertCanonical;
import static com.finchpost.fuzz.Oracles.tryDecode;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.testing.TestLog;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class RootLogFuzzTest {
    private static final TestLog LOG = new TestLog(300);
    private static final Checkpoint CHECKPOINT = LOG.signCheckpoint(300, 2);

    static Stream<byte[]> listMessages() {
        return Stream.of(
                LOG.open().proveRange(CHECKPOINT, 254, 257).encode(),
                LogQuery.of(List.of(TestLog.signRoot(TestLog.FIRST_VERSION, "honest")))
                        .encode(),
                new WitnessRequest(7, LOG.open().proveConsistency(7, 300), CHECKPOINT).encode());
    }

    @MethodSource("listMessages")
    @FuzzTest
    void fuzzLogMessage(byte[] input) {
        assertCanonical(input, LogProof::decode, LogProof::encode);
        assertCanonical(input, LogQuery::decode, LogQuery::encode);
        assertCanonical(input, WitnessRequest::decode, WitnessRequest::encode);
    }

    @MethodSource("listMessages")
    @FuzzTest
    void fuzzLogProof(byte[] input) {
        tryDecode(input, encoded -> {
                    LogProof proof = LogProof.decode(encoded);
                    proof.verify(TestLog.NETWORK.trustRoot());
                    assertThat(ForkProof.find(
                                    List.of(TestLog.NETWORK.trustRoot()),
                                    List.of(),
                                    List.of(proof, LogProof.of(CHECKPOINT))))
                            .isEmpty();
                    assertThat(TestLog.WITNESSES.listCosigners(proof.checkpoint()))
                            .doesNotContain("c.example");
                    return proof.entries();
                })
                .ifPresent(entries -> assertThat(entries)
                        .allMatch(entry -> entry.text().equals(LOG.open().readEntry(entry.index()))));
    }
}
