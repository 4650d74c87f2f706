package com.finchpost.store.engine;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of engine keys. The first byte is the key space. In a tree's key spaces, the next four are a position: the
 * leading 32 bits of a partition hash. A range of buckets is therefore one range of keys in each of them.
 */
public enum KeySpace {
    /** Position of the bucket -> bucket hash. Empty buckets have no entry. */
    BUCKET_HASHES(Column.PAGES, 0x10),
    /** Position of the bucket -> its leaf log. Present exactly if the root page's hash differs from the bucket hash. */
    LEAF_LOGS(Column.PAGES, 0x18),
    /** Position of the bucket -> its root page; position and subtree hash -> any other page. */
    PAGES(Column.PAGES, 0x20),
    /** Partition hash and sort key -> value, unless the value is inlined in its page. */
    VALUES(Column.VALUES, 0x30);

    static final int PARTITION_PREFIX_BYTES = 1 + Hash.BYTES;
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    private final Column column;
    private final int tag;

    KeySpace(Column column, int tag) {
        this.column = column;
        this.tag = tag;
    }

    public Column getColumn() {
        return column;
    }

    /** Returns the smallest key of a bucket. {@code bucketIndex} may be the bucket count, for an upper bound. */
    public byte[] encodeBucketKey(TreeId tree, int bucketBits, int bucketIndex) {
        // The bucket count overflows the position and carries into the first byte.
        long prefix = ((long) encodeTag(tree) << Integer.SIZE) + ((long) bucketIndex << (Integer.SIZE - bucketBits));
        return ByteBuffer.allocate(PREFIX_BYTES)
                .put((byte) (prefix >>> Integer.SIZE))
                .putInt((int) prefix)
                .array();
    }

    /** Returns the bucket of {@code key}: -1 before this key space and tree, the bucket count after them. */
    public int decodeBucketIndex(TreeId tree, int bucketBits, byte[] key) {
        long position = ((long) (key[0] - encodeTag(tree)) << Integer.SIZE)
                + Integer.toUnsignedLong(ByteBuffer.wrap(key).getInt(1));
        return Math.clamp(position >> (Integer.SIZE - bucketBits), -1, 1 << bucketBits);
    }

    /** Deletes everything in the buckets {@code [fromBucket, toBucket)} without reading them. */
    public static void deleteBuckets(EngineBatch batch, TreeId tree, int bucketBits, int fromBucket, int toBucket) {
        for (KeySpace keySpace : values()) {
            batch.deleteRange(
                    keySpace.column,
                    keySpace.encodeBucketKey(tree, bucketBits, fromBucket),
                    keySpace.encodeBucketKey(tree, bucketBits, toBucket));
        }
    }

    public static byte[] encodeChildPageKey(byte[] rootPageKey, Hash subtreeHash) {
        byte[] key = Arrays.copyOf(rootPageKey, PREFIX_BYTES + Hash.BYTES);
        subtreeHash.write(key, PREFIX_BYTES);
        return key;
    }

    public static byte[] encodeValueKey(TreeId tree, RecordKey recordKey) {
        byte[] sortKey = recordKey.sortKey().array();
        byte[] key = new byte[PARTITION_PREFIX_BYTES + sortKey.length];
        key[0] = VALUES.encodeTag(tree);
        recordKey.partitionHash().write(key, 1);
        System.arraycopy(sortKey, 0, key, PARTITION_PREFIX_BYTES, sortKey.length);
        return key;
    }

    public static RecordKey decodeValueKey(byte[] key) {
        return new RecordKey(
                Hash.read(key, 1), Bytes.wrap(Arrays.copyOfRange(key, PARTITION_PREFIX_BYTES, key.length)));
    }

    private byte encodeTag(TreeId tree) {
        return (byte) (tree == TreeId.DATA ? tag : tag + 2);
    }
}
