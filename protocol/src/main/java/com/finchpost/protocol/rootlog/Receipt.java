package com.finchpost.protocol.rootlog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.redirect.RedirectRanges;
import com.finchpost.protocol.redirect.Resolution;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An answer together with its root's entry in the public log, which verifies without a network or a clock. It is
 * untrusted until {@link #verify} passes.
 *
 * @param company whose records the answer has
 * @param address what was looked up, which {@code redirects} lead to {@code company}. Format 1 has neither, and does not
 *     show whether {@code company} is an alias or a marketplace
 * @param trustRoots of consecutive key epochs, ending with the answer's
 * @param answer the answer to {@link #createQuery}, in base64
 * @param logProof an encoded {@link LogProof}, in base64
 */
public record Receipt(
        int format,
        String company,
        @Nullable String address,
        @Nullable Map<String, String> redirects,
        int reviewCount,
        List<String> trustRoots,
        String answer,
        String logProof) {
    private static final int UNRESOLVED_FORMAT = 1;
    private static final int FORMAT = 2;

    /**
     * What a receipt proves.
     *
     * @param resolution null for format 1
     * @param cosigners the configured witnesses that have cosigned {@code checkpoint}
     */
    public record Contents(
            SignedRoot root,
            @Nullable Resolution resolution,
            Map<String, String> redirects,
            RangeResult score,
            RangeResult reviews,
            Checkpoint checkpoint,
            long entryIndex,
            List<String> cosigners) {}

    public Receipt {
        boolean isResolved = format != UNRESOLVED_FORMAT;
        if (isResolved) {
            ConfigFormat.checkFormat(format, FORMAT);
        }
        checkArgument(
                (address != null) == isResolved && (redirects != null) == isResolved,
                "format is %s, but exactly format %s has address and redirects",
                format,
                FORMAT);
    }

    /** Keeps the path of {@code address} only if it names a seller. */
    public static Receipt of(
            String address,
            Map<String, String> redirects,
            int reviewCount,
            List<TrustRoot> trustRoots,
            Bytes answer,
            LogProof proof) {
        Resolution resolution = Resolution.resolveAddress(address, redirects);
        return new Receipt(
                FORMAT,
                resolution.company(),
                resolution.requested() + (resolution.seller() == null ? "" : CompanyHost.extractPath(address)),
                redirects,
                reviewCount,
                trustRoots.stream().map(root -> root.getEncoded().toUtf8()).toList(),
                Base64.getEncoder().encodeToString(answer.array()),
                Base64.getEncoder().encodeToString(proof.encode()));
    }

    /** Returns the query for the score, the newest reviews and the redirect records. It is part of the receipt's format. */
    private Query createQuery(List<String> dependencies) {
        Hash partitionHash = CompanyId.parse(company).partitionHash();
        List<KeyRange> ranges = new ArrayList<>(List.of(CompanyKeys.createScoreRange(partitionHash)));
        if (reviewCount != 0) {
            ranges.add(CompanyKeys.createReviewRange(partitionHash, reviewCount));
        }
        ranges.addAll(RedirectRanges.createRanges(dependencies));
        return new Query(ranges);
    }

    /** Checks the answer and its entry by the offline keys of {@code config}, and requires its quorum of witnesses. */
    public Contents verify(ClientConfig config) throws VerificationException {
        TrustRoot signer = TrustChain.verifyEndorsed(trustRoots, config.decodeTrustRoot());
        Answer decoded = Answer.decode(NoteFields.parseBase64(answer));
        signer.verifyRoot(decoded.getRoot());
        Map<String, String> claimedRedirects = requireNonNullElse(redirects, Map.of());
        Resolution resolution = address == null ? null : Resolution.resolveAddress(address, claimedRedirects);
        List<String> dependencies = resolution == null ? List.of() : resolution.dependencies();
        List<RangeResult> results = decoded.verifyProof(TreeId.DATA, createQuery(dependencies));
        Map<String, String> provenRedirects = RedirectRanges.extractValues(
                dependencies, results.subList(results.size() - dependencies.size(), results.size()));
        if (!provenRedirects.equals(claimedRedirects)
                || (resolution != null && !resolution.company().equals(company))) {
            throw VerificationException.badProof("the answer's redirect records do not lead from address to company");
        }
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
        if (cosigners.isEmpty() && mayBeRecoveredFrom(signer, config.decodeTrustRoot())) {
            throw new VerificationException(
                    RejectionReason.BAD_TRUST_CHAIN,
                    "only the key of key epoch %d vouches for this receipt, and client.json, of key epoch %d, does not rule out that it was stolen and recovered from; if you have had the receipt since key epoch %1$d, use the client.json of that time"
                            .formatted(
                                    signer.getKeyEpoch(),
                                    config.decodeTrustRoot().getKeyEpoch()));
        }
        return new Contents(
                decoded.getRoot(),
                resolution,
                provenRedirects,
                results.getFirst(),
                reviewCount == 0 ? new RangeResult(List.of(), null) : results.get(1),
                proof.checkpoint(),
                proof.entries().getFirst().index(),
                cosigners);
    }

    /** A thief can sign in a past key epoch for ever. Only a rotation directly after it shows that nobody has declared a theft. */
    private static boolean mayBeRecoveredFrom(TrustRoot signer, TrustRoot trusted) {
        long laterEpochCount = trusted.getKeyEpoch() - signer.getKeyEpoch();
        return laterEpochCount > 1 || (laterEpochCount == 1 && trusted.policy().recovery());
    }
}
