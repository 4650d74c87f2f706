package com.finchpost.replica.repair;

import com.finchpost.store.trie.TrieBranch;
import com.finchpost.store.trie.TrieNode;
import java.util.ArrayList;
import java.util.List;

/** Divides a trie into disjoint subtrees, listed in key order. */
public final class Subtrees {
    private Subtrees() {}

    /** Returns the fewest subtrees that hold exactly the leaves of ranks {@code [startRank, endRank)}. */
    public static List<TrieNode> coverRanks(TrieNode root, int startRank, int endRank) {
        List<TrieNode> subtrees = new ArrayList<>();
        collectSubtrees(root, startRank, endRank, Integer.MAX_VALUE, subtrees);
        return subtrees;
    }

    /** Returns the largest subtrees that have at most {@code maxLeafCount} leaves each. */
    static List<TrieNode> splitNode(TrieNode node, int maxLeafCount) {
        List<TrieNode> subtrees = new ArrayList<>();
        collectSubtrees(node, 0, node.leafCount(), maxLeafCount, subtrees);
        return subtrees;
    }

    private static void collectSubtrees(
            TrieNode node, int startRank, int endRank, int maxLeafCount, List<TrieNode> subtrees) {
        if (Math.max(startRank, 0) >= Math.min(endRank, node.leafCount())) {
            return;
        }
        if (node instanceof TrieBranch branch
                && (startRank > 0 || node.leafCount() > Math.min(endRank, maxLeafCount))) {
            int leftCount = branch.left().leafCount();
            collectSubtrees(branch.left(), startRank, endRank, maxLeafCount, subtrees);
            collectSubtrees(branch.right(), startRank - leftCount, endRank - leftCount, maxLeafCount, subtrees);
        } else {
            subtrees.add(node);
        }
    }
}
