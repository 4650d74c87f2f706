package com.finchpost.origin.directory;

import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.state.ReplicatedState;
import com.finchpost.origin.time.ClusterTime;
import java.util.List;
import java.util.Map;

/** Keeps the shard assignment in line with churn and data growth while this node leads. */
public record ShardRebalancer(ReplicatedState state, ClusterTime time) {
    public void rebalanceShards() throws InterruptedException {
        if (state.log().isLeader()) {
            ControlState control = state.requireControl();
            Map<String, List<Integer>> changes =
                    ShardBudget.of(state, control).planChanges(control, time.requireMillis());
            if (!changes.isEmpty()) {
                state.commitCommand(new ControlCommand.AssignShards(
                        changes, control.sharding().shardCount()));
            }
        }
    }
}
