package com.finchpost.origin.directory;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.directory.ShardPlanner.Capacity;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.replica.enrolment.MirrorStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/**
 * Converts disk quotas into shard assignments.
 *
 * @param shardBytes each shard's size on disk
 */
public record ShardBudget(int shardCount, List<Long> shardBytes) {
    // The rest of a quota is for compaction. The gap stops a fluctuating size estimate from moving shards.
    private static final double MAX_FILL_TO_ADD = 0.6;
    private static final double MAX_FILL_TO_KEEP = 0.75;

    /** Above this, a mirror drops a shard by itself. */
    private static final double MAX_FILL_TO_KEEP_LAST_COPY = 0.85;

    /** The part of a store's compaction reserve that does not shrink with its quota, such as memtables. */
    private static final long FIXED_RESERVE_BYTES = 16 << 20;

    /** How long an offline mirror's copies still count, so that a reboot moves nothing. */
    private static final Duration OFFLINE_GRACE_PERIOD = Duration.ofMinutes(30);

    static ShardBudget of(ReplicatedState state, ControlState control) {
        TreeLayout layout = state.requireLayout(control);
        return new ShardBudget(layout.shardCount(), estimateShardBytes(state, layout));
    }

    /** Returns the size on disk of each shard of {@code layout}. */
    static List<Long> estimateShardBytes(ReplicatedState state, TreeLayout layout) {
        return state.requireStore().shardSizes().estimateShardBytes(layout);
    }

    /**
     * Returns the new shards of each mirror whose assignment should change. At most one mirror loses its last shard, because
     * a shard outgrows all mirrors of one quota at the same moment. None does if {@code keepLastShards} is true.
     */
    Map<String, List<Integer>> planChanges(ControlState state, long nowMillis, boolean keepLastShards) {
        List<ShardPlanner.Holder> holders = new ArrayList<>();
        long totalBytes = shardBytes.stream().mapToLong(Long::longValue).sum();
        boolean mayEmptyMirror = !keepLastShards;
        for (MirrorRecord mirror : listCountedMirrors(state, nowMillis)) {
            MirrorRecord.Enrolment enrolment = mirror.enrolment();
            if (enrolment == null || mirror.entry().status() != DirectoryEntry.Status.ONLINE) {
                holders.add(createHolder(mirror.entry(), Capacity.UNCHANGED, false));
                continue;
            }
            LongSummaryStatistics held =
                    mirror.entry().shards().stream().mapToLong(shardBytes::get).summaryStatistics();
            Capacity capacity = computeCapacity(enrolment.diskQuotaBytes());
            boolean outgrown = held.getCount() > 0 && held.getMin() > capacity.keepLimit();
            if (outgrown && !mayEmptyMirror) {
                capacity = new Capacity(0, held.getMin(), held.getMin());
            } else if (outgrown) {
                // A mirror that keeps a last copy must not block the others' turn.
                mayEmptyMirror =
                        held.getMin() <= capacity.lastCopyLimit() && holdsLastCopy(state, mirror.entry(), nowMillis);
            } else if (held.getSum() <= capacity.keepLimit()
                    && capacity.addLimit() < Math.min(2 * held.getSum(), totalBytes)) {
                // Smaller shards fill a quota better, so a split would otherwise start a download on most mirrors.
                capacity = new Capacity(0, capacity.keepLimit(), capacity.lastCopyLimit());
            }
            holders.add(createHolder(mirror.entry(), capacity, !outgrown));
        }
        Map<String, List<Integer>> changes = ShardPlanner.planShards(shardBytes, holders);
        holders.forEach(holder -> changes.remove(holder.id(), holder.shards()));
        return changes;
    }

    /** Returns the shards for the mirror that sent {@code statement}, leaving all others as they are. */
    List<Integer> planMirror(ControlState state, MirrorStatement statement, String operator, long nowMillis) {
        List<ShardPlanner.Holder> holders = new ArrayList<>();
        for (MirrorRecord other : listCountedMirrors(state, nowMillis)) {
            if (!other.entry().id().equals(statement.id())) {
                holders.add(createHolder(other.entry(), Capacity.UNCHANGED, false));
            }
        }
        MirrorRecord existing = state.mirrors().get(statement.id());
        List<Integer> held = existing == null ? List.of() : existing.entry().shards();
        holders.add(new ShardPlanner.Holder(
                statement.id(),
                statement.region(),
                operator,
                held,
                computeCapacity(statement.diskQuotaBytes()),
                false));
        return requireNonNull(ShardPlanner.planShards(shardBytes, holders).get(statement.id()));
    }

    /** Returns the current shards of those {@code mirrorIds} whose assignment exceeds their capacity. */
    Set<Integer> listShardsOverCapacity(ControlState state, Set<String> mirrorIds) {
        Set<Integer> shards = new HashSet<>();
        for (String id : mirrorIds) {
            MirrorRecord mirror = requireNonNull(state.mirrors().get(id));
            MirrorRecord.Enrolment enrolment = mirror.enrolment();
            long heldBytes =
                    mirror.entry().shards().stream().mapToLong(shardBytes::get).sum();
            if (enrolment != null
                    && heldBytes > computeCapacity(enrolment.diskQuotaBytes()).keepLimit()) {
                shards.addAll(mirror.entry().shards());
            }
        }
        return shards;
    }

    static Capacity computeCapacity(long diskQuotaBytes) {
        double quotaBytes = (double) diskQuotaBytes;
        long keepLimit = (long) (quotaBytes * MAX_FILL_TO_KEEP);
        long lastCopyLimit = (long) (quotaBytes * MAX_FILL_TO_KEEP_LAST_COPY) - FIXED_RESERVE_BYTES;
        return new Capacity((long) (quotaBytes * MAX_FILL_TO_ADD), keepLimit, Math.max(keepLimit, lastCopyLimit));
    }

    private static boolean holdsLastCopy(ControlState state, DirectoryEntry entry, long nowMillis) {
        Set<Integer> shards = new HashSet<>(entry.shards());
        listCountedMirrors(state, nowMillis).stream()
                .filter(other -> !other.entry().id().equals(entry.id()))
                .forEach(other -> other.entry().shards().forEach(shards::remove));
        return !shards.isEmpty();
    }

    private static List<MirrorRecord> listCountedMirrors(ControlState state, long nowMillis) {
        return state.mirrors().values().stream()
                .filter(mirror -> switch (mirror.entry().status()) {
                    case ONLINE -> true;
                    case OFFLINE -> nowMillis - mirror.statusSinceMillis() < OFFLINE_GRACE_PERIOD.toMillis();
                    case DELISTED -> false;
                })
                .toList();
    }

    private static ShardPlanner.Holder createHolder(DirectoryEntry entry, Capacity capacity, boolean movable) {
        return new ShardPlanner.Holder(entry.id(), entry.region(), entry.operator(), entry.shards(), capacity, movable);
    }
}
