package com.finchpost.chaos.scenario;

import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.directory.ShardStatus;
import java.io.IOException;

/** Doubles the number of shards, either at once or when the mirrors have confirmed it, which is during the inner faults. */
final class SplitFault {
    private SplitFault() {}

    static void splitShards(ScenarioRun run, Fault.Action inner) throws IOException, InterruptedException {
        boolean force = run.random.nextBoolean();
        try (AdminClient admin = run.openAdminClient()) {
            ShardStatus status = admin.fetchShardStatus();
            if (status.shardCount() < status.maxShardCount()) {
                int shardCount = 2 * status.shardCount();
                run.describeFault(force ? "forced shard split" : "requested shard split", shardCount);
                int actualCount = admin.requestSplit(shardCount, force).shardCount();
                run.requireCondition(
                        "a forced split takes effect",
                        !force || actualCount == shardCount,
                        "the origin has " + actualCount + " shards");
            }
        }
        inner.runAction();
    }
}
