package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.ShardSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The watermarks of a disk quota. The origin alone assigns shards, for the {@link #getUsableBytes usable bytes} that the
 * mirror reports. Above a high watermark the mirror purges, and if that is not enough, drops shards and reports less. It
 * never selects a shard to hold: a drop lasts until the origin removes a shard, or until the mirror reports more again.
 * Not thread-safe, except for {@link #getUsableBytes}.
 */
final class QuotaPolicy {
    /** The high watermark of the shards and other files, and the low one of all reserved bytes. */
    private static final double MAX_STORED_FILL = 0.85;

    /** The high watermark of the reserved bytes, which include about a tenth of the quota for compaction. */
    private static final double MAX_RESERVED_FILL = 0.97;

    /** The share of the usable bytes above which the origin removes shards. */
    private static final double ORIGIN_MAX_FILL = 0.75;

    /** Every report changes the origin's state, so a smaller change than this share of the quota is not reported. */
    private static final double MIN_REPORTED_SHARE = 1.0 / 16;

    /** A backlog of compactions raises the reserved bytes for a shorter time. */
    private static final long MIN_FULL_NANOS = SECONDS.toNanos(30);

    /** The time that a store needs to erase a shard, and the origin to scan a mirror's shards and reduce them. */
    private static final long CHANGE_INTERVAL_NANOS = MINUTES.toNanos(10);

    private static final long MAX_LIMIT_DURATION_NANOS = HOURS.toNanos(24);

    /** One is too few: a purge keeps the values of retained versions, and the repair after it overwrites more. */
    private static final int MAX_FUTILE_PURGES = 2;

    /**
     * One measurement of the data directory.
     *
     * @param bytesByShard the stored size of each owned shard
     * @param hashByShard the hash of each owned shard in the latest version
     * @param remainingBucketCount the owned buckets that await repair
     * @param otherBytes the size of the files that belong to neither the store nor the page file
     * @param reservedBytes the size of all files but the page file, plus the space that compactions can need
     * @param hasRefusedWrite whether the quota has refused a write since the last measurement
     */
    record Usage(
            Map<Integer, Long> bytesByShard,
            Set<Integer> readyShards,
            Map<Integer, Hash> hashByShard,
            int remainingBucketCount,
            long otherBytes,
            long reservedBytes,
            boolean hasRefusedWrite) {}

    private final long quotaBytes;

    /** Called while the store is full. Returns whether an unfinished purge may still free space. */
    private final BooleanSupplier spaceReclaimer;

    private final LongSupplier finishedPurgeCount;
    private final Set<Integer> droppedShards = new HashSet<>();
    private ShardSet assignment = ShardSet.EMPTY;
    private volatile long usableBytes;

    /** The usable bytes that the last drop has shown, until {@link #limitExpiryNanos}. */
    private long limitBytes = Long.MAX_VALUE;

    private long limitExpiryNanos;
    private long limitDurationNanos = CHANGE_INTERVAL_NANOS;
    private long reassignmentDeadlineNanos;
    private long refusalExpiryNanos;
    private long nextDropNanos;
    private PurgeSeries purges;

    /** The purges that ran while writes were refused. {@code lastUsage} is from the end of the last one. */
    private record PurgeSeries(long purgeCount, @Nullable Usage lastUsage, int futileCount, long expiryNanos) {}

    /** {@code otherBytes} is as in {@link Usage}. */
    QuotaPolicy(
            long quotaBytes,
            long otherBytes,
            BooleanSupplier spaceReclaimer,
            LongSupplier finishedPurgeCount,
            long nowNanos) {
        this.quotaBytes = quotaBytes;
        this.spaceReclaimer = spaceReclaimer;
        this.finishedPurgeCount = finishedPurgeCount;
        limitExpiryNanos = nowNanos - MAX_LIMIT_DURATION_NANOS;
        reassignmentDeadlineNanos = nowNanos;
        refusalExpiryNanos = nowNanos;
        nextDropNanos = nowNanos + MIN_FULL_NANOS;
        purges = new PurgeSeries(0, null, 0, nowNanos);
        usableBytes = quotaBytes;
        updateUsableBytes(otherBytes);
    }

    /** Returns the disk quota that the mirror declares to the origin: the configured one, less what shards cannot use. */
    long getUsableBytes() {
        return usableBytes;
    }

    /** Gives the origin time to select the shards for a lowered quota. A second selection would leave only the intersection. */
    void expectReassignment(long nowNanos) {
        reassignmentDeadlineNanos = nowNanos + CHANGE_INTERVAL_NANOS;
    }

    /** Returns the {@code assigned} shards that are not dropped. */
    Set<Integer> selectShards(ShardSet assigned, long nowNanos) {
        Set<Integer> dropped = new ShardSet(assignment.shardCount(), droppedShards)
                .withShardCount(assigned.shardCount())
                .indexes();
        droppedShards.clear();
        if (assigned.indexes()
                .containsAll(assignment.withShardCount(assigned.shardCount()).indexes())) {
            droppedShards.addAll(dropped);
        } else {
            // Earlier refusals do not show that the origin's selection does not fit.
            nextDropNanos = nowNanos + MIN_FULL_NANOS;
        }
        assignment = assigned;
        return Set.copyOf(Sets.difference(assigned.indexes(), droppedShards));
    }

    /** Compares {@code usage} with the watermarks. No shard's size is inferred from another's, which one company can dominate. */
    void checkUsage(Usage usage, long nowNanos) {
        long maxStoredBytes = (long) (MAX_STORED_FILL * quotaBytes);
        long storedBytes = sumBytes(usage.bytesByShard());
        if (storedBytes <= maxStoredBytes) {
            reassignmentDeadlineNanos = nowNanos;
        }
        if (usage.hasRefusedWrite()) {
            refusalExpiryNanos = nowNanos + MIN_FULL_NANOS;
        }
        boolean isRefusingWrites = nowNanos - refusalExpiryNanos < 0;
        boolean isOversized = storedBytes + usage.otherBytes() > maxStoredBytes;
        boolean isBlocked = usage.hasRefusedWrite() || usage.reservedBytes() > MAX_RESERVED_FILL * quotaBytes;
        // Overwrites cannot take the files beyond the quota, so such an excess awaits no purge.
        boolean isPurging = (isOversized || isBlocked)
                && storedBytes + usage.otherBytes() <= quotaBytes
                && spaceReclaimer.getAsBoolean();

        if (nowNanos - reassignmentDeadlineNanos < 0
                || (isPurging && (!isRefusingWrites || countFutilePurges(usage, nowNanos) < MAX_FUTILE_PURGES))
                || !(isOversized || isBlocked || isRefusingWrites)) {
            nextDropNanos = nowNanos + Math.max(MIN_FULL_NANOS, nextDropNanos - nowNanos);
        } else if (isOversized) {
            dropShards(selectExcessShards(usage, maxStoredBytes - usage.otherBytes()), usage, nowNanos);
        } else if (isBlocked && nowNanos - nextDropNanos >= 0) {
            dropShards(selectBlockedShards(usage), usage, nowNanos);
        }
        if (nowNanos - limitExpiryNanos >= 0 && usage.reservedBytes() < maxStoredBytes) {
            limitBytes = Long.MAX_VALUE;
        }
        updateUsableBytes(usage.otherBytes());
    }

    private void updateUsableBytes(long otherBytes) {
        long minChangeBytes = (long) (MIN_REPORTED_SHARE * quotaBytes);
        long lostBytes = (long) (otherBytes / MAX_STORED_FILL);
        long bytes = Math.clamp(lostBytes < minChangeBytes / 2 ? quotaBytes : quotaBytes - lostBytes, 1, limitBytes);
        if (Math.abs(bytes - usableBytes) >= minChangeBytes || limitBytes < usableBytes) {
            if (bytes > usableBytes && limitBytes == Long.MAX_VALUE) {
                droppedShards.clear();
            }
            usableBytes = bytes;
        }
    }

    /** Also limits the usable bytes so that the origin removes as much. A limit that is needed again soon lasts twice as long. */
    private void dropShards(Set<Integer> shards, Usage usage, long nowNanos) {
        if (shards.isEmpty()) {
            return;
        }
        droppedShards.addAll(shards);
        long smallestBytes =
                shards.stream().mapToLong(usage.bytesByShard()::get).min().orElseThrow();
        // The margin allows for the origin's sizes, which differ slightly. The maximum makes the expiry a reported
        // change.
        long keptBytes = sumBytes(Maps.filterKeys(usage.bytesByShard(), shard -> !shards.contains(shard)));
        limitBytes = Math.clamp(
                (long) ((keptBytes + smallestBytes / 2.0) / ORIGIN_MAX_FILL),
                1,
                Math.max(1, usableBytes - 2 * (long) (MIN_REPORTED_SHARE * quotaBytes)));
        long sinceExpiryNanos = nowNanos - limitExpiryNanos;
        if (sinceExpiryNanos >= 0) {
            limitDurationNanos = sinceExpiryNanos < MAX_LIMIT_DURATION_NANOS
                    ? Math.min(2 * limitDurationNanos, MAX_LIMIT_DURATION_NANOS)
                    : CHANGE_INTERVAL_NANOS;
        }
        limitExpiryNanos = nowNanos + limitDurationNanos;
        nextDropNanos = nowNanos + CHANGE_INTERVAL_NANOS;
        purges = new PurgeSeries(0, null, 0, nowNanos);
    }

    /**
     * New writes can request purges indefinitely. A purge is not futile if it leaves fewer buckets to repair, or if the
     * shards are unchanged since the previous one: either repair is finite, even while it is inside one large bucket.
     */
    private int countFutilePurges(Usage usage, long nowNanos) {
        long purgeCount = finishedPurgeCount.getAsLong();
        Usage previous = purges.lastUsage();
        Usage lastUsage = usage;
        int futileCount = purges.futileCount();
        // Reopening the store resets purgeCount to 0.
        if (previous == null || nowNanos - purges.expiryNanos() >= 0 || purgeCount < purges.purgeCount()) {
            futileCount = 0;
        } else if (purgeCount == purges.purgeCount()) {
            lastUsage = previous;
        } else if (usage.remainingBucketCount() >= previous.remainingBucketCount()
                && !usage.hashByShard().equals(previous.hashByShard())) {
            futileCount++;
        }
        purges = new PurgeSeries(purgeCount, lastUsage, futileCount, nowNanos + CHANGE_INTERVAL_NANOS);
        return futileCount;
    }

    /** Returns all shards but the largest that fit in {@code availableBytes}. */
    private static Set<Integer> selectExcessShards(Usage usage, long availableBytes) {
        Set<Integer> shards = new HashSet<>();
        long remainingBytes = availableBytes;
        for (Map.Entry<Integer, Long> shard : sortBySize(usage.bytesByShard()).reversed()) {
            // An unfinished download would exceed the limit next.
            if (shard.getValue() > remainingBytes
                    || (!shards.isEmpty() && !usage.readyShards().contains(shard.getKey()))) {
                shards.add(shard.getKey());
            } else {
                remainingBytes -= shard.getValue();
            }
        }
        return shards;
    }

    /** Returns the smallest shards that free the space above the watermark. If any is unready, the ready ones stay. */
    private Set<Integer> selectBlockedShards(Usage usage) {
        Map<Integer, Long> unready = Maps.filterKeys(
                usage.bytesByShard(), shard -> !usage.readyShards().contains(shard));
        Set<Integer> shards = new HashSet<>();
        long freedBytes = 0;
        for (Map.Entry<Integer, Long> shard : sortBySize(unready.isEmpty() ? usage.bytesByShard() : unready)) {
            if (freedBytes < (1 - MAX_RESERVED_FILL) * quotaBytes) {
                shards.add(shard.getKey());
                freedBytes += shard.getValue();
            }
        }
        return shards;
    }

    private static long sumBytes(Map<Integer, Long> bytesByShard) {
        return bytesByShard.values().stream().mapToLong(Long::longValue).sum();
    }

    private static List<Map.Entry<Integer, Long>> sortBySize(Map<Integer, Long> bytesByShard) {
        return ImmutableSortedMap.copyOf(bytesByShard).entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
    }
}
