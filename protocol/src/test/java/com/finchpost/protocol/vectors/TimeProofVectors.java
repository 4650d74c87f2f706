package com.finchpost.protocol.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.TestNetwork;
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
import org.jspecify.annotations.Nullable;

/** The cases of test-vectors/time-proofs.json. */
final class TimeProofVectors {
    record TimeProofVector(
            String name,
            String trustRoot,
            String nonce,
            String proof,
            @Nullable RejectionReason rejection,
            @Nullable Long timestamp) {
        long verifyProof() throws VerificationException {
            return TrustRoot.decode(trustRoot.getBytes(UTF_8))
                    .verifyTime(
                            TimeProof.decode(Base64.getDecoder().decode(proof)),
                            Hash.read(Base64.getDecoder().decode(nonce), 0));
        }
    }

    private TimeProofVectors() {}

    static List<TimeProofVector> buildVectors() {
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
        return new TimeProofVector(
                name,
                AnswerBuilder.NETWORK.trustRoot().getEncoded().toUtf8(),
                nonce.toBase64(),
                AnswerVector.encodeBase64(proof),
                rejection,
                rejection == null ? AnswerBuilder.SIGNED_AT : null);
    }
}
