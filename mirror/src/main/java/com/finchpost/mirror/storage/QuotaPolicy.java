package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides how many shards fit in a disk quota. The origin normally assigns few enough; this covers a lowered quota, a
 * wrong estimate and other files in the data directory. Not thread-safe.
 */
final class QuotaPolicy {
    /** Room for compaction output and the write-ahead log, within a tenth and a half of the quota. */
    private static final long RESERVE_BYTES = 400_000_000;

    private static final double MAX_TOTAL_FILL = 0.95;

    /** A fraction of the shards' budget. The gap keeps a shard from being downloaded and deleted repeatedly. */
    private static final double MAX_FILL_TO_ADD = 0.85;

    /** The store needs time to erase a dropped shard. */
    private static final long DROP_INTERVAL_NANOS = SECONDS.toNanos(60);

    private static final long ADD_INTERVAL_NANOS = MINUTES.toNanos(10);

    private final long quotaBytes;
    private final long shardBudgetBytes;
    private int shardLimit = Integer.MAX_VALUE;
    private long shardBytes;
    private long previousUsedBytes = Long.MAX_VALUE;
    private long nextDropNanos;
    private long nextAddNanos;

    QuotaPolicy(long quotaBytes, long nowNanos) {
        this.quotaBytes = quotaBytes;
        this.shardBudgetBytes = quotaBytes - Math.clamp(RESERVE_BYTES, quotaBytes / 10, quotaBytes / 2);
        this.nextDropNanos = nowNanos;
    }

    /**
     * Returns the most shards to hold.
     *
     * @param usedBytes the size of all files in the data directory
     */
    int updateShardLimit(int ownedCount, long largestShardBytes, long usedBytes, long nowNanos) {
        if (ownedCount > 0) {
            shardBytes = largestShardBytes;
        }
        long growthBytes = Math.max(0, usedBytes - previousUsedBytes);
        previousUsedBytes = usedBytes;
        long fittingCount = shardBudgetBytes / Math.max(1, shardBytes);
        boolean growsQuickly = growthBytes > quotaBytes / 100;
        if (usedBytes + growthBytes > MAX_TOTAL_FILL * quotaBytes && (growsQuickly || nowNanos - nextDropNanos >= 0)) {
            fittingCount = Math.min(fittingCount, Math.max(0, ownedCount - 1));
        }
        if (fittingCount < ownedCount) {
            shardLimit = (int) fittingCount;
            nextDropNanos = nowNanos + DROP_INTERVAL_NANOS;
            nextAddNanos = nowNanos + ADD_INTERVAL_NANOS;
        } else if (shardLimit == ownedCount
                && nowNanos - nextAddNanos >= 0
                && usedBytes + shardBytes < MAX_FILL_TO_ADD * shardBudgetBytes) {
            shardLimit++;
            nextAddNanos = nowNanos + ADD_INTERVAL_NANOS;
        }
        return shardLimit;
    }
}
