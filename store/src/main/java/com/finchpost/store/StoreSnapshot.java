package com.finchpost.store;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.EngineSnapshot;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieProver;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state after one commit. Thread-safe and reference-counted: each {@link MerkleStore#openSnapshot} and each
 * successful retain needs one {@link #close}. An open snapshot keeps overwritten and deleted data on disk.
 */
public final class StoreSnapshot implements StoreReader, AutoCloseable {
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final EngineSnapshot engineSnapshot;
    private final StoredTree dataTree;
    private final StoredTree directoryTree;

    StoreSnapshot(Engine engine, EngineSnapshot engineSnapshot, TopTree dataHashes, TopTree directoryHashes) {
        this.engineSnapshot = engineSnapshot;
        dataTree = new StoredTree(TreeId.DATA, dataHashes, engine, engineSnapshot);
        directoryTree = new StoredTree(TreeId.DIRECTORY, directoryHashes, engine, engineSnapshot);
    }

    /** Returns the tree over this store's own bucket hashes. It stays valid after the snapshot is closed. */
    public TopTree getTopTree(TreeId tree) {
        return getTree(tree).topTree();
    }

    @Override
    public Hash getBucketHash(TreeId tree, int bucketIndex) {
        return getTopTree(tree).getBucketHash(bucketIndex);
    }

    @Override
    public int getBucketBits(TreeId tree) {
        return getTopTree(tree).getBucketBits();
    }

    @Override
    public @Nullable TrieNode getTrie(TreeId tree, int bucketIndex) {
        return getTree(tree).loadTrie(bucketIndex, getBucketHash(tree, bucketIndex));
    }

    @Override
    public Bytes readValue(TreeId tree, TrieLeaf leaf) {
        return getTree(tree).readValue(leaf);
    }

    /** Returns the values of adjacent leaves of one partition, with a single seek. */
    public List<Bytes> readAdjacentValues(TreeId tree, List<TrieLeaf> leaves) {
        return getTree(tree).readAdjacentValues(leaves);
    }

    /**
     * Rebuilds a partition from its first {@code valueCount} values outside the pages and from {@code lastLeaf}, with one
     * seek and no page read. Returns null unless the result has {@code subtreeHash}.
     */
    public @Nullable RebuiltPartition rebuildPartition(
            TreeId tree, int valueCount, TrieLeaf lastLeaf, Hash subtreeHash) {
        return getTree(tree).rebuildPartition(valueCount, lastLeaf, subtreeHash);
    }

    /** Returns the minimal proof of {@code ranges}, which must all lie in the given bucket. */
    public ProofNode prove(TreeId tree, int bucketIndex, List<KeyRange> ranges) {
        return TrieProver.proveRanges(getTrie(tree, bucketIndex), ranges, getTree(tree)::readAdjacentValues);
    }

    @Override
    public @Nullable Bytes getMetadata(Bytes key) {
        byte[] value = engineSnapshot.get(Column.METADATA, MetadataKeys.encodeKey(key));
        return value == null ? null : Bytes.wrap(value);
    }

    @Override
    public NavigableMap<Bytes, Bytes> scanMetadata(Bytes prefix, Bytes fromKey, int limit) {
        return scanMetadata(prefix, fromKey, limit, _ -> true);
    }

    NavigableMap<Bytes, Bytes> scanMetadata(Bytes prefix, Bytes fromKey, int limit, Predicate<Bytes> keyFilter) {
        checkArgument(limit > 0, "limit is %s, expected at least 1", limit);
        NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
        byte[] lowerBound = MetadataKeys.encodeKey(fromKey.compareTo(prefix) > 0 ? fromKey : prefix);
        engineSnapshot.scanRange(
                Column.METADATA, lowerBound, MetadataKeys.encodeUpperBound(prefix), (engineKey, value) -> {
                    Bytes key = MetadataKeys.decodeKey(engineKey);
                    if (keyFilter.test(key)) {
                        entries.put(key, Bytes.wrap(value));
                    }
                    return entries.size() < limit;
                });
        return entries;
    }

    @Override
    public Map<Bytes, Bytes> getAllMetadata(List<Bytes> keys) {
        Map<Bytes, Bytes> entries = new HashMap<>();
        engineSnapshot.getAllMetadata(
                Lists.transform(keys, MetadataKeys::encodeKey),
                (engineKey, value) -> entries.put(MetadataKeys.decodeKey(engineKey), Bytes.wrap(value)));
        return entries;
    }

    long getSequence() {
        return engineSnapshot.getSequence();
    }

    StoredTree getTree(TreeId tree) {
        return tree == TreeId.DATA ? dataTree : directoryTree;
    }

    /** Adds a reference unless the last one has been closed. */
    public boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count > 0 ? count + 1 : count) > 0;
    }

    /** Adds a reference. The caller must already hold one. */
    public StoreSnapshot retain() {
        checkState(tryRetain(), "snapshot is closed");
        return this;
    }

    @Override
    public void close() {
        int remaining = referenceCount.decrementAndGet();
        checkState(remaining >= 0, "snapshot was closed more often than retained");
        if (remaining == 0) {
            engineSnapshot.close();
        }
    }
}
