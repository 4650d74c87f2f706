package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Searches by key and by rank, a leaf's index in key order. Each search follows one path from the root. */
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

    /** Passes the leaves to {@code consumer} in key order. Unlike {@link #getLeaf}, it retains no page that it reads. */
    public static void visitLeaves(TrieNode root, Consumer<TrieLeaf> consumer) {
        Deque<TrieNode> pending = new ArrayDeque<>(List.of(root));
        while (!pending.isEmpty()) {
            switch (pending.pop()) {
                case TrieLeaf leaf -> consumer.accept(leaf);
                case TrieBranch.PageRoot page -> pending.push(page.readPage());
                case TrieBranch branch -> {
                    pending.push(branch.getRight());
                    pending.push(branch.getLeft());
                }
            }
        }
    }
}
