package com.finchpost.origin.directory;

import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.state.ReplicatedState;
import com.finchpost.origin.time.ClusterTime;
import java.util.List;
import java.util.Map;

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

    public void rebalanceShards() throws InterruptedException {
        if (!state.log().isLeader()) {
            outgrownRoundCount = 0;
            return;
        }
        ControlState control = state.requireControl();
        ShardBudget budget = ShardBudget.of(state, control);
        Map<String, List<Integer>> changes = budget.planChanges(control, time.requireMillis(), false);
        if (state.requireStore().shardSizes().isPartlyMeasured()) {
            // A split waits for the measurement, so these rounds do not count.
            outgrownRoundCount = 0;
        }
        outgrownRoundCount = changes.containsValue(List.of()) ? outgrownRoundCount + 1 : 0;
        if (outgrownRoundCount > 0 && outgrownRoundCount < ROUNDS_UNTIL_EMPTYING) {
            changes = budget.planChanges(control, time.requireMillis(), true);
        }
        if (!changes.isEmpty()) {
            state.commitCommand(
                    new ControlCommand.AssignShards(changes, control.sharding().shardCount()));
        }
    }
}
