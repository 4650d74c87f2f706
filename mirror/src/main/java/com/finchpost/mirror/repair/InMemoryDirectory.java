package com.finchpost.mirror.repair;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.repair.RepairTarget;
import com.finchpost.store.StoreSnapshot;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Receives the whole directory with {@code rootHash}, for a mirror whose store cannot be written. */
record InMemoryDirectory(Hash rootHash, Map<RecordKey, Bytes> records) implements RepairTarget {
    @Override
    public Hash getBucketHash(TreeId tree, int bucketIndex) {
        return rootHash;
    }

    @Override
    public @Nullable StoreSnapshot openSnapshot() {
        return null;
    }

    /** Without local records, a patch has only puts. */
    @Override
    public boolean applyPatch(TreeId tree, List<Mutation> mutations) {
        mutations.stream().map(Mutation.Put.class::cast).forEach(put -> records.put(put.key(), put.value()));
        return true;
    }
}
