package com.finchpost.replica.repair;

import com.finchpost.store.trie.TrieBranch;
import com.finchpost.store.trie.TrieNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Traverses a trie, and divides it into disjoint subtrees in key order. */
final class Subtrees {
    @FunctionalInterface
    interface Visitor {
        /** Returns whether to visit the children of {@code node}, whose first leaf has {@code firstRank}. */
        boolean visitNode(TrieNode node, int firstRank);
    }

    private Subtrees() {}

    /** Visits in pre-order, without recursion: the deepest legal trie can overflow a thread's stack. */
    static void visitNodes(TrieNode root, Visitor visitor) {
        Deque<TrieNode> pending = new ArrayDeque<>(List.of(root));
        int rank = 0;
        while (!pending.isEmpty()) {
            TrieNode node = pending.pop();
            if (visitor.visitNode(node, rank) && node instanceof TrieBranch branch) {
                pending.push(branch.getRight());
                pending.push(branch.getLeft());
            } else {
                rank += node.leafCount();
            }
        }
    }

    /** Returns the fewest subtrees that hold exactly the leaves of ranks {@code [startRank, endRank)}. */
    static List<TrieNode> coverRanks(TrieNode root, int startRank, int endRank) {
        return collectSubtrees(root, startRank, endRank, Integer.MAX_VALUE);
    }

    /** Returns the largest subtrees that have at most {@code maxLeafCount} leaves each. */
    static List<TrieNode> splitNode(TrieNode node, int maxLeafCount) {
        return collectSubtrees(node, 0, node.leafCount(), maxLeafCount);
    }

    private static List<TrieNode> collectSubtrees(TrieNode root, int startRank, int endRank, int maxLeafCount) {
        List<TrieNode> subtrees = new ArrayList<>();
        visitNodes(root, (node, firstRank) -> {
            int overlapCount = Math.min(endRank, firstRank + node.leafCount()) - Math.max(startRank, firstRank);
            if (overlapCount == node.leafCount() && overlapCount <= maxLeafCount) {
                subtrees.add(node);
                return false;
            }
            return overlapCount > 0;
        });
        return subtrees;
    }
}
