package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import java.util.Collection;

/**
 * Decides how many shards fit in a disk quota, so that the store rarely has to refuse a write. The origin normally
 * assigns few enough; this covers a lowered quota, a wrong estimate and other files. Not thread-safe.
 */
final class QuotaPolicy {
    /** The store reserves about a tenth of the quota for compaction. */
    private static final double MAX_SHARD_FILL = 0.85;

    /** The gap to MAX_SHARD_FILL keeps a shard from being downloaded and deleted repeatedly. */
    private static final double MAX_RESERVED_FILL = 0.97;

    /** A backlog of compactions raises the reserved bytes for a shorter time. */
    private static final long MIN_FULL_NANOS = SECONDS.toNanos(30);

    /** The store needs time to erase or download a shard. */
    private static final long CHANGE_INTERVAL_NANOS = MINUTES.toNanos(10);

    private final long quotaBytes;
    private int shardLimit = Integer.MAX_VALUE;
    private long shardBytes;
    private long nextDropNanos;
    private long nextAddNanos;

    QuotaPolicy(long quotaBytes, long nowNanos) {
        this.quotaBytes = quotaBytes;
        this.nextDropNanos = nowNanos + MIN_FULL_NANOS;
    }

    /** Returns the limit that admits the same bytes after a split from {@code oldCount} to {@code newCount} shards. */
    int scaleShardLimit(int oldCount, int newCount) {
        shardLimit = Ints.saturatedCast((long) shardLimit * newCount / oldCount);
        shardBytes = shardBytes * oldCount / newCount;
        return shardLimit;
    }

    /** Omits empty shards, whose download has not begun. */
    static long computeMeanShardBytes(Collection<Long> bytesOfShards) {
        return (long) bytesOfShards.stream()
                .mapToLong(Long::longValue)
                .filter(bytes -> bytes > 0)
                .average()
                .orElse(0);
    }

    /**
     * Returns the most shards to hold: as many as fit by their estimated size, or one fewer than now if the store stays full.
     *
     * @param otherBytes the size of the files in the data directory that belong to neither the store nor the cache
     * @param reservedBytes the size of all files in the data directory, plus the space that compactions can need
     */
    int updateShardLimit(int ownedCount, long meanShardBytes, long otherBytes, long reservedBytes, long nowNanos) {
        if (ownedCount > 0) {
            shardBytes = meanShardBytes;
        }
        long fittingCount = Math.max(0, (long) (MAX_SHARD_FILL * quotaBytes) - otherBytes) / Math.max(1, shardBytes);
        if (reservedBytes <= MAX_RESERVED_FILL * quotaBytes) {
            nextDropNanos = nowNanos + Math.max(MIN_FULL_NANOS, nextDropNanos - nowNanos);
        } else if (nowNanos - nextDropNanos >= 0) {
            fittingCount = Math.min(fittingCount, Math.max(0, ownedCount - 1));
        }
        if (fittingCount < ownedCount) {
            shardLimit = (int) fittingCount;
            nextDropNanos = nowNanos + CHANGE_INTERVAL_NANOS;
            nextAddNanos = nowNanos + CHANGE_INTERVAL_NANOS;
        } else if (shardLimit == ownedCount
                && nowNanos - nextAddNanos >= 0
                && reservedBytes + shardBytes < MAX_SHARD_FILL * quotaBytes) {
            shardLimit++;
            nextAddNanos = nowNanos + CHANGE_INTERVAL_NANOS;
        }
        return shardLimit;
    }
}
