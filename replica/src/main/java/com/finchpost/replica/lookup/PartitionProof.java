package com.finchpost.replica.lookup;

import com.finchpost.protocol.codec.BlockFragment;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.replica.cache.CacheEntry;
import com.finchpost.store.trie.SubtreeProof;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The encoded {@link SubtreeProof} of one partition, which edits to other partitions do not change.
 *
 * @param fragmentHash identifies the content of {@code fragment}, and can be computed without reading values
 * @param fragment the proof's start, which has every value that is stored outside the trie pages
 * @param suffix the uncompressed rest: for a page of reviews, the hashes of older reviews and the score
 */
@SuppressWarnings("ArrayRecordComponent")
record PartitionProof(
        Hash fragmentHash, BlockFragment fragment, boolean needsPredecessor, boolean needsSuccessor, byte[] suffix) {
    private static final int SUFFIX_OFFSET = Hash.BYTES + Integer.BYTES + 2;

    static PartitionProof fromEntry(CacheEntry entry) {
        byte[] header = entry.header();
        ByteBuffer fields = ByteBuffer.wrap(header).position(Hash.BYTES);
        return new PartitionProof(
                Hash.read(header, 0),
                new BlockFragment(entry.body(), fields.getInt()),
                fields.get() != 0,
                fields.get() != 0,
                Arrays.copyOfRange(header, SUFFIX_OFFSET, header.length));
    }

    CacheEntry toEntry(Hash subtreeHash) {
        ByteBuffer header = ByteBuffer.allocate(SUFFIX_OFFSET + suffix.length)
                .put(fragmentHash.toByteArray())
                .putInt(fragment.contentLength())
                .put((byte) (needsPredecessor ? 1 : 0))
                .put((byte) (needsSuccessor ? 1 : 0))
                .put(suffix);
        return new CacheEntry(subtreeHash, header.array(), fragment.encoded());
    }
}
