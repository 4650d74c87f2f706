package com.finchpost.protocol;

import static com.finchpost.fuzz.Oracles.adaptParser;
import static com.finchpost.fuzz.Oracles.assertCanonical;
import static com.finchpost.fuzz.Oracles.tryDecode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.fuzz.Seeds;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.NonceBatch;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Signed documents have one text per value, and no changed text passes a signature check. */
class NoteFuzzTest {
    private static final TrustRoot TRUST_ROOT = Seeds.NETWORK.trustRoot();
    private static final SigningKey ONLINE_KEY = Seeds.NETWORK.onlineKey();
    private static final TrustChain CHAIN = new TrustChain(List.of(
            TestNetwork.createEpoch(2, false).trustRoot(),
            TestNetwork.createEpoch(3, true).trustRoot()));
    private static final long TIMESTAMP = Seeds.ROOT.header().timestampMillis();

    static Stream<byte[]> listNotes() {
        return Stream.of(Seeds.ROOT.note(), Seeds.MANIFEST.note(), TRUST_ROOT.note())
                .map(note -> note.getEncoded().array());
    }

    @MethodSource("listNotes")
    @FuzzTest
    void fuzzNote(byte[] input) {
        tryDecode(input, encoded -> {
                    SignedNote note = SignedNote.decode(encoded);
                    note.verifySignatures(List.of(ONLINE_KEY.getVerifierKey()), 1);
                    return note.hashText();
                })
                .ifPresent(hash -> assertThat(hash).isIn(Seeds.ROOT.note().hashText(), Seeds.MANIFEST.computeHash()));
    }

    @MethodSource("listNotes")
    @FuzzTest
    void fuzzRoot(byte[] input) {
        tryDecode(input, SignedRoot::decode)
                .ifPresent(root -> assertSameText(
                        root.note(), SignedRoot.sign(root.header(), ONLINE_KEY).note()));
    }

    @MethodSource("listNotes")
    @FuzzTest
    void fuzzManifest(byte[] input) {
        tryDecode(input, VersionManifest::decode)
                .ifPresent(manifest -> assertSameText(
                        manifest.note(),
                        VersionManifest.sign(
                                        manifest.header(),
                                        manifest.previousHash(),
                                        manifest.summary(),
                                        manifest.shardDeltas(),
                                        ONLINE_KEY)
                                .note()));
    }

    @MethodSource("listNotes")
    @FuzzTest
    void fuzzTrustRoot(byte[] input) {
        tryDecode(input, TrustRoot::decodePartiallySigned)
                .ifPresent(root -> assertSameText(
                        root.note(),
                        TrustRoot.sign(root.policy(), List.of(ONLINE_KEY)).note()));
        tryDecode(input, TrustRoot::decode).ifPresent(root -> assertEquals(TRUST_ROOT.policy(), root.policy()));
    }

    static Stream<byte[]> listChains() {
        return Stream.of(CHAIN.encode(), CHAIN.skipThrough(2).encode());
    }

    @MethodSource("listChains")
    @FuzzTest
    void fuzzTrustChain(byte[] input) {
        assertCanonical(input, TrustChain::decode, TrustChain::encode);
        tryDecode(input, encoded -> TrustChain.decode(encoded).verifyFrom(TRUST_ROOT))
                .ifPresent(last -> {
                    int rootCount = input[1];
                    assertEquals(
                            (rootCount == 0 ? TRUST_ROOT : CHAIN.roots().get(rootCount - 1)).policy(), last.policy());
                });
    }

    static Stream<byte[]> listTimeProofs() {
        var batch = new NonceBatch(List.of(TreeHashes.EMPTY_BUCKET, Seeds.HASH, TreeHashes.EMPTY_BUCKET));
        var rootProof = new TimeProof(
                SignedTime.sign(TestNetwork.NETWORK_ID, 1, TIMESTAMP, batch.getRoot(), ONLINE_KEY), List.of());
        return Stream.of(batch.proveNonce(1, rootProof).encode());
    }

    @MethodSource("listTimeProofs")
    @FuzzTest
    void fuzzTimeProof(byte[] input) {
        assertCanonical(input, TimeProof::decode, TimeProof::encode);
        tryDecode(input, encoded -> TRUST_ROOT.verifyTime(TimeProof.decode(encoded), Seeds.HASH))
                .ifPresent(timestamp -> assertEquals(TIMESTAMP, timestamp));
        Hash otherNonce = new Hash(1, 2, 3, 4);
        assertEquals(
                Optional.empty(),
                tryDecode(input, encoded -> TRUST_ROOT.verifyTime(TimeProof.decode(encoded), otherNonce)));
    }

    static Stream<byte[]> listDelegatedProofs() {
        SigningKey shieldKey = TestNetwork.deriveKey("shield");
        var batch = new NonceBatch(List.of(TreeHashes.EMPTY_BUCKET, Seeds.HASH));
        TimeProof rootProof = Delegation.sign(
                        TestNetwork.NETWORK_ID, 1, 0, TIMESTAMP, shieldKey.getVerifierKey(), ONLINE_KEY)
                .signTime(TIMESTAMP, batch.getRoot(), shieldKey);
        return Stream.of(batch.proveNonce(1, rootProof).encode());
    }

    /** No seed has a time by the online key, so nothing may pass as the origin's proof. */
    @MethodSource("listDelegatedProofs")
    @FuzzTest
    void fuzzDelegatedProof(byte[] input) {
        assertCanonical(input, TimeProof::decode, TimeProof::encode);
        tryDecode(
                        input,
                        encoded -> TRUST_ROOT.verifyTime(
                                TimeProof.decode(encoded), Seeds.HASH, AcceptedProofs.ORIGIN_OR_DELEGATED))
                .ifPresent(timestamp -> assertEquals(TIMESTAMP, timestamp));
        assertEquals(
                Optional.empty(),
                tryDecode(input, encoded -> TRUST_ROOT.verifyTime(TimeProof.decode(encoded), Seeds.HASH)));
    }

    static Stream<byte[]> listKeys() {
        return Seeds.encodeTexts(
                ONLINE_KEY.encodePrivate(), ONLINE_KEY.getVerifierKey().toString());
    }

    @MethodSource("listKeys")
    @FuzzTest
    void fuzzKey(byte[] input) {
        String text = new String(input, UTF_8);
        tryDecode(input, _ -> VerifierKey.parse(text)).ifPresent(key -> assertEquals(text, key.toString()));
        tryDecode(input, adaptParser(_ -> SigningKey.parsePrivate(text)))
                .ifPresent(key -> assertTrue(text.contains(key.encodePrivate())));
    }

    private static void assertSameText(SignedNote expected, SignedNote actual) {
        assertEquals(expected.hashText(), actual.hashText(), expected::toString);
    }
}
