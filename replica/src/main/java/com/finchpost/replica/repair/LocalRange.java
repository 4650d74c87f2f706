package com.finchpost.replica.repair;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requester's records in the next key interval of a bucket, as disjoint subtrees. Subtrees that the source lacks
 * are split further, so fingerprints are spent only near differences. Not thread-safe.
 */
final class LocalRange {
    private final int bucketIndex;
    private final Hash targetHash;
    private final KeyInterval remainder;
    private final KeyInterval interval;
    private List<TrieNode> subtrees;
    private BitSet matched = new BitSet();

    /** Covers up to {@link RangeRequest#MAX_LOCAL_RECORDS} leaves of {@code root} from the start of {@code remainder}. */
    LocalRange(int bucketIndex, Hash targetHash, @Nullable TrieNode root, KeyInterval remainder) {
        this.bucketIndex = bucketIndex;
        this.targetHash = targetHash;
        this.remainder = remainder;
        if (root == null) {
            interval = remainder;
            subtrees = List.of();
            return;
        }
        int startRank = remainder.findStartRank(root);
        int remainderEndRank = remainder.findEndRank(root);
        int endRank = Math.min(remainderEndRank, startRank + RangeRequest.MAX_LOCAL_RECORDS);
        interval = endRank < remainderEndRank
                ? new KeyInterval(
                        remainder.after(), TrieSearch.getLeaf(root, endRank - 1).key())
                : remainder;
        subtrees = Subtrees.coverRanks(root, startRank, endRank);
    }

    int getBucketIndex() {
        return bucketIndex;
    }

    Hash getTargetHash() {
        return targetHash;
    }

    /** Returns the unrepaired interval of which {@link #getInterval} is the start. */
    KeyInterval getRemainder() {
        return remainder;
    }

    KeyInterval getInterval() {
        return interval;
    }

    List<TrieNode> getSubtrees() {
        return subtrees;
    }

    int countUnmatchedRecords() {
        int recordCount = 0;
        for (int index = matched.nextClearBit(0); index < subtrees.size(); index = matched.nextClearBit(index + 1)) {
            recordCount += subtrees.get(index).leafCount();
        }
        return recordCount;
    }

    /** Records which of {@link #getSubtrees} the source claims to have. A false claim only costs bytes. */
    void setMatched(BitSet matchedIndexes) {
        matched = matchedIndexes;
    }

    void splitUnmatched(int maxLeafCount) {
        List<TrieNode> refined = new ArrayList<>();
        BitSet refinedMatched = new BitSet();
        for (int index = 0; index < subtrees.size(); index++) {
            if (matched.get(index)) {
                refinedMatched.set(refined.size());
                refined.add(subtrees.get(index));
            } else {
                refined.addAll(Subtrees.splitNode(subtrees.get(index), maxLeafCount));
            }
        }
        subtrees = refined;
        matched = refinedMatched;
    }
}
