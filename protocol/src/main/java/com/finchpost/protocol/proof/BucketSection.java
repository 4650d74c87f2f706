package com.finchpost.protocol.proof;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import java.util.List;

/**
 * One bucket's part of an answer. Its bytes depend only on the bucket's contents and the sub-query, so a section stays
 * valid in every version that has the same bucket hash.
 */
public final class BucketSection {
    private BucketSection() {}

    public static byte[] encode(ProofNode proof, Query subQuery) {
        return CompressedBlock.encode(ProofCodec.forQuery(subQuery).encode(proof));
    }

    /** Decodes a section without verifying it. */
    public static ProofNode decode(byte[] section, Query subQuery) throws VerificationException {
        return ProofCodec.forQuery(subQuery).decode(CompressedBlock.decode(section, subQuery.getMaxAnswerBytes()));
    }

    /** Verifies a section by itself, as a forwarding mirror does, and returns one result per range. */
    public static List<RangeResult> verify(byte[] section, Query subQuery, Hash bucketHash)
            throws VerificationException {
        return verifyContent(CompressedBlock.decode(section, subQuery.getMaxAnswerBytes()), subQuery, bucketHash);
    }

    /** Verifies the decompressed content of a section. */
    public static List<RangeResult> verifyContent(byte[] content, Query subQuery, Hash bucketHash)
            throws VerificationException {
        ProofNode proof = ProofCodec.forQuery(subQuery).decode(content);
        Hash actual = proof.computeHash();
        if (!actual.equals(bucketHash)) {
            throw VerificationException.badProof("section hashes to " + actual + ", expected " + bucketHash);
        }
        return RangeVerifier.verifyRanges(proof, subQuery);
    }
}
