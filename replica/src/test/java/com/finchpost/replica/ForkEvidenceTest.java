package com.finchpost.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForkEvidenceTest {
    private static final TestNetwork NETWORK = TestNetwork.create();

    private final Replica mirror = new Replica(List.of(NETWORK.trustRoot()), Clock.systemUTC());
    private final Replica origin = new Replica(List.of(NETWORK.trustRoot()), Clock.systemUTC());
    private final SignedRoot root = signRoot(5, 1);
    private final SignedRoot conflictingRoot = signRoot(5, 2);
    private final VersionManifest manifest = signManifest(root, VersionManifest.NO_PREVIOUS, NETWORK.onlineKey());

    @Test
    void conflictingRootsProveAForkUntilARecovery() throws Exception {
        mirror.activate(root);
        mirror.checkForFork(conflictingRoot);
        ForkEvidence evidence = mirror.getForkDetector().getEvidence();
        assertOriginAcceptsEvidence();

        origin.addTrustRoot(TestNetwork.createEpoch(2, true).trustRoot());
        assertThat(origin.getForkDetector().getEvidence()).isNull();
        assertOriginRejectsEvidence(evidence.firstNote(), evidence.secondNote());
    }

    @Test
    void manifestAndConflictingRootProveAFork() throws Exception {
        mirror.offerManifest(manifest);
        mirror.activate(conflictingRoot);
        assertOriginAcceptsEvidence();
    }

    @Test
    void discontinuousManifestsProveAFork() throws Exception {
        mirror.getForkDetector()
                .checkSuccessor(
                        manifest, signManifest(signRoot(6, 3), VersionManifest.NO_PREVIOUS, NETWORK.onlineKey()));
        assertOriginAcceptsEvidence();
    }

    @Test
    void notesOfOneHistoryAndForgedNotesProveNoFork() {
        SigningKey otherKey = TestNetwork.deriveKey("other");
        List<Bytes> notes = List.of(
                root.getEncoded(),
                manifest.getEncoded(),
                manifest.note().addSignature(otherKey).getEncoded(),
                signRoot(6, 3).getEncoded(),
                signManifest(signRoot(6, 3), manifest.computeHash(), NETWORK.onlineKey())
                        .getEncoded(),
                signManifest(signRoot(8, 5), VersionManifest.NO_PREVIOUS, NETWORK.onlineKey())
                        .getEncoded(),
                signManifest(signRoot(6, 3), VersionManifest.NO_PREVIOUS, otherKey)
                        .getEncoded(),
                SignedRoot.sign(conflictingRoot.header(), otherKey).getEncoded(),
                Bytes.EMPTY);

        notes.forEach(first -> notes.forEach(second -> assertOriginRejectsEvidence(first.toUtf8(), second.toUtf8())));
    }

    private void assertOriginAcceptsEvidence() throws VerificationException {
        origin.checkForFork(mirror.getForkDetector().getEvidence());
        assertThat(origin.getForkDetector().getAlert()).endsWith("version 5");
    }

    private void assertOriginRejectsEvidence(String firstNote, String secondNote) {
        assertThatThrownBy(() -> origin.checkForFork(ForkEvidence.of(firstNote, secondNote)))
                .isInstanceOf(VerificationException.class);
        assertThat(origin.getForkDetector().getAlert()).isNull();
    }

    private static SignedRoot signRoot(long version, long timestampMillis) {
        return NETWORK.signRoot(version, timestampMillis, new ReferenceTree(0, Map.of()));
    }

    private static VersionManifest signManifest(SignedRoot root, Hash previousHash, SigningKey key) {
        return VersionManifest.sign(
                root.header(), previousHash, ShardDelta.EMPTY_DIGEST, List.of(ShardDelta.EMPTY_DIGEST), key);
    }
}
