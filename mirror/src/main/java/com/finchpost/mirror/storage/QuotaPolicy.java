package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.ShardSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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

    /** Limits the downloads of changed shards that still do not fit. */
    private static final long MAX_RETRY_INTERVAL_NANOS = HOURS.toNanos(24);

    /** The origin scans a mirror's shards before it reduces the assignment. */
    private static final long REASSIGNMENT_TIMEOUT_NANOS = MINUTES.toNanos(10);

    /** One purge is too few: it keeps the values of retained versions, and the repair after it overwrites more. */
    private static final int MAX_POSTPONING_PURGES = 2;

    private final long quotaBytes;
    private final IntFunction<@Nullable Hash> shardHashLookup;

    /** Called while the store is full. Returns whether space may still be freed without dropping an assigned shard. */
    private final BooleanSupplier spaceReclaimer;

    private final LongSupplier finishedPurgeCount;

    /** The hash of each owned shard when finishedPurgeCount reached purgeCountLimit. Empty before that. */
    private final Map<Integer, @Nullable Hash> hashByShardAtPurgeLimit = new HashMap<>();

    /** The size of each dropped shard when it was last held. A lower bound if its download was unfinished. */
    private Map<Integer, Long> bytesByDroppedShard = new HashMap<>();

    /** The hash of each dropped shard when its size was measured, oldest first. */
    private final Map<Integer, @Nullable Hash> hashByDroppedShard = new LinkedHashMap<>();

    /** Restored shards whose download is unfinished. They displace no other shard. */
    private final Set<Integer> restoringShards = new HashSet<>();

    /** The last result of selectShards, or empty after a split. */
    private Set<Integer> selectedShards = Set.of();

    /** Whether the origin has unassigned a selected shard since the last updateDroppedShards. */
    private boolean hasUnassignedShard;

    private long retryIntervalNanos = CHANGE_INTERVAL_NANOS;
    private long nextRetryNanos;
    private long refusalExpiryNanos;
    private long nextDropNanos;
    private long nextAddNanos;
    private long reassignmentDeadlineNanos;
    private long purgeCountLimit;
    private long purgeLimitExpiryNanos;

    QuotaPolicy(
            long quotaBytes,
            IntFunction<@Nullable Hash> shardHashLookup,
            BooleanSupplier spaceReclaimer,
            LongSupplier finishedPurgeCount,
            long nowNanos) {
        this.quotaBytes = quotaBytes;
        this.shardHashLookup = shardHashLookup;
        this.spaceReclaimer = spaceReclaimer;
        this.finishedPurgeCount = finishedPurgeCount;
        this.purgeLimitExpiryNanos = nowNanos;
        this.reassignmentDeadlineNanos = nowNanos;
        this.nextRetryNanos = nowNanos;
        this.refusalExpiryNanos = nowNanos;
        this.nextDropNanos = nowNanos + MIN_FULL_NANOS;
    }

    /**
     * Suspends drops until the shards alone first fit in the quota, for at most REASSIGNMENT_TIMEOUT_NANOS. After a lowered
     * quota, the origin selects the shards to keep, and a second selection here would leave only the intersection.
     */
    void expectReassignment(long nowNanos) {
        reassignmentDeadlineNanos = nowNanos + REASSIGNMENT_TIMEOUT_NANOS;
    }

    /** Keeps the parts of the dropped shards dropped after a split from {@code oldCount} to {@code newCount} shards. */
    void splitDroppedShards(int oldCount, int newCount) {
        Map<Integer, Long> bytesByPart = new HashMap<>();
        bytesByDroppedShard.forEach((shard, bytes) -> ShardSet.streamOverlapping(shard, oldCount, newCount)
                .forEach(part -> bytesByPart.put(part, bytes * oldCount / newCount)));
        bytesByDroppedShard = bytesByPart;
        // No part's size was measured, so each counts as changed.
        hashByDroppedShard.clear();
        bytesByPart.keySet().forEach(part -> hashByDroppedShard.put(part, null));
        restoringShards.clear();
        selectedShards = Set.of();
    }

    /** Returns the {@code assignedShards} that are not dropped, and forgets the dropped shards that are unassigned. */
    Set<Integer> selectShards(Set<Integer> assignedShards) {
        bytesByDroppedShard.keySet().retainAll(assignedShards);
        hashByDroppedShard.keySet().retainAll(assignedShards);
        restoringShards.retainAll(assignedShards);
        hasUnassignedShard |= !assignedShards.containsAll(selectedShards);
        selectedShards = Set.copyOf(Sets.difference(assignedShards, bytesByDroppedShard.keySet()));
        return selectedShards;
    }

    /**
     * Drops the shards that do not fit by their stored size, and more if the store stays full. Restores those that fit
     * again. No shard's size is inferred from another's, because one company can be most of the data.
     *
     * @param bytesByShard the stored size of each owned shard
     * @param otherBytes the size of the files in the data directory that belong to neither the store nor the cache
     * @param reservedBytes the size of all files in the data directory, plus the space that compactions can need
     * @param requiredBytes the quota that the writes refused since the last call needed, or 0 if there was none
     */
    void updateDroppedShards(
            Map<Integer, Long> bytesByShard,
            Set<Integer> readyShards,
            long otherBytes,
            long reservedBytes,
            long requiredBytes,
            long nowNanos) {
        restoringShards.removeAll(readyShards);
        if (hasUnassignedShard) {
            // Erasing that shard frees space, so earlier refusals and drops do not show that the others do not fit.
            hasUnassignedShard = false;
            nextAddNanos = nowNanos;
            restartDropTimer(nowNanos);
        }
        if (bytesByDroppedShard.isEmpty() && restoringShards.isEmpty() && nowNanos - nextRetryNanos >= 0) {
            retryIntervalNanos = CHANGE_INTERVAL_NANOS;
            nextRetryNanos = nowNanos;
        }
        long maxBytes = (long) (MAX_SHARD_FILL * quotaBytes);
        long availableBytes = maxBytes - otherBytes;
        long maxReservedBytes = (long) (MAX_RESERVED_FILL * quotaBytes);
        long storedBytes =
                bytesByShard.values().stream().mapToLong(Long::longValue).sum();
        if (storedBytes <= maxBytes) {
            reassignmentDeadlineNanos = nowNanos;
        }
        if (requiredBytes > 0) {
            refusalExpiryNanos = nowNanos + MIN_FULL_NANOS;
        }
        boolean isRefusingWrites = nowNanos - refusalExpiryNanos < 0;
        boolean isFull = requiredBytes > 0 || reservedBytes > maxReservedBytes || storedBytes > availableBytes;
        // Overwrites cannot take the files beyond quotaBytes, so such an excess awaits no purge.
        boolean isReclaiming = isFull && storedBytes + otherBytes <= quotaBytes && spaceReclaimer.getAsBoolean();
        if (nowNanos - reassignmentDeadlineNanos < 0
                || (isReclaiming && (!isRefusingWrites || tryPostponeDrop(bytesByShard.keySet(), nowNanos)))) {
            restartDropTimer(nowNanos);
            return;
        }
        if (requiredBytes > 0 && nowNanos - nextDropNanos >= 0 && !bytesByShard.isEmpty()) {
            dropBlockedShards(
                    bytesByShard,
                    readyShards,
                    quotaBytes - maxReservedBytes,
                    Math.max(0, requiredBytes - reservedBytes));
            deferChanges(nowNanos);
            return;
        }
        if (reservedBytes <= maxReservedBytes) {
            if (!isRefusingWrites) {
                restartDropTimer(nowNanos);
            }
        } else if (nowNanos - nextDropNanos >= 0) {
            // Bytes beyond the quota do not count, because they may belong to shards that await erasure.
            long excessBytes = Math.min(reservedBytes, quotaBytes) - maxReservedBytes;
            availableBytes = Math.min(availableBytes, storedBytes - excessBytes);
        }
        if (dropExcessShards(bytesByShard, readyShards, availableBytes)) {
            deferChanges(nowNanos);
        } else if (nowNanos - nextAddNanos >= 0
                && reservedBytes < maxBytes
                && (restoreFittingShards(maxBytes - reservedBytes) || retryChangedShard(nowNanos))) {
            nextAddNanos = nowNanos + CHANGE_INTERVAL_NANOS;
            // A restored shard may not fit, so an earlier drop must not defer the next one.
            nextDropNanos = nowNanos + MIN_FULL_NANOS;
        }
    }

    /**
     * Returns whether an unfinished purge postpones drops. New writes can request purges indefinitely, so after
     * MAX_POSTPONING_PURGES it does only while {@code ownedShards} are unchanged, which leaves a finite repair. The
     * count restarts after a drop, or after CHANGE_INTERVAL_NANOS without a call.
     */
    private boolean tryPostponeDrop(Set<Integer> ownedShards, long nowNanos) {
        long purgeCount = finishedPurgeCount.getAsLong();
        // Reopening the store resets purgeCount to 0.
        if (nowNanos - purgeLimitExpiryNanos >= 0 || purgeCountLimit - purgeCount > MAX_POSTPONING_PURGES) {
            purgeCountLimit = purgeCount + MAX_POSTPONING_PURGES;
            hashByShardAtPurgeLimit.clear();
        }
        purgeLimitExpiryNanos = nowNanos + CHANGE_INTERVAL_NANOS;
        if (purgeCount >= purgeCountLimit && hashByShardAtPurgeLimit.isEmpty()) {
            ownedShards.forEach(shard -> hashByShardAtPurgeLimit.put(shard, shardHashLookup.apply(shard)));
        }
        return hashByShardAtPurgeLimit.entrySet().stream()
                .allMatch(shard -> Objects.equals(shard.getValue(), shardHashLookup.apply(shard.getKey())));
    }

    private void restartDropTimer(long nowNanos) {
        nextDropNanos = nowNanos + Math.max(MIN_FULL_NANOS, nextDropNanos - nowNanos);
    }

    private void deferChanges(long nowNanos) {
        purgeLimitExpiryNanos = nowNanos;
        nextDropNanos = nowNanos + CHANGE_INTERVAL_NANOS;
        nextAddNanos = nowNanos + CHANGE_INTERVAL_NANOS;
    }

    /**
     * Drops the smallest shards until {@code excessBytes} are freed. If any is unready, the refused write is its repair,
     * so the ready ones stay. The last one dropped returns only with space for {@code writeBytes} too.
     */
    private void dropBlockedShards(
            Map<Integer, Long> bytesByShard, Set<Integer> readyShards, long excessBytes, long writeBytes) {
        Map<Integer, Long> bytesByUnreadyShard = Maps.filterKeys(bytesByShard, shard -> !readyShards.contains(shard));
        var candidates = sortBySize(bytesByUnreadyShard.isEmpty() ? bytesByShard : bytesByUnreadyShard)
                .iterator();
        long freedBytes = 0;
        boolean isLast = false;
        while (!isLast) {
            Map.Entry<Integer, Long> shard = candidates.next();
            freedBytes += shard.getValue();
            isLast = freedBytes >= excessBytes || !candidates.hasNext();
            dropShard(shard.getKey(), shard.getValue() + (isLast ? writeBytes : 0));
        }
    }

    /** Keeps the largest shards that fit in {@code availableBytes}, and returns whether any was dropped. */
    private boolean dropExcessShards(Map<Integer, Long> bytesByShard, Set<Integer> readyShards, long availableBytes) {
        long remainingBytes = availableBytes;
        boolean hasDropped = false;
        List<Map.Entry<Integer, Long>> shardsByPriority = sortBySize(bytesByShard).reversed().stream()
                .sorted(Comparator.comparing(shard -> restoringShards.contains(shard.getKey())))
                .toList();
        for (Map.Entry<Integer, Long> shard : shardsByPriority) {
            // An unfinished download would exceed the limit next.
            if (shard.getValue() > remainingBytes || (hasDropped && !readyShards.contains(shard.getKey()))) {
                dropShard(shard.getKey(), shard.getValue());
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
                restoreShard(shard.getKey());
                hasRestored = true;
            }
        }
        return hasRestored;
    }

    /**
     * Restores the first dropped shard that has changed since, and returns whether there was one. Only a download shows
     * whether it has shrunk, so retries have an exponential backoff.
     */
    private boolean retryChangedShard(long nowNanos) {
        if (nowNanos - nextRetryNanos < 0 || !restoringShards.isEmpty()) {
            return false;
        }
        for (int shard : hashByDroppedShard.keySet()) {
            if (!Objects.equals(hashByDroppedShard.get(shard), shardHashLookup.apply(shard))) {
                restoreShard(shard);
                retryIntervalNanos = Math.min(2 * retryIntervalNanos, MAX_RETRY_INTERVAL_NANOS);
                nextRetryNanos = nowNanos + retryIntervalNanos;
                return true;
            }
        }
        return false;
    }

    private void dropShard(int shard, long bytes) {
        bytesByDroppedShard.put(shard, bytes);
        hashByDroppedShard.put(shard, shardHashLookup.apply(shard));
        restoringShards.remove(shard);
    }

    private void restoreShard(int shard) {
        bytesByDroppedShard.remove(shard);
        hashByDroppedShard.remove(shard);
        restoringShards.add(shard);
    }

    private static List<Map.Entry<Integer, Long>> sortBySize(Map<Integer, Long> bytesByShard) {
        return ImmutableSortedMap.copyOf(bytesByShard).entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
    }
}
