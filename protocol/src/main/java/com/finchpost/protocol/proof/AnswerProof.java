package com.finchpost.protocol.proof;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The decoded proof of an answer: the top tree pruned to the queried buckets, and each bucket's proof. */
public final class AnswerProof {
    private final Query query;
    private final int bucketBits;
    private final List<BucketQuery> buckets;
    private final List<ProofNode> bucketProofs = new ArrayList<>();
    private final List<Hash> siblingHashes = new ArrayList<>();
    private final Hash rootHash;
    private int sectionBytes;

    AnswerProof(ByteReader reader, Query query, int bucketBits) throws VerificationException {
        this.query = query;
        this.bucketBits = bucketBits;
        buckets = query.splitByBucket(bucketBits);
        rootHash = readNode(reader, 0, 0);
        reader.expectEnd();
    }

    /** Returns the queried buckets by ascending index. */
    public List<BucketQuery> getBuckets() {
        return buckets;
    }

    /** Returns the proof of each of {@link #getBuckets}. */
    public List<ProofNode> getBucketProofs() {
        return List.copyOf(bucketProofs);
    }

    /** Returns the hashes of the pruned top-tree nodes from left to right. */
    public List<Hash> getSiblingHashes() {
        return List.copyOf(siblingHashes);
    }

    List<RangeResult> verifyAgainst(Hash expectedRoot) throws VerificationException {
        if (!rootHash.equals(expectedRoot)) {
            throw VerificationException.badProof("the proof does not hash to the signed root");
        }
        Map<KeyRange, RangeResult> resultsByRange = new HashMap<>();
        for (int index = 0; index < buckets.size(); index++) {
            Query subQuery = buckets.get(index).query();
            Iterator<RangeResult> results = RangeVerifier.verifyRanges(bucketProofs.get(index), subQuery)
                    .iterator();
            subQuery.ranges().forEach(range -> resultsByRange.put(range, results.next()));
        }
        return query.ranges().stream()
                .map(range -> requireNonNull(resultsByRange.get(range)))
                .toList();
    }

    private Hash readNode(ByteReader reader, int depth, int index) throws VerificationException {
        int sectionIndex = bucketProofs.size();
        if (sectionIndex == buckets.size()
                || buckets.get(sectionIndex).bucketIndex() >>> (bucketBits - depth) != index) {
            siblingHashes.add(reader.readHash());
            return siblingHashes.getLast();
        }
        if (depth < bucketBits) {
            return TreeHashes.hashTopNode(
                    readNode(reader, depth + 1, 2 * index), readNode(reader, depth + 1, 2 * index + 1));
        }
        byte[] content = CompressedBlock.read(reader, query.getMaxAnswerBytes() - sectionBytes);
        sectionBytes += content.length;
        bucketProofs.add(ProofCodec.forQuery(buckets.get(sectionIndex).query()).decode(content));
        return bucketProofs.getLast().computeHash();
    }
}
