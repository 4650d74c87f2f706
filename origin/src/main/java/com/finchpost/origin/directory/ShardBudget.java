package com.finchpost.origin.directory;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.state.ReplicatedState;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.replica.enrolment.MirrorStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Converts disk quotas into shard assignments.
 *
 * @param shardBytes the largest shard's size on disk
 */
public record ShardBudget(int shardCount, long shardBytes) {
    // The rest of a quota is for compaction. The gap stops a fluctuating size estimate from moving shards.
    private static final double MAX_FILL_TO_ADD = 0.6;
    private static final double MAX_FILL_TO_KEEP = 0.75;

    /** How long an offline mirror's copies still count, so that a reboot moves nothing. */
    private static final Duration OFFLINE_GRACE_PERIOD = Duration.ofMinutes(30);

    static ShardBudget of(ReplicatedState state, ControlState control) {
        TreeLayout layout = state.requireLayout(control);
        return new ShardBudget(layout.shardCount(), state.requireStore().estimateLargestShardBytes(layout));
    }

    /**
     * Returns the new shards of each mirror whose assignment should change. At most one mirror loses its last shard, because
     * a shard outgrows all mirrors of one quota at the same moment.
     */
    Map<String, List<Integer>> planChanges(ControlState state, long nowMillis) {
        List<ShardPlanner.Holder> holders = new ArrayList<>();
        boolean hasEmptiedMirror = false;
        for (MirrorRecord mirror : listCountedMirrors(state, nowMillis)) {
            int heldCount = mirror.entry().shards().size();
            MirrorRecord.Enrolment enrolment = mirror.enrolment();
            if (enrolment == null || mirror.entry().status() != DirectoryEntry.Status.ONLINE) {
                holders.add(createHolder(mirror.entry(), heldCount, false));
                continue;
            }
            int capacity = computeCapacity(enrolment.diskQuotaBytes(), heldCount);
            if (capacity == 0 && heldCount > 0) {
                capacity = hasEmptiedMirror ? 1 : 0;
                hasEmptiedMirror = true;
            } else if (capacity < Math.min(2 * heldCount, shardCount)) {
                // Smaller shards fill a quota better, so a split would otherwise start a download on most mirrors.
                capacity = Math.min(capacity, heldCount);
            }
            holders.add(createHolder(mirror.entry(), capacity, true));
        }
        Map<String, List<Integer>> changes = ShardPlanner.planShards(shardCount, holders);
        holders.forEach(holder -> changes.remove(holder.id(), holder.shards()));
        return changes;
    }

    /** Returns the shards for the mirror that sent {@code statement}, leaving all others as they are. */
    List<Integer> planMirror(ControlState state, MirrorStatement statement, String operator, long nowMillis) {
        List<ShardPlanner.Holder> holders = new ArrayList<>();
        for (MirrorRecord other : listCountedMirrors(state, nowMillis)) {
            if (!other.entry().id().equals(statement.id())) {
                holders.add(createHolder(other.entry(), other.entry().shards().size(), false));
            }
        }
        MirrorRecord existing = state.mirrors().get(statement.id());
        List<Integer> held = existing == null ? List.of() : existing.entry().shards();
        holders.add(new ShardPlanner.Holder(
                statement.id(),
                statement.region(),
                operator,
                held,
                computeCapacity(statement.diskQuotaBytes(), held.size()),
                false));
        return requireNonNull(ShardPlanner.planShards(shardCount, holders).get(statement.id()));
    }

    int computeCapacity(long diskQuotaBytes, int heldCount) {
        double quotaInShards = (double) diskQuotaBytes / Math.max(1, shardBytes);
        return Math.min(shardCount, Math.clamp(heldCount, (int) (quotaInShards * MAX_FILL_TO_ADD), (int)
                (quotaInShards * MAX_FILL_TO_KEEP)));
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

    private static ShardPlanner.Holder createHolder(DirectoryEntry entry, int capacity, boolean movable) {
        return new ShardPlanner.Holder(entry.id(), entry.region(), entry.operator(), entry.shards(), capacity, movable);
    }
}
