package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A subtree of at least two records. A stored branch decodes each child on first use and keeps it, so a traversal
 * retains what it visited for as long as the root is reachable. A new branch computes its hash on first use, so a batch
 * of edits hashes each branch once. All other fields are final, which makes racing on these caches harmless.
 */
public abstract sealed class TrieBranch implements TrieNode {
    private final int leafCount;

    private TrieBranch(int leafCount) {
        this.leafCount = leafCount;
    }

    public abstract TrieNode getLeft();

    public abstract TrieNode getRight();

    @Override
    public int leafCount() {
        return leafCount;
    }

    /** Returns the index of the first path bit at which the keys of the two children differ. */
    abstract int splitBit();

    /** Whether the path of {@code key} leads to the right child. */
    boolean selectsRight(RecordKey key) {
        return TriePath.getBit(key, splitBit());
    }

    /** Whether this branch is stored as a child page, keyed by its hash. */
    boolean isPageRoot() {
        return this instanceof PageRoot;
    }

    /** A branch that is in no page yet. */
    static final class Unstored extends TrieBranch {
        private final int splitBit;
        private final TrieNode left;
        private final TrieNode right;
        private @Nullable Hash hash;

        Unstored(int splitBit, TrieNode left, TrieNode right) {
            super(Math.addExact(left.leafCount(), right.leafCount()));
            this.splitBit = splitBit;
            this.left = left;
            this.right = right;
        }

        @Override
        public TrieNode getLeft() {
            return left;
        }

        @Override
        public TrieNode getRight() {
            return right;
        }

        @Override
        int splitBit() {
            return splitBit;
        }

        @Override
        public Hash hash() {
            Hash cached = hash;
            return cached != null
                    ? cached
                    : TrieFold.foldTrie(
                            this,
                            (_, node) -> node instanceof Unstored branch ? branch.hash : node.hash(),
                            (branch, leftHash, rightHash) -> ((Unstored) branch).cacheHash(leftHash, rightHash));
        }

        private Hash cacheHash(Hash leftHash, Hash rightHash) {
            Hash result = TreeHashes.hashBranch(leftHash, rightHash);
            hash = result;
            return result;
        }
    }

    /** A branch whose children are in the same page. */
    static final class Stored extends TrieBranch {
        private final Hash hash;
        private final int splitBit;
        private final PageDecoder page;
        private final int leftOffset;
        private final int rightOffset;
        private @Nullable TrieNode left;
        private @Nullable TrieNode right;

        Stored(Hash hash, int leafCount, int splitBit, PageDecoder page, int leftOffset, int rightOffset) {
            super(leafCount);
            this.hash = hash;
            this.splitBit = splitBit;
            this.page = page;
            this.leftOffset = leftOffset;
            this.rightOffset = rightOffset;
        }

        @Override
        public TrieNode getLeft() {
            TrieNode result = left;
            if (result == null) {
                result = page.decodeNode(leftOffset);
                left = result;
            }
            return result;
        }

        @Override
        public TrieNode getRight() {
            TrieNode result = right;
            if (result == null) {
                result = page.decodeNode(rightOffset);
                right = result;
            }
            return result;
        }

        @Override
        int splitBit() {
            return splitBit;
        }

        @Override
        public Hash hash() {
            return hash;
        }
    }

    /** The reference to a child page, which is read on first use. */
    static final class PageRoot extends TrieBranch {
        private final Hash hash;
        private final Supplier<TrieBranch> loader;
        private @Nullable TrieBranch loaded;

        PageRoot(Hash hash, int leafCount, Supplier<TrieBranch> loader) {
            super(leafCount);
            this.hash = hash;
            this.loader = loader;
        }

        @Override
        public TrieNode getLeft() {
            return loadPage().getLeft();
        }

        @Override
        public TrieNode getRight() {
            return loadPage().getRight();
        }

        @Override
        int splitBit() {
            return loadPage().splitBit();
        }

        @Override
        public Hash hash() {
            return hash;
        }

        /** Returns the page's top branch without retaining it. */
        TrieBranch readPage() {
            TrieBranch result = loaded;
            return result == null ? loader.get() : result;
        }

        private TrieBranch loadPage() {
            TrieBranch result = loaded;
            if (result == null) {
                result = loader.get();
                loaded = result;
            }
            return result;
        }
    }
}
