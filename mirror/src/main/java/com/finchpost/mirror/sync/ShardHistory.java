package com.finchpost.mirror.sync;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The number of shards in each version of an unbroken manifest chain, as periods in ascending order. */
record ShardHistory(List<Period> periods) {
    /** The versions from {@code firstVersion} up to but excluding {@code endVersion}. */
    record Period(long firstVersion, long endVersion, int shardCount) {}

    static ShardHistory of(int shardCount) {
        return new ShardHistory(List.of(new Period(0, Long.MAX_VALUE, shardCount)));
    }

    /** Returns the history after the manifest of the next {@code version}. */
    ShardHistory withVersion(long version, int shardCount) {
        Period last = periods.getLast();
        return shardCount == last.shardCount()
                ? this
                : new ShardHistory(ImmutableList.<Period>builder()
                        .addAll(periods.subList(0, periods.size() - 1))
                        .add(new Period(last.firstVersion(), version, last.shardCount()))
                        .add(new Period(version, Long.MAX_VALUE, shardCount))
                        .build());
    }

    int getShardCount(long version) {
        return listPeriodsFrom(version).getFirst().shardCount();
    }

    /** Returns the periods without their versions before {@code version}. */
    List<Period> listPeriodsFrom(long version) {
        return periods.stream()
                .filter(period -> period.endVersion() > version)
                .map(period ->
                        new Period(Math.max(version, period.firstVersion()), period.endVersion(), period.shardCount()))
                .toList();
    }
}
