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
 * @param quota checked before each commit, except background commits; null for none
 */
public record StoreOptions(
        int bucketBits,
        long writeBufferBytes,
        Duration purgeInterval,
        @Nullable DiskQuota quota) {
    private static final Duration PURGE_INTERVAL = Duration.ofHours(12);
    private static final long MIRROR_WRITE_BUFFER_BYTES = 16L << 20;
    private static final long MIN_WRITE_BUFFER_BYTES = 64L << 10;
    private static final int WRITE_BUFFERS_PER_QUOTA = 512;

    public StoreOptions {
        if (bucketBits < 0 || bucketBits > Limits.MAX_BUCKET_BITS) {
            throw new IllegalArgumentException(
                    "bucket_bits is " + bucketBits + ", expected 0 to " + Limits.MAX_BUCKET_BITS);
        }
    }

    /** Favours low memory use. */
    public static StoreOptions forMirror(int bucketBits) {
        return forMirror(bucketBits, null);
    }

    /** A small quota gets small buffers and files, so that compaction needs a fixed share of it. */
    public static StoreOptions forMirror(int bucketBits, @Nullable DiskQuota quota) {
        long writeBufferBytes = quota == null
                ? MIRROR_WRITE_BUFFER_BYTES
                : Math.clamp(
                        quota.maxBytes() / WRITE_BUFFERS_PER_QUOTA, MIN_WRITE_BUFFER_BYTES, MIRROR_WRITE_BUFFER_BYTES);
        return new StoreOptions(bucketBits, writeBufferBytes, PURGE_INTERVAL, quota);
    }

    /** Favours write throughput. */
    public static StoreOptions forOrigin(int bucketBits) {
        return new StoreOptions(bucketBits, 128L << 20, PURGE_INTERVAL, null);
    }
}
