package com.finchpost.store;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes to both trees and the metadata, held in memory until they commit atomically. Reads see the transaction's own
 * changes. Not thread-safe, except that one thread may change the metadata while another changes the trees. Closing
 * without a commit discards the changes, and is all that may follow an exception.
 */
public final class WriteTransaction implements StoreReader, AutoCloseable {
    private final MerkleStore store;
    private final StoreSnapshot base;
    private final TreeUpdate dataUpdate;
    private final TreeUpdate directoryUpdate;
    private final MetadataUpdate metadataUpdate;
    private boolean closed;

    WriteTransaction(MerkleStore store, StoreSnapshot base) {
        this.store = store;
        this.base = base;
        dataUpdate = new TreeUpdate(base.getTree(TreeId.DATA));
        directoryUpdate = new TreeUpdate(base.getTree(TreeId.DIRECTORY));
        metadataUpdate = new MetadataUpdate(base);
    }

    public void apply(TreeId tree, Mutation mutation) {
        getTreeUpdate(tree).applyMutation(mutation);
    }

    /** Applies {@code mutations} in order. Many buckets are read and edited on the common pool's threads. */
    public void applyAll(TreeId tree, List<Mutation> mutations) {
        getTreeUpdate(tree).applyMutations(mutations);
    }

    /** Empties the buckets {@code [fromBucket, toBucket)} without reading them. */
    public void clearBuckets(TreeId tree, int fromBucket, int toBucket) {
        getTreeUpdate(tree).clearBuckets(fromBucket, toBucket);
    }

    public void putMetadata(Bytes key, Bytes value) {
        getMetadataUpdate().putOrDelete(key, value);
    }

    public void deleteMetadata(Bytes key) {
        getMetadataUpdate().putOrDelete(key, null);
    }

    /** Writes one range tombstone. Tombstones slow reads until they are compacted, so use it for large ranges only. */
    public void deleteMetadataPrefix(Bytes prefix) {
        getMetadataUpdate().deletePrefix(prefix);
    }

    /** Returns the top tree that a snapshot would have if the transaction committed now. */
    public TopTree computeTopTree(TreeId tree) {
        return getTreeUpdate(tree).computeTopTree();
    }

    /** Returns a rough size of the changes and of the trie pages that they have loaded. */
    public long estimateHeapBytes() {
        return dataUpdate.estimateHeapBytes() + metadataUpdate.estimateHeapBytes();
    }

    @Override
    public Hash getBucketHash(TreeId tree, int bucketIndex) {
        return getTreeUpdate(tree).getBucketHash(bucketIndex);
    }

    @Override
    public int getBucketBits(TreeId tree) {
        return base.getBucketBits(tree);
    }

    @Override
    public @Nullable TrieNode getTrie(TreeId tree, int bucketIndex) {
        return getTreeUpdate(tree).getTrie(bucketIndex);
    }

    @Override
    public Bytes readValue(TreeId tree, TrieLeaf leaf) {
        return getTreeUpdate(tree).readValue(leaf);
    }

    @Override
    public @Nullable Bytes getMetadata(Bytes key) {
        return getMetadataUpdate().getValue(key);
    }

    @Override
    public Map<Bytes, Bytes> getAllMetadata(List<Bytes> keys) {
        return getMetadataUpdate().getEntries(keys);
    }

    @Override
    public NavigableMap<Bytes, Bytes> scanMetadata(Bytes prefix, Bytes fromKey, int limit) {
        return getMetadataUpdate().scanEntries(prefix, fromKey, limit);
    }

    /** Applies all changes atomically, makes them visible to new snapshots and closes the transaction. */
    public void commit(Durability durability) {
        try {
            TopTree dataHashes = computeTopTree(TreeId.DATA);
            TopTree directoryHashes = computeTopTree(TreeId.DIRECTORY);
            long clearedBytes = dataUpdate.estimateClearedBytes();
            store.commitBatch(durability, dataHashes, directoryHashes, batch -> {
                dataUpdate.writeChanges(batch, store.minimizesWrites());
                directoryUpdate.writeChanges(batch, /* mayLogLeaves= */ false);
                metadataUpdate.writeChanges(batch);
            });
            store.recordOverwrites(dataUpdate.estimateOverwrittenBytes());
            store.startPurgeIfDue(clearedBytes);
        } finally {
            close();
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            base.close();
            store.releaseWriter();
        }
    }

    /** Rewrites the pages of a data bucket, without changing its records. */
    void mergeLeafLog(int bucketIndex) {
        getTreeUpdate(TreeId.DATA).mergeLeafLog(bucketIndex);
    }

    private TreeUpdate getTreeUpdate(TreeId tree) {
        checkState(!closed, "transaction is closed");
        return tree == TreeId.DATA ? dataUpdate : directoryUpdate;
    }

    private MetadataUpdate getMetadataUpdate() {
        checkState(!closed, "transaction is closed");
        return metadataUpdate;
    }
}
