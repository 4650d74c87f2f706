package com.finchpost.store.trie;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A left-to-right, post-order traversal without recursion, because a legal trie is too deep for a thread's stack. */
final class TrieFold {
    interface NodeVisitor<T> {
        /** Returns the result for the whole subtree, or null to visit the children of a branch. */
        @Nullable
        T visitNode(@Nullable TrieBranch parent, TrieNode node);
    }

    interface BranchCombiner<T> {
        T combineResults(TrieBranch branch, T left, T right);
    }

    private record Frame<T>(TrieBranch branch, @Nullable T leftResult) {}

    private TrieFold() {}

    static <T> T foldTrie(TrieNode root, NodeVisitor<T> visitor, BranchCombiner<T> combiner) {
        Deque<Frame<T>> frames = new ArrayDeque<>();
        TrieBranch parent = null;
        TrieNode node = root;
        while (true) {
            T result = visitor.visitNode(parent, node);
            if (result == null) {
                parent = (TrieBranch) node;
                node = parent.getLeft();
            } else {
                Frame<T> frame = frames.poll();
                for (; frame != null && frame.leftResult != null; frame = frames.poll()) {
                    result = combiner.combineResults(frame.branch, frame.leftResult, result);
                }
                if (frame == null) {
                    return result;
                }
                parent = frame.branch;
                node = parent.getRight();
            }
            frames.push(new Frame<>(parent, result));
        }
    }
}
