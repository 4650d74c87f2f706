package com.finchpost.origin.directory;

import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.state.ReplicatedState;
import com.finchpost.origin.time.ClusterTime;
import java.util.List;
import java.util.Map;

/** Keeps the shard assignment in line with churn and data growth while this node leads. */
public record ShardRebalancer(ReplicatedState state, ClusterTime time) {
    public void rebalanceShards() throws InterruptedException {
        if (state.log().isLeader()) {
            Map<String, List<Integer>> changes =
                    ShardBudget.of(state.requireStore()).planChanges(state.requireControl(), time.requireMillis());
            if (!changes.isEmpty()) {
                state.commitCommand(new ControlCommand.AssignShards(changes));
            }
        }
    }
}
