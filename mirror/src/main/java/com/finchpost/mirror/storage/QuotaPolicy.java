package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.tree.ShardSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which shards fit in a disk quota, so that the store rarely has to refuse a write. The origin normally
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

    /** The size of each dropped shard when it was last held. A lower bound if its download was unfinished. */
    private Map<Integer, Long> bytesByDroppedShard = new HashMap<>();

    private long nextDropNanos;
    private long nextAddNanos;

    QuotaPolicy(long quotaBytes, long nowNanos) {
        this.quotaBytes = quotaBytes;
        this.nextDropNanos = nowNanos + MIN_FULL_NANOS;
    }

    /** Keeps the parts of the dropped shards dropped after a split from {@code oldCount} to {@code newCount} shards. */
    void splitDroppedShards(int oldCount, int newCount) {
        Map<Integer, Long> bytesByPart = new HashMap<>();
        bytesByDroppedShard.forEach((shard, bytes) -> ShardSet.streamOverlapping(shard, oldCount, newCount)
                .forEach(part -> bytesByPart.put(part, bytes * oldCount / newCount)));
        bytesByDroppedShard = bytesByPart;
    }

    /** Returns the {@code assignedShards} that are not dropped, and forgets the dropped shards that are unassigned. */
    Set<Integer> selectShards(Set<Integer> assignedShards) {
        bytesByDroppedShard.keySet().retainAll(assignedShards);
        return Set.copyOf(Sets.difference(assignedShards, bytesByDroppedShard.keySet()));
    }

    /**
     * Drops the shards that do not fit by their stored size, and more if the store stays full. Restores those that fit
     * again. No shard's size is inferred from another's, because one company can be most of the data.
     *
     * @param bytesByShard the stored size of each owned shard
     * @param otherBytes the size of the files in the data directory that belong to neither the store nor the cache
     * @param reservedBytes the size of all files in the data directory, plus the space that compactions can need
     */
    void updateDroppedShards(
            Map<Integer, Long> bytesByShard,
            Set<Integer> readyShards,
            long otherBytes,
            long reservedBytes,
            long nowNanos) {
        long maxBytes = (long) (MAX_SHARD_FILL * quotaBytes);
        long availableBytes = maxBytes - otherBytes;
        long maxReservedBytes = (long) (MAX_RESERVED_FILL * quotaBytes);
        if (reservedBytes <= maxReservedBytes) {
            nextDropNanos = nowNanos + Math.max(MIN_FULL_NANOS, nextDropNanos - nowNanos);
        } else if (nowNanos - nextDropNanos >= 0) {
            // Bytes beyond the quota do not count, because they may belong to shards that await erasure.
            long excessBytes = Math.min(reservedBytes, quotaBytes) - maxReservedBytes;
            long storedBytes =
                    bytesByShard.values().stream().mapToLong(Long::longValue).sum();
            availableBytes = Math.min(availableBytes, storedBytes - excessBytes);
        }
        if (dropExcessShards(bytesByShard, readyShards, availableBytes)) {
            nextDropNanos = nowNanos + CHANGE_INTERVAL_NANOS;
            nextAddNanos = nowNanos + CHANGE_INTERVAL_NANOS;
        } else if (nowNanos - nextAddNanos >= 0 && restoreFittingShards(maxBytes - reservedBytes)) {
            nextAddNanos = nowNanos + CHANGE_INTERVAL_NANOS;
        }
    }

    /** Keeps the largest shards that fit in {@code availableBytes}, and returns whether any was dropped. */
    private boolean dropExcessShards(Map<Integer, Long> bytesByShard, Set<Integer> readyShards, long availableBytes) {
        long remainingBytes = availableBytes;
        boolean hasDropped = false;
        for (Map.Entry<Integer, Long> shard : sortBySize(bytesByShard).reversed()) {
            // An unfinished download would exceed the limit next.
            if (shard.getValue() > remainingBytes || (hasDropped && !readyShards.contains(shard.getKey()))) {
                bytesByDroppedShard.put(shard.getKey(), shard.getValue());
                hasDropped = true;
            } else {
                remainingBytes -= shard.getValue();
            }
        }
        return hasDropped;
    }

    /** Restores the smallest dropped shards that fit in {@code freeBytes}, and returns whether there was any. */
    private boolean restoreFittingShards(long freeBytes) {
        long remainingBytes = freeBytes;
        boolean hasRestored = false;
        for (Map.Entry<Integer, Long> shard : sortBySize(bytesByDroppedShard)) {
            remainingBytes -= shard.getValue();
            if (remainingBytes > 0) {
                bytesByDroppedShard.remove(shard.getKey());
                hasRestored = true;
            }
        }
        return hasRestored;
    }

    private static List<Map.Entry<Integer, Long>> sortBySize(Map<Integer, Long> bytesByShard) {
        return ImmutableSortedMap.copyOf(bytesByShard).entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
    }
}
