package com.finchpost.store;

import com.finchpost.protocol.Limits;
import java.time.Duration;

/**
 * Settings of one store.
 *
 * @param bucketBits of the data tree; fixed when the store is created
 * @param writeBufferBytes memory that unflushed commits may fill before a flush starts; allocated on demand
 * @param purgeInterval time between the full compactions that erase deleted records from disk
 */
public record StoreOptions(int bucketBits, long writeBufferBytes, Duration purgeInterval) {
    private static final Duration PURGE_INTERVAL = Duration.ofHours(12);

    public StoreOptions {
        if (bucketBits < 0 || bucketBits > Limits.MAX_BUCKET_BITS) {
            throw new IllegalArgumentException(
                    "bucket_bits is " + bucketBits + ", expected 0 to " + Limits.MAX_BUCKET_BITS);
        }
    }

    /** Favours low memory use. */
    public static StoreOptions forMirror(int bucketBits) {
        return new StoreOptions(bucketBits, 16L << 20, PURGE_INTERVAL);
    }

    /** Favours write throughput. */
    public static StoreOptions forOrigin(int bucketBits) {
        return new StoreOptions(bucketBits, 128L << 20, PURGE_INTERVAL);
    }
}
