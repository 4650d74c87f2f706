package com.finchpost.protocol.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.note.SignedNote;
import java.util.ArrayList;
import java.util.List;

/** Trust roots of consecutive key epochs, as served by {@code /v1/trust}. */
public record TrustChain(List<TrustRoot> roots) {
    /** The most roots in one encoded chain. A client joins several responses into a longer chain. */
    public static final int MAX_ENCODED_ROOTS = 32;

    public static final int MAX_ENCODED_BYTES = 2 + MAX_ENCODED_ROOTS * (2 + SignedNote.MAX_BYTES);

    private static final int FORMAT = 1;

    public TrustChain {
        roots = List.copyOf(roots);
    }

    /** Decodes without verifying any signature; see {@link #verifyFrom}. */
    public static TrustChain decode(byte[] encoded) throws VerificationException {
        try {
            ByteReader reader = new ByteReader(encoded);
            reader.expectFormat("trust chain", FORMAT);
            List<TrustRoot> roots = new ArrayList<>();
            for (int remaining = reader.readVarint(MAX_ENCODED_ROOTS); remaining > 0; remaining--) {
                roots.add(
                        TrustRoot.decodePartiallySigned(reader.readU16Prefixed().array()));
            }
            reader.expectEnd();
            return new TrustChain(roots);
        } catch (VerificationException e) {
            throw new VerificationException(RejectionReason.BAD_TRUST_CHAIN, e.getMessage());
        }
    }

    /** Encodes the first {@link #MAX_ENCODED_ROOTS} roots. */
    public byte[] encode() {
        List<TrustRoot> page = roots.subList(0, Math.min(roots.size(), MAX_ENCODED_ROOTS));
        ByteWriter writer = new ByteWriter().writeU8(FORMAT).writeU8(page.size());
        page.forEach(root -> writer.writeU16Prefixed(root.getEncoded()));
        return writer.toByteArray();
    }

    /** Returns the chain without its leading roots of epochs up to {@code keyEpoch}. */
    public TrustChain skipThrough(long keyEpoch) {
        return new TrustChain(
                roots.stream().dropWhile(root -> root.getKeyEpoch() <= keyEpoch).toList());
    }

    /** Verifies each root as the successor of the one before, from {@code trusted}, and returns the last. */
    public TrustRoot verifyFrom(TrustRoot trusted) throws VerificationException {
        TrustRoot current = trusted;
        for (TrustRoot next : roots) {
            current.verifySuccessor(next);
            current = next;
        }
        return current;
    }

    /**
     * Returns the last of the consecutive trust roots {@code notes}. The offline keys of {@code trusted}, which may be of a
     * later key epoch, must have signed one of them.
     */
    public static TrustRoot verifyEndorsed(List<String> notes, TrustRoot trusted) throws VerificationException {
        TrustRoot endorsed = null;
        for (String note : notes) {
            TrustRoot next = TrustRoot.decode(note.getBytes(UTF_8));
            if (endorsed != null) {
                endorsed.verifySuccessor(next);
                endorsed = next;
            } else if (next.policy().networkId().equals(trusted.policy().networkId()) && trusted.hasEndorsed(next)) {
                endorsed = next;
            }
        }
        if (endorsed == null) {
            throw new VerificationException(
                    RejectionReason.BAD_TRUST_CHAIN,
                    "the configured offline keys have signed none of the trust_roots; use a client.json of the same network and time");
        }
        return endorsed;
    }

    public boolean containsRecovery() {
        return findRecoveryEpoch() > 0;
    }

    /** Returns the key epoch of the last recovery, or 0. */
    public long findRecoveryEpoch() {
        return roots.stream()
                .filter(root -> root.policy().recovery())
                .mapToLong(TrustRoot::getKeyEpoch)
                .max()
                .orElse(0);
    }
}
