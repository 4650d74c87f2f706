package com.finchpost.store;

import com.finchpost.protocol.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of one store.
 *
 * @param bucketBits of the data tree; fixed when the store is created
 * @param writeBufferBytes memory that unflushed commits may fill before a flush starts; allocated on demand
 * @param purgeInterval time between the full compactions that erase deleted records from disk
 * @param quota checked before each commit; null for none
 * @param minimizesWrites whether to use leaf logs, a compressed write-ahead log and fewer compactions. They cut disk
 *     writes several times and slow uncached reads, so only mirrors use them; see journal/disk-writes.md
 * @param hashBlocks holds most of a top tree of over 2^20 buckets
 */
public record StoreOptions(
        int bucketBits,
        long writeBufferBytes,
        Duration purgeInterval,
        @Nullable DiskQuota quota,
        boolean minimizesWrites,
        HashBlockStore hashBlocks) {
    private static final Duration PURGE_INTERVAL = Duration.ofHours(12);

    /** Leaves 3 of the 25 hours within which deleted bytes must leave the disk for the purge itself. */
    private static final Duration MIRROR_PURGE_INTERVAL = Duration.ofHours(22);

    private static final long MIRROR_WRITE_BUFFER_BYTES = 64L << 20;
    private static final long MIN_WRITE_BUFFER_BYTES = 64L << 10;
    private static final int WRITE_BUFFERS_PER_QUOTA = 512;

    public StoreOptions {
        if (bucketBits < 0 || bucketBits > Limits.MAX_BUCKET_BITS) {
            throw new IllegalArgumentException(
                    "bucket_bits is " + bucketBits + ", expected 0 to " + Limits.MAX_BUCKET_BITS);
        }
    }

    /** Creates options that keep the top tree on the heap. */
    public StoreOptions(
            int bucketBits,
            long writeBufferBytes,
            Duration purgeInterval,
            @Nullable DiskQuota quota,
            boolean minimizesWrites) {
        this(bucketBits, writeBufferBytes, purgeInterval, quota, minimizesWrites, HashBlockStore.HEAP);
    }

    public StoreOptions withHashBlocks(HashBlockStore blocks) {
        return new StoreOptions(bucketBits, writeBufferBytes, purgeInterval, quota, minimizesWrites, blocks);
    }

    /** Favours low memory use. */
    public static StoreOptions forMirror(int bucketBits) {
        return forMirror(bucketBits, null);
    }

    /** A small quota gets small buffers, so that compaction needs a fixed share of it. */
    public static StoreOptions forMirror(int bucketBits, @Nullable DiskQuota quota) {
        long writeBufferBytes = quota == null
                ? MIRROR_WRITE_BUFFER_BYTES
                : Math.clamp(
                        quota.maxBytes() / WRITE_BUFFERS_PER_QUOTA, MIN_WRITE_BUFFER_BYTES, MIRROR_WRITE_BUFFER_BYTES);
        return new StoreOptions(
                bucketBits, writeBufferBytes, MIRROR_PURGE_INTERVAL, quota, /* minimizesWrites= */ true);
    }

    /** Favours write throughput. */
    public static StoreOptions forOrigin(int bucketBits) {
        return new StoreOptions(bucketBits, 128L << 20, PURGE_INTERVAL, null, /* minimizesWrites= */ false);
    }
}
