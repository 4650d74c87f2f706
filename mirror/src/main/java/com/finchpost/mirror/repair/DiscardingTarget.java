package com.finchpost.mirror.repair;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.repair.RepairTarget;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives whole data buckets of {@code topTree} and stores nothing, for a dry run of a repair. */
record DiscardingTarget(TopTree topTree) implements RepairTarget {
    @Override
    public Hash getBucketHash(TreeId tree, int bucketIndex) {
        return topTree.getBucketHash(bucketIndex);
    }

    @Override
    public @Nullable StoreSnapshot openSnapshot() {
        return null;
    }

    @Override
    public boolean applyPatch(TreeId tree, List<Mutation> mutations) {
        return true;
    }
}
