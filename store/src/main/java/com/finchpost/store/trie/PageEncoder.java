package com.finchpost.store.trie;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the {@link PageFormat}. */
final class PageEncoder {
    private final ByteWriter writer = new ByteWriter(4096);
    private final BiConsumer<Hash, Bytes> childPageSink;
    private final Consumer<Hash> obsoletePageSink;
    private @Nullable Hash partitionHash;
    private int partitionHashOffset;

    private PageEncoder(BiConsumer<Hash, Bytes> childPageSink, Consumer<Hash> obsoletePageSink) {
        this.childPageSink = childPageSink;
        this.obsoletePageSink = obsoletePageSink;
    }

    /**
     * Returns the page that starts at {@code root}.
     *
     * @param childPageSink receives each descendant page that is not stored yet
     * @param obsoletePageSink receives each stored page that has been merged into another
     */
    static Bytes encodePage(TrieNode root, BiConsumer<Hash, Bytes> childPageSink, Consumer<Hash> obsoletePageSink) {
        PageEncoder encoder = new PageEncoder(childPageSink, obsoletePageSink);
        int rootOffset = TrieFold.foldTrie(root, encoder::writeLeafOrReference, encoder::writeBranch);
        return Bytes.wrap(encoder.writer.writeLong(rootOffset).toByteArray());
    }

    /** Returns leaves that contain no offsets, so that the results can be concatenated. */
    static Bytes encodeLeaves(List<TrieLeaf> leaves) {
        PageEncoder encoder = new PageEncoder((_, _) -> {}, _ -> {});
        for (TrieLeaf leaf : leaves) {
            encoder.partitionHash = null;
            encoder.writeLeaf(leaf);
        }
        return Bytes.wrap(encoder.writer.toByteArray());
    }

    /** Like the other write methods, returns the offset of the node. */
    private int writeBranch(TrieBranch branch, int leftOffset, int rightOffset) {
        if (branch.isPageRoot()) {
            obsoletePageSink.accept(branch.hash());
        }
        int offset = writeHeader(PageFormat.BRANCH, branch);
        writer.writeVarint(branch.splitBit()).writeVarint(leftOffset).writeVarint(rightOffset);
        return offset;
    }

    /** Returns null for a branch that belongs in this page. */
    private @Nullable Integer writeLeafOrReference(@Nullable TrieBranch parent, TrieNode node) {
        if (!(node instanceof TrieBranch branch)) {
            return writeLeaf((TrieLeaf) node);
        }
        if (parent == null || !PageFormat.startsPage(parent.leafCount(), branch.leafCount())) {
            return null;
        }
        if (!branch.isPageRoot()) {
            childPageSink.accept(branch.hash(), encodePage(branch, childPageSink, obsoletePageSink));
        }
        return writeHeader(PageFormat.PAGE_REFERENCE, branch);
    }

    private int writeHeader(int tag, TrieBranch branch) {
        int offset = writer.size();
        writer.writeU8(tag).writeHash(branch.hash()).writeVarint(branch.leafCount());
        return offset;
    }

    private int writeLeaf(TrieLeaf leaf) {
        int offset = writer.size();
        if (leaf.key().partitionHash().equals(partitionHash)) {
            writer.writeU8(PageFormat.LEAF_WITH_SHARED_PARTITION).writeVarint(partitionHashOffset);
        } else {
            partitionHash = leaf.key().partitionHash();
            partitionHashOffset = offset + 1;
            writer.writeU8(PageFormat.LEAF).writeHash(partitionHash);
        }
        writer.writeU8Prefixed(leaf.key().sortKey()).writeVarint(leaf.valueLength());
        Bytes inlineValue = leaf.inlineValue();
        if (inlineValue == null) {
            writer.writeHash(leaf.valueHash());
        } else {
            writer.writeBytes(inlineValue.array());
        }
        return offset;
    }
}
