package com.finchpost.protocol.rootlog;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import java.util.Base64;
import java.util.List;

/**
 * An answer together with its root's entry in the public log, which verifies without a network or a clock. It is
 * untrusted until {@link #verify} passes.
 *
 * @param trustRoots of consecutive key epochs, ending with the answer's
 * @param answer the answer to {@link #createQuery}, in base64
 * @param logProof an encoded {@link LogProof}, in base64
 */
public record Receipt(
        int format, String company, int reviewCount, List<String> trustRoots, String answer, String logProof) {
    private static final int FORMAT = 1;

    /** What a receipt proves. {@code cosigners} names the configured witnesses that have cosigned {@code checkpoint}. */
    public record Contents(
            SignedRoot root,
            RangeResult score,
            RangeResult reviews,
            Checkpoint checkpoint,
            long entryIndex,
            List<String> cosigners) {}

    public Receipt {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    public static Receipt of(
            CompanyId company, int reviewCount, List<TrustRoot> trustRoots, Bytes answer, LogProof proof) {
        return new Receipt(
                FORMAT,
                company.toString(),
                reviewCount,
                trustRoots.stream().map(root -> root.getEncoded().toUtf8()).toList(),
                Base64.getEncoder().encodeToString(answer.array()),
                Base64.getEncoder().encodeToString(proof.encode()));
    }

    /** Returns the query for the score and the newest reviews. It is part of the receipt's format. */
    public static Query createQuery(CompanyId company, int reviewCount) {
        KeyRange score = CompanyKeys.createScoreRange(company.partitionHash());
        return new Query(
                reviewCount == 0
                        ? List.of(score)
                        : List.of(score, CompanyKeys.createReviewRange(company.partitionHash(), reviewCount)));
    }

    /** Checks the answer and its entry by the offline keys of {@code config}, and requires its quorum of witnesses. */
    public Contents verify(ClientConfig config) throws VerificationException {
        TrustRoot signer = TrustChain.verifyEndorsed(trustRoots, config.decodeTrustRoot());
        Answer decoded = Answer.decode(NoteFields.parseBase64(answer));
        signer.verifyRoot(decoded.getRoot());
        List<RangeResult> results =
                decoded.verifyProof(TreeId.DATA, createQuery(CompanyId.parse(company), reviewCount));
        LogProof proof = LogProof.decode(NoteFields.parseBase64(logProof));
        proof.verify(signer);
        if (proof.entries().size() != 1 || !proof.containsRoot(decoded.getRoot())) {
            throw VerificationException.badProof(
                    "log_proof is not that of version " + decoded.getRoot().getVersion());
        }
        WitnessPolicy witnesses = config.witnesses();
        List<String> cosigners = witnesses == null ? List.of() : witnesses.listCosigners(proof.checkpoint());
        if (witnesses != null && cosigners.size() < witnesses.quorum()) {
            throw new VerificationException(
                    RejectionReason.BAD_SIGNATURE,
                    "%d of the configured witnesses have cosigned the checkpoint, expected %d; if they have changed, use the client.json of that time"
                            .formatted(cosigners.size(), witnesses.quorum()));
        }
        return new Contents(
                decoded.getRoot(),
                results.getFirst(),
                reviewCount == 0 ? new RangeResult(List.of(), null) : results.getLast(),
                proof.checkpoint(),
                proof.entries().getFirst().index(),
                cosigners);
    }
}
