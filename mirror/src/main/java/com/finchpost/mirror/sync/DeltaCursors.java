package com.finchpost.mirror.sync;

import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.replica.feed.Topics;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.HashMap;
import java.util.Map;

/** For each owned shard out of {@code shardCount}, the version of the first delta that is not stored. */
record DeltaCursors(int shardCount, Map<Integer, Long> nextVersions) {
    static final DeltaCursors EMPTY = new DeltaCursors(1, Map.of());

    DeltaCursors {
        nextVersions = Map.copyOf(nextVersions);
    }

    ShardSet getShards() {
        return new ShardSet(shardCount, nextVersions.keySet());
    }

    /** Returns the shards that lack a delta of {@code version} or an earlier one. */
    ShardSet findLateShards(long version) {
        return new ShardSet(
                shardCount,
                Maps.filterValues(nextVersions, next -> next <= version).keySet());
    }

    /** Returns the cursors after a split, in which each part of a shard continues where that shard is. */
    DeltaCursors withShardCount(int newShardCount) {
        Map<Integer, Long> converted = new HashMap<>();
        nextVersions.forEach((shard, version) -> ShardSet.streamOverlapping(shard, shardCount, newShardCount)
                .forEach(part -> converted.merge(part, version, Math::min)));
        return new DeltaCursors(newShardCount, converted);
    }

    /** Returns, by topic, the versions whose payloads these shards have yet to store. */
    Map<Integer, RangeSet<Long>> findNeededVersions(ShardHistory history) {
        Map<Integer, RangeSet<Long>> needed = new HashMap<>();
        nextVersions.forEach((shard, version) -> {
            for (ShardHistory.Period period : history.listPeriodsFrom(version)) {
                ShardSet.streamOverlapping(shard, shardCount, period.shardCount())
                        .forEach(part -> needed.computeIfAbsent(Topics.ofShard(part), _ -> TreeRangeSet.create())
                                .add(Range.closedOpen(period.firstVersion(), period.endVersion())));
            }
        });
        return needed;
    }
}
