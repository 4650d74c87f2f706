package com.finchpost.protocol.tree;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Collection;
import java.util.Set;
import java.util.stream.IntStream;

/** Some of the {@code shardCount} equal ranges of buckets. {@code indexes} iterates in ascending order. */
public record ShardSet(int shardCount, Set<Integer> indexes) {
    public static final ShardSet EMPTY = new ShardSet(1, Set.of());

    public ShardSet {
        indexes = ImmutableSortedSet.copyOf(indexes);
    }

    public static ShardSet of(int shardCount, Collection<Integer> indexes) {
        return new ShardSet(shardCount, ImmutableSortedSet.copyOf(indexes));
    }

    /** Returns the shards out of {@code targetCount} that share buckets with {@code shard} out of {@code shardCount}. */
    public static IntStream streamOverlapping(int shard, int shardCount, int targetCount) {
        return IntStream.range(shard * targetCount / shardCount, Math.ceilDiv((shard + 1) * targetCount, shardCount));
    }

    /** Returns the shards out of {@code targetCount} that share buckets with these. */
    public ShardSet withShardCount(int targetCount) {
        return targetCount == shardCount
                ? this
                : of(
                        targetCount,
                        indexes.stream()
                                .flatMap(shard -> streamOverlapping(shard, shardCount, targetCount)
                                        .boxed())
                                .toList());
    }
}
