package com.finchpost.protocol.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.NonceBatch;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.trust.TrustRoot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cases of test-vectors/time-proofs.json. */
final class TimeProofVectors {
    record TimeProofVector(
            String name,
            String trustRoot,
            String nonce,
            String proof,
            boolean acceptsDelegated,
            @Nullable RejectionReason rejection,
            @Nullable Long timestamp) {
        long verifyProof() throws VerificationException {
            return TrustRoot.decode(trustRoot.getBytes(UTF_8))
                    .verifyTime(
                            TimeProof.decode(Base64.getDecoder().decode(proof)),
                            Hash.read(Base64.getDecoder().decode(nonce), 0),
                            acceptsDelegated ? AcceptedProofs.ORIGIN_OR_DELEGATED : AcceptedProofs.ORIGIN);
        }
    }

    private TimeProofVectors() {}

    static List<TimeProofVector> buildVectors() {
        return Stream.concat(buildOriginVectors().stream(), buildDelegatedVectors().stream())
                .toList();
    }

    private static List<TimeProofVector> buildDelegatedVectors() {
        String network = TestNetwork.NETWORK_ID;
        long now = AnswerBuilder.SIGNED_AT;
        SigningKey online = AnswerBuilder.NETWORK.onlineKey();
        SigningKey shield = TestNetwork.deriveKey("shield");
        SigningKey other = TestNetwork.deriveKey("other");
        Hash nonce = Hash.digest(new byte[] {0});
        Hash otherNonce = Hash.digest(new byte[] {1});
        var batch = new NonceBatch(List.of(otherNonce, nonce));
        var key = shield.getVerifierKey();
        Delegation valid = Delegation.sign(network, 1, now, now, key, online);
        SignedTime time = SignedTime.signDelegated(network, 1, now, nonce, shield);
        byte[] batched = batch.proveNonce(1, valid.signTime(now, batch.getRoot(), shield))
                .encode();
        return List.of(
                createVector("delegated, in a batch", nonce, batched, true, null),
                createVector("delegated, but the origin's was requested", nonce, batched, RejectionReason.MALFORMED),
                createVector("delegated, another nonce", otherNonce, batched, true, RejectionReason.BAD_PROOF),
                createDelegatedVector(
                        "the origin's, although delegation is accepted",
                        SignedTime.sign(network, 1, now, nonce, online),
                        null,
                        null),
                createDelegatedVector(
                        "time before the interval",
                        time,
                        Delegation.sign(network, 1, now + 1, now + 2, key, online),
                        RejectionReason.BAD_PROOF),
                createDelegatedVector(
                        "time after the interval",
                        time,
                        Delegation.sign(network, 1, now - 2, now - 1, key, online),
                        RejectionReason.BAD_PROOF),
                createDelegatedVector(
                        "self-signed delegation",
                        time,
                        Delegation.sign(network, 1, now, now, key, shield),
                        RejectionReason.BAD_SIGNATURE),
                createDelegatedVector(
                        "delegation of another key",
                        time,
                        Delegation.sign(network, 1, now, now, other.getVerifierKey(), online),
                        RejectionReason.BAD_SIGNATURE),
                createDelegatedVector(
                        "delegation of another network",
                        time,
                        Delegation.sign("other", 1, now, now, key, online),
                        RejectionReason.WRONG_NETWORK),
                createDelegatedVector(
                        "delegation of an earlier epoch",
                        time,
                        Delegation.sign(network, 0, now, now, key, online),
                        RejectionReason.OLD_EPOCH),
                createDelegatedVector(
                        "delegated time of a later epoch",
                        SignedTime.signDelegated(network, 2, now, nonce, shield),
                        valid,
                        RejectionReason.UNKNOWN_EPOCH),
                createDelegatedVector(
                        "delegated time of another network",
                        SignedTime.signDelegated("other", 1, now, nonce, shield),
                        valid,
                        RejectionReason.WRONG_NETWORK),
                createDelegatedVector(
                        "delegated time in the origin's context",
                        SignedTime.sign(network, 1, now, nonce, shield),
                        valid,
                        RejectionReason.MALFORMED),
                createDelegatedVector("delegated time without its delegation", time, null, RejectionReason.MALFORMED));
    }

    private static TimeProofVector createDelegatedVector(
            String name, SignedTime time, @Nullable Delegation delegation, @Nullable RejectionReason rejection) {
        return createVector(
                name, time.batchRoot(), new TimeProof(time, List.of(), delegation).encode(), true, rejection);
    }

    private static List<TimeProofVector> buildOriginVectors() {
        List<Hash> nonces = IntStream.range(0, 6)
                .mapToObj(index -> Hash.digest(new byte[] {(byte) index}))
                .toList();
        var mirrorBatch = new NonceBatch(nonces.subList(0, 5));
        var originBatch = new NonceBatch(List.of(nonces.get(5), mirrorBatch.getRoot()));
        TimeProof rootProof = signBatch(1, originBatch, AnswerBuilder.NETWORK.onlineKey());
        TimeProof mirrorProof = originBatch.proveNonce(1, rootProof);
        byte[] valid = mirrorBatch.proveNonce(2, mirrorProof).encode();
        return List.of(
                createVector("no steps", originBatch.getRoot(), rootProof.encode(), null),
                createVector("nested batches", nonces.get(2), valid, null),
                createVector(
                        "unpaired last nonce",
                        nonces.get(4),
                        mirrorBatch.proveNonce(4, mirrorProof).encode(),
                        null),
                createVector("another nonce", nonces.get(3), valid, RejectionReason.BAD_PROOF),
                createVector(
                        "trailing byte",
                        nonces.get(2),
                        Arrays.copyOf(valid, valid.length + 1),
                        RejectionReason.MALFORMED),
                createVector(
                        "invalid side byte",
                        nonces.get(2),
                        ByteBuffer.wrap(valid.clone())
                                .put(valid.length - 33, (byte) 2)
                                .array(),
                        RejectionReason.MALFORMED),
                createVector(
                        "65 steps",
                        nonces.get(0),
                        new TimeProof(
                                        rootProof.time(),
                                        Collections.nCopies(
                                                65, mirrorProof.steps().getFirst()))
                                .encode(),
                        RejectionReason.MALFORMED),
                createVector(
                        "unknown key",
                        originBatch.getRoot(),
                        signBatch(1, originBatch, TestNetwork.deriveKey("other"))
                                .encode(),
                        RejectionReason.BAD_SIGNATURE),
                createVector(
                        "later epoch",
                        originBatch.getRoot(),
                        signBatch(2, originBatch, TestNetwork.deriveKey("online-2"))
                                .encode(),
                        RejectionReason.UNKNOWN_EPOCH));
    }

    private static TimeProof signBatch(long keyEpoch, NonceBatch batch, SigningKey key) {
        return new TimeProof(
                SignedTime.sign(TestNetwork.NETWORK_ID, keyEpoch, AnswerBuilder.SIGNED_AT, batch.getRoot(), key),
                List.of());
    }

    private static TimeProofVector createVector(String name, Hash nonce, byte[] proof, RejectionReason rejection) {
        return createVector(name, nonce, proof, false, rejection);
    }

    private static TimeProofVector createVector(
            String name, Hash nonce, byte[] proof, boolean acceptsDelegated, RejectionReason rejection) {
        return new TimeProofVector(
                name,
                AnswerBuilder.NETWORK.trustRoot().getEncoded().toUtf8(),
                nonce.toBase64(),
                AnswerVector.encodeBase64(proof),
                acceptsDelegated,
                rejection,
                rejection == null ? AnswerBuilder.SIGNED_AT : null);
    }
}
