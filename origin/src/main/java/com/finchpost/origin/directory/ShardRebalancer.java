package com.finchpost.origin.directory;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.state.ShardSizes;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the shard assignment in line with churn and data growth while this node leads. */
public final class ShardRebalancer {
    /** Longer than a split takes, after which half of the shard may fit. */
    private static final int ROUNDS_UNTIL_EMPTYING = ShardSplitter.DUE_CHECKS_UNTIL_REQUEST + 2;

    private final ReplicatedState state;
    private final ClusterTime time;

    /** The consecutive rounds in which a mirror's last shard did not fit. Used by one thread. */
    private int outgrownRoundCount;

    public ShardRebalancer(ReplicatedState state, ClusterTime time) {
        this.state = state;
        this.time = time;
    }

    /** Commits the next plan. One that reduces a mirror's assignment is repeated with new measurements of its shards. */
    public void rebalanceShards() throws InterruptedException {
        int previousRoundCount = outgrownRoundCount;
        Set<Integer> measuredShards = new HashSet<>();
        while (state.log().isLeader()) {
            ControlState control = state.requireControl();
            ShardSizes sizes = state.requireStore().shardSizes();
            ShardBudget budget = ShardBudget.of(state, control);
            Map<String, List<Integer>> changes = budget.planChanges(control, time.requireMillis(), false);
            if (sizes.isPartlyMeasured()) {
                // A split waits for the measurement, so these rounds do not count.
                previousRoundCount = 0;
            }
            outgrownRoundCount = changes.containsValue(List.of()) ? previousRoundCount + 1 : 0;
            if (outgrownRoundCount > 0 && outgrownRoundCount < ROUNDS_UNTIL_EMPTYING) {
                changes = budget.planChanges(control, time.requireMillis(), true);
            }
            Set<Integer> unmeasuredShards = Sets.difference(
                            budget.listShardsOverCapacity(control, changes.keySet()), measuredShards)
                    .immutableCopy();
            if (unmeasuredShards.isEmpty()) {
                if (!changes.isEmpty()) {
                    state.commitCommand(new ControlCommand.AssignShards(
                            changes, control.sharding().shardCount()));
                }
                if (hasPartialMirror(control, budget.shardCount())) {
                    // Overwritten data in the file sizes may be why no more shards fit. The next round uses the result.
                    sizes.measureMissingRanges();
                }
                return;
            }
            sizes.measureShards(state.requireLayout(control), unmeasuredShards);
            measuredShards.addAll(unmeasuredShards);
        }
        outgrownRoundCount = 0;
    }

    private static boolean hasPartialMirror(ControlState control, int shardCount) {
        return control.mirrors().values().stream()
                .anyMatch(mirror -> mirror.enrolment() != null
                        && mirror.entry().status() == DirectoryEntry.Status.ONLINE
                        && mirror.entry().shards().size() < shardCount);
    }
}
