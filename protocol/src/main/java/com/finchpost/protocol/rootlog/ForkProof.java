package com.finchpost.protocol.rootlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Portable evidence that one online key has signed two histories. It is untrusted until {@link #verify} passes.
 *
 * @param trustRoots of consecutive key epochs, ending with the key's
 * @param roots signed roots
 * @param logProofs encoded {@link LogProof}s, in base64
 */
public record ForkProof(int format, List<String> trustRoots, List<String> roots, List<String> logProofs) {
    public static final String PATH = "/v1/log-fork";
    public static final int MAX_BYTES = 4 * LogProof.MAX_BYTES;

    private static final int FORMAT = 1;
    private static final int MAX_LOG_PROOF_COUNT = 2;

    public ForkProof {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    /** Returns evidence if {@code roots} and at most two {@code proofs}, which the last trust root has verified, conflict. */
    public static Optional<ForkProof> find(List<TrustRoot> trustRoots, List<SignedRoot> roots, List<LogProof> proofs)
            throws VerificationException {
        return describeConflict(roots, proofs)
                .map(_ -> new ForkProof(
                        FORMAT,
                        trustRoots.stream()
                                .map(root -> root.getEncoded().toUtf8())
                                .toList(),
                        roots.stream().map(root -> root.getEncoded().toUtf8()).toList(),
                        proofs.stream()
                                .map(proof -> Base64.getEncoder().encodeToString(proof.encode()))
                                .toList()));
    }

    /** Returns a description of the conflict, or throws unless the network of {@code trusted} has signed one. */
    public String verify(TrustRoot trusted) throws VerificationException {
        TrustRoot signer = TrustChain.verifyEndorsed(trustRoots, trusted);
        if (logProofs.size() > MAX_LOG_PROOF_COUNT || roots.size() > LogQuery.MAX_ITEM_COUNT) {
            throw VerificationException.malformed(
                    "the limit is %s log_proofs and %s roots".formatted(MAX_LOG_PROOF_COUNT, LogQuery.MAX_ITEM_COUNT));
        }
        List<SignedRoot> verifiedRoots = new ArrayList<>();
        for (String root : roots) {
            verifiedRoots.add(SignedRoot.decode(root.getBytes(UTF_8)));
            signer.verifyRoot(verifiedRoots.getLast());
        }
        List<LogProof> verifiedProofs = new ArrayList<>();
        for (String proof : logProofs) {
            verifiedProofs.add(LogProof.decode(NoteFields.parseBase64(proof)));
            verifiedProofs.getLast().verify(signer);
        }
        return "the online key of key epoch " + signer.getKeyEpoch() + " has signed "
                + describeConflict(verifiedRoots, verifiedProofs)
                        .orElseThrow(() -> VerificationException.badProof("the roots and log proofs do not conflict"));
    }

    /** Returns the key epoch of the conflict, or 0 if the last trust root does not decode. Verifies nothing. */
    public long readKeyEpoch() {
        try {
            return TrustRoot.decodePartiallySigned((trustRoots.isEmpty() ? "" : trustRoots.getLast()).getBytes(UTF_8))
                    .getKeyEpoch();
        } catch (VerificationException _) {
            return 0;
        }
    }

    private static Optional<String> describeConflict(List<SignedRoot> roots, List<LogProof> proofs)
            throws VerificationException {
        List<VersionHeader> headers = new ArrayList<>(Lists.transform(roots, SignedRoot::header));
        proofs.forEach(proof -> headers.addAll(proof.listHeaders()));
        headers.sort(Comparator.comparingLong(VersionHeader::version));
        for (int index = 1; index < headers.size(); index++) {
            VersionHeader earlier = headers.get(index - 1);
            VersionHeader later = headers.get(index);
            if (earlier.version() == later.version() && !earlier.equals(later)) {
                return Optional.of("two roots for version " + later.version());
            }
            // Exposes a forged version that the log has not reached, or that precedes it.
            if (earlier.timestampMillis() > later.timestampMillis()) {
                return Optional.of(
                        "version " + later.version() + " with an earlier time than version " + earlier.version());
            }
        }
        if (!proofs.stream().allMatch(LogProof::hasConsecutiveRoots)) {
            return Optional.of("a log whose entries are not the roots of consecutive versions");
        }
        for (LogProof proof : proofs) {
            long lastIndex =
                    proof.entries().isEmpty() ? 0 : proof.entries().getLast().index();
            for (long size : List.of(proof.checkpoint().size(), lastIndex + 1)) {
                Hash first = proofs.getFirst().findPrefixHash(size);
                Hash second = proofs.getLast().findPrefixHash(size);
                if (first != null && second != null && !first.equals(second)) {
                    return Optional.of("two logs that differ in their first " + size + " entries");
                }
            }
        }
        return Optional.empty();
    }
}
