package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import org.jspecify.annotations.Nullable;

/** Searches by key and by rank, a leaf's index in key order. Each follows one path from the root. */
public final class TrieSearch {
    private TrieSearch() {}

    /** Returns a leaf that shares the longest path prefix with {@code key}: its own leaf, if it has one. */
    public static TrieLeaf findClosestLeaf(TrieNode root, RecordKey key) {
        TrieNode node = root;
        while (node instanceof TrieBranch branch) {
            node = branch.selectsRight(key) ? branch.getRight() : branch.getLeft();
        }
        return (TrieLeaf) node;
    }

    /** Returns the number of leaves below {@code key}. */
    public static int findRank(TrieNode root, RecordKey key) {
        RecordKey closestKey = findClosestLeaf(root, key).key();
        int order = key.compareTo(closestKey);
        int splitBit = order == 0 ? Integer.MAX_VALUE : TriePath.findSplitBit(key, closestKey);
        int rank = 0;
        TrieNode node = root;
        while (node instanceof TrieBranch branch && branch.splitBit() < splitBit) {
            if (branch.selectsRight(key)) {
                rank += branch.getLeft().leafCount();
                node = branch.getRight();
            } else {
                node = branch.getLeft();
            }
        }
        // All keys under node agree with closestKey through splitBit, so they lie on the same side of key.
        return order > 0 ? rank + node.leafCount() : rank;
    }

    public static TrieLeaf getLeaf(TrieNode root, int rank) {
        int remaining = rank;
        TrieNode node = root;
        while (node instanceof TrieBranch branch) {
            node = branch.getLeft();
            if (remaining >= node.leafCount()) {
                remaining -= node.leafCount();
                node = branch.getRight();
            }
        }
        return (TrieLeaf) node;
    }

    /** Returns the subtree that holds exactly the records of one partition, or null if it has none. */
    public static @Nullable TrieNode findPartition(TrieNode root, Hash partitionHash) {
        RecordKey key = new RecordKey(partitionHash, Bytes.EMPTY);
        TrieNode node = root;
        while (node instanceof TrieBranch branch && branch.splitBit() < TriePath.PARTITION_BITS) {
            node = branch.selectsRight(key) ? branch.getRight() : branch.getLeft();
        }
        return getLeaf(node, 0).key().partitionHash().equals(partitionHash) ? node : null;
    }
}
