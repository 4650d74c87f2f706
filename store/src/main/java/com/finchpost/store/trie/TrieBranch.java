package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A subtree of at least two records. A stored branch loads its children on first use and keeps them, so a traversal
 * retains what it visited for as long as the root is reachable. A new branch computes its hash on first use, so a batch
 * of edits hashes each branch once. Both caches hold immutable records, which makes racing on them harmless.
 */
public final class TrieBranch implements TrieNode {
    /** {@code splitBit} is the index of the first path bit at which the keys of the two children differ. */
    record Children(int splitBit, TrieNode left, TrieNode right) {}

    private final int leafCount;
    private final boolean pageRoot;
    private final Supplier<Children> loader;
    private @Nullable Children children;
    private @Nullable Hash hash;

    TrieBranch(int splitBit, TrieNode left, TrieNode right) {
        this(
                null,
                Math.addExact(left.leafCount(), right.leafCount()),
                false,
                () -> new Children(splitBit, left, right));
    }

    TrieBranch(@Nullable Hash hash, int leafCount, boolean pageRoot, Supplier<Children> loader) {
        this.hash = hash;
        this.leafCount = leafCount;
        this.pageRoot = pageRoot;
        this.loader = loader;
    }

    public TrieNode getLeft() {
        return getChildren().left();
    }

    public TrieNode getRight() {
        return getChildren().right();
    }

    @Override
    public Hash hash() {
        Hash cached = hash;
        return cached != null
                ? cached
                : TrieFold.foldTrie(
                        this,
                        (_, node) -> node instanceof TrieBranch branch ? branch.hash : node.hash(),
                        TrieBranch::cacheHash);
    }

    private Hash cacheHash(Hash leftHash, Hash rightHash) {
        Hash result = TreeHashes.hashBranch(leftHash, rightHash);
        hash = result;
        return result;
    }

    @Override
    public int leafCount() {
        return leafCount;
    }

    int splitBit() {
        return getChildren().splitBit();
    }

    /** Whether the path of {@code key} leads to the right child. */
    boolean selectsRight(RecordKey key) {
        return TriePath.getBit(key, splitBit());
    }

    /** Whether this branch is stored as a child page, keyed by its hash. */
    boolean isPageRoot() {
        return pageRoot;
    }

    Children getChildren() {
        Children result = children;
        if (result == null) {
            result = loader.get();
            children = result;
        }
        return result;
    }
}
