package com.finchpost.replica.repair;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/** The target for a store that receives no deltas while it is repaired. */
public record FixedVersionTarget(MerkleStore store, VersionHeader header, TopTree topTree) implements RepairTarget {
    @Override
    public Hash getBucketHash(TreeId tree, int bucketIndex) {
        return tree == TreeId.DATA ? topTree.getBucketHash(bucketIndex) : header.directoryRoot();
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return store.openSnapshot();
    }

    @Override
    public boolean applyPatch(TreeId tree, List<Mutation> mutations) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            mutations.forEach(mutation -> transaction.apply(tree, mutation));
            transaction.commit(Durability.BUFFERED);
        }
        return true;
    }

    /** Returns the job that repairs the directory; it is already complete if the directory is correct. */
    public BucketJob createDirectoryJob() {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            boolean correct = snapshot.getBucketHash(TreeId.DIRECTORY, 0).equals(header.directoryRoot());
            return new BucketJob(
                    TreeId.DIRECTORY, correct ? new int[0] : new int[] {0}, () -> this, new ConcurrentHashMap<>());
        }
    }
}
