package com.finchpost.origin.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;

/**
 * The steps of a shard split. Each names the resulting {@code shardCount}, so a repeated or late entry splits nothing twice.
 * The proposer has checked that count against the tree. They need log format 3.
 */
public sealed interface SplitCommand extends ControlCommand {
    @JsonTypeName("request_split")
    record RequestSplit(int shardCount, long nowMillis) implements SplitCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            Integer currentCount = state.sharding().shardCount();
            Sharding.PendingSplit pending = state.sharding().pendingSplit();
            if ((currentCount != null && currentCount >= shardCount)
                    || (pending != null && pending.shardCount() >= shardCount)) {
                return state;
            }
            return state.withPendingSplit(new Sharding.PendingSplit(
                    shardCount, pending == null ? nowMillis : pending.requestedAtMillis(), List.of()));
        }
    }

    @JsonTypeName("record_outdated_mirrors")
    record RecordOutdatedMirrors(List<String> mirrorIds) implements SplitCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            Sharding.PendingSplit pending = state.sharding().pendingSplit();
            return pending == null
                    ? state
                    : state.withPendingSplit(
                            new Sharding.PendingSplit(pending.shardCount(), pending.requestedAtMillis(), mirrorIds));
        }
    }

    @JsonTypeName("cancel_split")
    record CancelSplit() implements SplitCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            return state.withPendingSplit(null);
        }
    }

    /** Makes the pending split take effect in the next version. Every mirror keeps its buckets. */
    @JsonTypeName("execute_split")
    record ExecuteSplit(int shardCount) implements SplitCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            Integer currentCount = state.sharding().shardCount();
            if (currentCount != null && currentCount >= shardCount) {
                return state;
            }
            Sharding.PendingSplit pending = state.sharding().pendingSplit();
            checkArgument(
                    pending != null && pending.shardCount() == shardCount,
                    "no split into %s shards is pending",
                    shardCount);
            return state.withSharding(new Sharding(shardCount, null));
        }
    }
}
