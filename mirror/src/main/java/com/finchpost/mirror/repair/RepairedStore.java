package com.finchpost.mirror.repair;

import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.repair.RepairTarget;
import com.finchpost.store.TopTree;
import org.jspecify.annotations.Nullable;

/** The store as repair sees it. Thread-safe. */
public interface RepairedStore {
    /** The buckets of a shard that differ from the newest version, and whether a late delta may be the cause. */
    @SuppressWarnings("ArrayRecordComponent")
    record Difference(int[] buckets, boolean awaitsDelta) {}

    TopTree getStoredTree(TreeId tree);

    Difference compareShard(TreeId tree, int shard, int shardCount);

    /** Pins a recent version for one repair step. Returns null if the window has none. */
    @Nullable
    RepairTarget pinVersion();
}
