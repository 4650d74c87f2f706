package com.finchpost.protocol.rootlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogTreeTest {
    private static final int SIZE = 20;
    private static final TrustRoot TRUST_ROOT = TestLog.NETWORK.trustRoot();

    private final TestLog log = new TestLog(SIZE);

    @Test
    void consistencyProofFailsWithAnyChangedHashOrForkedTree() throws VerificationException {
        for (int oldSize = 2; oldSize <= SIZE; oldSize++) {
            Checkpoint older = log.signCheckpoint(oldSize, 0);
            Checkpoint forked =
                    new TestLog(oldSize - 1).growTo(oldSize, "forged").signCheckpoint(oldSize, 0);
            for (int size = oldSize; size <= SIZE; size++) {
                Checkpoint newer = log.signCheckpoint(size, 0);
                List<Hash> proof = log.open().proveConsistency(oldSize, size);

                LogTree.verifyConsistency(older, newer, proof);
                assertThatThrownBy(() -> LogTree.verifyConsistency(forked, newer, proof))
                        .isInstanceOf(VerificationException.class);
                for (int index = 0; index < proof.size(); index++) {
                    List<Hash> changed = new ArrayList<>(proof);
                    changed.set(index, TreeHashes.EMPTY_BUCKET);
                    assertThatThrownBy(() -> LogTree.verifyConsistency(older, newer, changed))
                            .isInstanceOf(VerificationException.class);
                }
            }
        }
    }

    @Test
    void proofsOfOneLogNeverConflictAndThoseOfTwoDo() throws VerificationException {
        Checkpoint newest = log.signCheckpoint(SIZE, 0);
        for (int size = 2; size <= SIZE; size++) {
            LogProof prefix = log.open().proveRange(newest, size - 1, size);
            LogProof honest = LogProof.of(log.signCheckpoint(size, 0));
            LogProof forked = LogProof.of(
                    new TestLog(1).growTo(2, "forged").growTo(size, "honest").signCheckpoint(size, 0));

            assertThat(ForkProof.find(List.of(TRUST_ROOT), List.of(), List.of(honest, prefix)))
                    .isEmpty();
            assertThat(ForkProof.find(List.of(TRUST_ROOT), List.of(), List.of(forked, prefix))
                            .orElseThrow()
                            .verify(TRUST_ROOT))
                    .endsWith("two logs that differ in their first " + size + " entries");
        }
    }

    @Test
    void logThatRepeatsAnOldVersionOrHasAnotherEntryIsEvidence() throws VerificationException {
        for (Bytes entry : List.of(
                TestLog.signRoot(TestLog.FIRST_VERSION, "forged").note().getText(), Bytes.ofUtf8("padding\n"))) {
            TestLog extended = new TestLog(SIZE);
            extended.appendEntries(List.of(entry));
            LogProof proof = extended.open().proveRange(extended.signCheckpoint(SIZE + 1, 0), SIZE - 1, SIZE + 1);

            assertThat(ForkProof.find(List.of(TRUST_ROOT), List.of(), List.of(proof))
                            .orElseThrow()
                            .verify(TRUST_ROOT))
                    .contains("not the roots of consecutive versions");
        }
    }

    @Test
    void evidenceNeedsAConflictAndTheNetworksSignatures() {
        List<String> trustRoots = List.of(TRUST_ROOT.getEncoded().toUtf8());
        String honest = TestLog.signRoot(7, "honest").getEncoded().toUtf8();
        String forged = TestLog.signRoot(7, "forged").getEncoded().toUtf8();
        SigningKey otherKey = TestNetwork.deriveKey("other");
        String byOtherKey = SignedRoot.sign(TestLog.createHeader(7, "forged"), otherKey)
                .getEncoded()
                .toUtf8();
        TrustRoot otherNetwork = TrustRoot.sign(
                new TrustPolicy(
                        "test", 1, false, 1, TRUST_ROOT.policy().onlineKey(), List.of(otherKey.getVerifierKey())),
                List.of(otherKey));

        assertThatThrownBy(() -> new ForkProof(1, trustRoots, List.of(honest, honest), List.of()).verify(TRUST_ROOT))
                .hasMessageContaining("do not conflict");
        assertThatThrownBy(
                        () -> new ForkProof(1, trustRoots, List.of(honest, byOtherKey), List.of()).verify(TRUST_ROOT))
                .hasMessageContaining("0 trusted signatures");
        assertThatThrownBy(() -> new ForkProof(1, trustRoots, List.of(honest, forged), List.of()).verify(otherNetwork))
                .hasMessageContaining("signed none");
    }

    @Test
    void witnessPolicyNeedsAMajorityOfDistinctKeys() {
        List<WitnessPolicy.Member> members = TestLog.WITNESSES.members();

        assertThatThrownBy(() -> new WitnessPolicy(1, members.subList(0, 2)))
                .hasMessageContaining("expected a majority");
        assertThatThrownBy(() -> new WitnessPolicy(2, List.of(members.getFirst(), members.getFirst())))
                .hasMessageContaining("same public key");
        assertThatThrownBy(() ->
                        new WitnessPolicy.Member(TRUST_ROOT.policy().onlineKey().toString(), "https://a.example"))
                .hasMessageContaining("algorithm 1");
    }

    @Test
    void onlyCanonicalTilePathsParse() {
        assertThat(Tile.Prefix.parsePath("tile/0/x001/x234/067.p/8"))
                .contains(new Tile.Prefix(new Tile(0, 1_234_067), 8));
        assertThat(List.of(
                        "tile/0/x000/001",
                        "tile/0/1",
                        "tile/0/000.p/256",
                        "tile/0/000.p/0",
                        "tile/entries/../000",
                        "tile/7/000"))
                .allMatch(path -> Tile.Prefix.parsePath(path).isEmpty());
    }
}
