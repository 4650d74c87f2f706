package com.finchpost.mirror.storage;

import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.ShardSet;
import java.util.List;

/**
 * The shard deltas of one store commit.
 *
 * @param mutations in version order within each shard
 * @param lateShards the shards that afterwards still await a delta of an applied version
 */
public record DeltaBatch(List<Mutation> mutations, ShardSet lateShards) {}
