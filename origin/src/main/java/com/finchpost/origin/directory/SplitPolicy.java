package com.finchpost.origin.directory;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Sharding;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the shards split. No mirror's claim can start a split, and a minority of operators can only delay one.
 *
 * @param rangeBytes the size of each shard that the last possible split would leave
 */
record SplitPolicy(TreeLayout layout, List<Long> rangeBytes, long maxShardBytes) {
    /** The time in which volunteers can upgrade. */
    static final Duration GRACE_PERIOD = Duration.ofDays(3);

    private static final double MAX_OUTDATED_OPERATOR_SHARE = 0.25;
    /** A mirror whose quota is twice {@code maxShardBytes} loses its only shard at 1.5. */
    private static final double URGENT_SIZE_RATIO = 1.4;

    /** The most shards that an origin node of release 0.6.0 can apply. */
    private static final int OLD_MAX_SHARD_COUNT = 128;

    /** Returns the most shards to which splits of {@code layout} may lead at {@code logFormat}. */
    static int computeMaxShardCount(TreeLayout layout, int logFormat) {
        return logFormat >= LogFormat.MANY_SHARDS
                ? layout.getMaxShardCount()
                : Math.clamp(OLD_MAX_SHARD_COUNT, layout.shardCount(), layout.getMaxShardCount());
    }

    /**
     * No split divides a shard's largest range, which may be one company. So the rest must exceed half of the limit. That
     * rest halves with each split, and a shard whose largest range is within the limit stays within 1.5 times the limit.
     */
    boolean isSplitDue() {
        return groupRangesByShard()
                .anyMatch(ranges -> sumBytes(ranges) > maxShardBytes
                        && sumBytes(ranges) - Collections.max(ranges) > maxShardBytes / 2);
    }

    long computeLargestShardBytes() {
        return groupRangesByShard().mapToLong(SplitPolicy::sumBytes).max().orElseThrow();
    }

    private Stream<List<Long>> groupRangesByShard() {
        return Lists.partition(rangeBytes, rangeBytes.size() / layout.shardCount()).stream();
    }

    private static long sumBytes(List<Long> ranges) {
        return ranges.stream().mapToLong(Long::longValue).sum();
    }

    /** Returns why {@code pending} must wait for its outdated mirrors, or null if it may proceed. */
    @Nullable
    String findWaitReason(ControlState control, Sharding.PendingSplit pending, long nowMillis) {
        Set<String> outdatedIds = Set.copyOf(pending.outdatedMirrorIds());
        if (outdatedIds.isEmpty() || computeLargestShardBytes() >= URGENT_SIZE_RATIO * maxShardBytes) {
            return null;
        }
        List<DirectoryEntry> online = listOnlineMirrors(control);
        long operatorCount = countOperators(online.stream());
        long outdatedCount = countOperators(online.stream().filter(mirror -> outdatedIds.contains(mirror.id())));
        long toleratedCount = Math.max(1, (long) (MAX_OUTDATED_OPERATOR_SHARE * operatorCount));
        String cause = "%d of %d operators run outdated mirrors".formatted(outdatedCount, operatorCount);
        if (outdatedCount > toleratedCount) {
            return cause + "; the limit is " + toleratedCount;
        }
        long deadlineMillis = pending.requestedAtMillis() + GRACE_PERIOD.toMillis();
        return nowMillis < deadlineMillis
                ? cause + "; they have until " + Instant.ofEpochSecond(deadlineMillis / 1000)
                : null;
    }

    static List<DirectoryEntry> listOnlineMirrors(ControlState control) {
        return control.listMirrorEntries().stream()
                .filter(mirror -> mirror.status() == DirectoryEntry.Status.ONLINE)
                .toList();
    }

    private static long countOperators(Stream<DirectoryEntry> mirrors) {
        return mirrors.map(DirectoryEntry::operator).distinct().count();
    }
}
