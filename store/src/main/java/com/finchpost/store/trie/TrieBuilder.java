package com.finchpost.store.trie;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;

/** Builds one bucket's pages bottom-up from leaves in key order, keeping only unfinished pages in memory. */
public final class TrieBuilder {
    /** A branch on the path to the latest leaf, whose right child may still grow. */
    private record OpenBranch(int splitBit, TrieNode left) {}

    private final BiConsumer<Hash, Bytes> childPageSink;
    private final Deque<OpenBranch> openBranches = new ArrayDeque<>();
    private TrieLeaf latestLeaf;

    public TrieBuilder(TrieLeaf firstLeaf, BiConsumer<Hash, Bytes> childPageSink) {
        this.latestLeaf = firstLeaf;
        this.childPageSink = childPageSink;
    }

    public void appendLeaf(TrieLeaf leaf) {
        checkArgument(latestLeaf.key().compareTo(leaf.key()) < 0, "key %s does not ascend", leaf.key());
        int splitBit = TriePath.findSplitBit(latestLeaf.key(), leaf.key());
        openBranches.push(new OpenBranch(splitBit, closeBranches(splitBit)));
        latestLeaf = leaf;
    }

    /** Passes the bucket hash and the root page to {@code rootPageSink}. */
    public void finishBucket(BiConsumer<Hash, Bytes> rootPageSink) {
        TrieNode root = closeBranches(-1);
        rootPageSink.accept(root.hash(), encodePage(root));
    }

    /** Completes the open branches that split after {@code splitBit} and returns their common subtree. */
    private TrieNode closeBranches(int splitBit) {
        TrieNode right = latestLeaf;
        while (!openBranches.isEmpty() && openBranches.getFirst().splitBit() > splitBit) {
            OpenBranch open = openBranches.pop();
            int leafCount = open.left().leafCount() + right.leafCount();
            right = new TrieBranch.Unstored(
                    open.splitBit(), flushPage(leafCount, open.left()), flushPage(leafCount, right));
        }
        return right;
    }

    private TrieNode flushPage(int parentLeafCount, TrieNode child) {
        if (!PageFormat.startsPage(parentLeafCount, child.leafCount())) {
            return child;
        }
        childPageSink.accept(child.hash(), encodePage(child));
        return new TrieBranch.PageRoot(child.hash(), child.leafCount(), () -> {
            throw new IllegalStateException("a flushed page is never read while its bucket is built");
        });
    }

    private Bytes encodePage(TrieNode root) {
        return PageEncoder.encodePage(root, childPageSink, _ -> {});
    }
}
