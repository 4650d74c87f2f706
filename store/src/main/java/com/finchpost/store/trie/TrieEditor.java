package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Edits one bucket's trie in memory by path copying, and tracks the stored pages that become obsolete. Not thread-safe. */
public final class TrieEditor {
    private final List<Hash> obsoletePages = new ArrayList<>();
    private @Nullable TrieNode root;

    public TrieEditor(@Nullable TrieNode root) {
        this.root = root;
    }

    public @Nullable TrieNode getRoot() {
        return root;
    }

    public Hash computeBucketHash() {
        return root == null ? TreeHashes.EMPTY_BUCKET : root.hash();
    }

    /** Inserts {@code leaf} and returns the leaf that it replaced. */
    public @Nullable TrieLeaf putLeaf(TrieLeaf leaf) {
        if (root == null) {
            root = leaf;
            return null;
        }
        TrieLeaf closest = TrieSearch.findClosestLeaf(root, leaf.key());
        boolean replaces = closest.key().equals(leaf.key());
        int splitBit = replaces ? Integer.MAX_VALUE : TriePath.findSplitBit(leaf.key(), closest.key());
        root = replaceSubtree(
                root, leaf.key(), splitBit, subtree -> replaces ? leaf : joinLeaf(subtree, leaf, splitBit));
        return replaces ? closest : null;
    }

    /** Removes and returns the leaf of {@code key}. */
    public @Nullable TrieLeaf removeLeaf(RecordKey key) {
        if (root == null) {
            return null;
        }
        TrieLeaf closest = TrieSearch.findClosestLeaf(root, key);
        if (!closest.key().equals(key)) {
            return null;
        }
        root = replaceSubtree(root, key, Integer.MAX_VALUE, _ -> null);
        return closest;
    }

    /** Removes and returns the subtree of a partition, without loading its lowest pages. */
    public @Nullable TrieNode removePartition(Hash partitionHash) {
        if (root == null) {
            return null;
        }
        TrieNode subtree = TrieSearch.findPartition(root, partitionHash);
        if (subtree != null) {
            root = replaceSubtree(root, new RecordKey(partitionHash, Bytes.EMPTY), TriePath.PARTITION_BITS, _ -> null);
            discardSubtree(subtree);
        }
        return subtree;
    }

    /** Returns the writes that turn the stored trie into the edited one. */
    public PageChanges encodePages() {
        Map<Hash, Bytes> childPages = new HashMap<>();
        List<Hash> deletedPages = new ArrayList<>(obsoletePages);
        Bytes rootPage = root == null ? null : PageEncoder.encodePage(root, childPages::put, deletedPages::add);
        return new PageChanges(rootPage, deletedPages, childPages);
    }

    private static TrieBranch joinLeaf(TrieNode subtree, TrieLeaf leaf, int splitBit) {
        return TriePath.getBit(leaf.key(), splitBit)
                ? new TrieBranch.Unstored(splitBit, subtree, leaf)
                : new TrieBranch.Unstored(splitBit, leaf, subtree);
    }

    /** Replaces or removes the subtree that the first {@code prefixBits} path bits of {@code key} lead to. */
    private @Nullable TrieNode replaceSubtree(
            TrieNode oldRoot, RecordKey key, int prefixBits, Function<TrieNode, @Nullable TrieNode> replacer) {
        Deque<TrieBranch> ancestors = new ArrayDeque<>();
        TrieNode subtree = oldRoot;
        while (subtree instanceof TrieBranch branch && branch.splitBit() < prefixBits) {
            discardBranch(branch);
            ancestors.push(branch);
            subtree = branch.selectsRight(key) ? branch.getRight() : branch.getLeft();
        }
        TrieNode node = replacer.apply(subtree);
        for (TrieBranch branch : ancestors) {
            if (branch.selectsRight(key)) {
                node = node == null
                        ? branch.getLeft()
                        : new TrieBranch.Unstored(branch.splitBit(), branch.getLeft(), node);
            } else {
                node = node == null
                        ? branch.getRight()
                        : new TrieBranch.Unstored(branch.splitBit(), node, branch.getRight());
            }
        }
        return node;
    }

    private void discardSubtree(TrieNode subtree) {
        Deque<TrieNode> pending = new ArrayDeque<>(List.of(subtree));
        while (!pending.isEmpty()) {
            if (pending.pop() instanceof TrieBranch branch) {
                discardBranch(branch);
                // A branch that shrank in this transaction may still have pages below it, whatever its size now.
                if (!branch.isPageRoot() || PageFormat.mayHaveChildPages(branch.leafCount())) {
                    pending.push(branch.getLeft());
                    pending.push(branch.getRight());
                }
            }
        }
    }

    private void discardBranch(TrieBranch branch) {
        if (branch.isPageRoot()) {
            obsoletePages.add(branch.hash());
        }
    }
}
