package com.finchpost.mirror.storage;

import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.ShardSet;

/**
 * The shard deltas of one store commit.
 *
 * @param mutations in version order within each shard. They may be decoded while they are iterated, to bound the heap
 * @param lateShards the shards that afterwards still await a delta of an applied version
 */
public record DeltaBatch(Iterable<Mutation> mutations, ShardSet lateShards) {}
