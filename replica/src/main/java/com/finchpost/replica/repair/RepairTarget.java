package com.finchpost.replica.repair;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The version that one repair step copies, and the store that it writes. Each step may pin a newer version. */
public interface RepairTarget {
    /** Returns the authentic hash of a bucket at the pinned version. */
    Hash getBucketHash(TreeId tree, int bucketIndex);

    /** Returns the store's current state, or null if every record must be fetched. The caller closes it. */
    @Nullable
    StoreSnapshot openSnapshot();

    /** Commits records of the pinned version. Returns false, and writes nothing, if that version is too old. */
    boolean applyPatch(TreeId tree, List<Mutation> mutations);
}
