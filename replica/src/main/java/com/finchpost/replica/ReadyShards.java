package com.finchpost.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.tree.TreeLayout;
import java.util.Collection;
import java.util.Set;

/**
 * The body of {@code GET /v1/shards}: what a node claims that it can supply to other nodes. It is only a routing hint.
 *
 * @param latestVersion the newest published version, or -1 if there is none
 * @param shards the indexes, out of {@code shardCount}, of the shards that the node holds completely
 */
public record ReadyShards(int format, long latestVersion, int shardCount, Set<Integer> shards) {
    public static final String PATH = "/v1/shards";
    public static final int MAX_ENCODED_BYTES = 4096;
    /** A response header with the most shards to which the node follows splits. Release 0.4.0 sends none. */
    public static final String MAX_SHARDS_HEADER = "finchpost-max-shards";

    private static final int FORMAT = 1;

    public ReadyShards {
        checkArgument(format == FORMAT, "format is %s; expected %s", format, FORMAT);
        checkArgument(
                shardCount >= 1 && shardCount <= TreeLayout.MAX_SHARD_COUNT,
                "shard_count is %s; expected 1 to %s",
                shardCount,
                TreeLayout.MAX_SHARD_COUNT);
        shards = Set.copyOf(shards);
    }

    public static ReadyShards of(long latestVersion, int shardCount, Set<Integer> shards) {
        return new ReadyShards(FORMAT, latestVersion, shardCount, shards);
    }

    public boolean lacksMostShards() {
        return 2 * shards.size() < shardCount;
    }

    /** Returns whether all of {@code shard} is ready, where the caller divides the tree into {@code divisor} shards. */
    public boolean containsShard(int shard, int divisor) {
        return coversShard(shards, shardCount, shard, divisor);
    }

    /** Returns whether {@code shards}, out of {@code shardCount}, cover {@code shard} out of {@code divisor}. */
    public static boolean coversShard(Collection<Integer> shards, int shardCount, int shard, int divisor) {
        int end = Math.ceilDiv((shard + 1) * shardCount, divisor);
        for (int index = shard * shardCount / divisor; index < end; index++) {
            if (!shards.contains(index)) {
                return false;
            }
        }
        return end > 0;
    }
}
