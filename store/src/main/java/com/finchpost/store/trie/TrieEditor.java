package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        root = insertLeaf(root, leaf, replaces ? Integer.MAX_VALUE : TriePath.findSplitBit(leaf.key(), closest.key()));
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
        root = removeSubtree(root, key, Integer.MAX_VALUE);
        return closest;
    }

    /** Removes and returns the subtree of a partition, without loading its lowest pages. */
    public @Nullable TrieNode removePartition(Hash partitionHash) {
        if (root == null) {
            return null;
        }
        TrieNode subtree = TrieSearch.findPartition(root, partitionHash);
        if (subtree != null) {
            root = removeSubtree(root, new RecordKey(partitionHash, Bytes.EMPTY), TriePath.PARTITION_BITS);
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

    private TrieNode insertLeaf(TrieNode node, TrieLeaf leaf, int splitBit) {
        if (node instanceof TrieBranch branch && branch.splitBit() < splitBit) {
            discardBranch(branch);
            return branch.selectsRight(leaf.key())
                    ? new TrieBranch(branch.splitBit(), branch.left(), insertLeaf(branch.right(), leaf, splitBit))
                    : new TrieBranch(branch.splitBit(), insertLeaf(branch.left(), leaf, splitBit), branch.right());
        }
        if (splitBit == Integer.MAX_VALUE) {
            return leaf;
        }
        return TriePath.getBit(leaf.key(), splitBit)
                ? new TrieBranch(splitBit, node, leaf)
                : new TrieBranch(splitBit, leaf, node);
    }

    /** Removes the subtree that the first {@code prefixBits} path bits of {@code key} lead to. */
    private @Nullable TrieNode removeSubtree(TrieNode node, RecordKey key, int prefixBits) {
        if (!(node instanceof TrieBranch branch) || branch.splitBit() >= prefixBits) {
            return null;
        }
        discardBranch(branch);
        if (branch.selectsRight(key)) {
            TrieNode right = removeSubtree(branch.right(), key, prefixBits);
            return right == null ? branch.left() : new TrieBranch(branch.splitBit(), branch.left(), right);
        }
        TrieNode left = removeSubtree(branch.left(), key, prefixBits);
        return left == null ? branch.right() : new TrieBranch(branch.splitBit(), left, branch.right());
    }

    private void discardSubtree(TrieNode node) {
        if (node instanceof TrieBranch branch) {
            discardBranch(branch);
            // A branch that shrank in this transaction may still have pages below it, whatever its size now.
            if (!branch.isPageRoot() || PageFormat.mayHaveChildPages(branch.leafCount())) {
                discardSubtree(branch.left());
                discardSubtree(branch.right());
            }
        }
    }

    private void discardBranch(TrieBranch branch) {
        if (branch.isPageRoot()) {
            obsoletePages.add(branch.hash());
        }
    }
}
