package com.finchpost.mirror.repair;

import java.util.Set;

/**
 * The state of a mirror's store.
 *
 * @param readyShards the owned shards that the mirror advertises as complete
 * @param remainingBucketCount the owned buckets that await repair
 * @param transferredBytes the body bytes of repair requests and responses since the start
 */
public record RepairProgress(
        int shardCount,
        Set<Integer> ownedShards,
        Set<Integer> readyShards,
        int ownedBucketCount,
        int remainingBucketCount,
        long transferredBytes) {
    public boolean isComplete() {
        return remainingBucketCount == 0 && readyShards.containsAll(ownedShards);
    }
}
