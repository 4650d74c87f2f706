package com.finchpost.mirror.storage;

import com.finchpost.mirror.repair.RepairedStore;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.Replica;
import com.finchpost.replica.repair.FixedVersionTarget;
import com.finchpost.replica.repair.RepairTarget;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serialises a mirror's two kinds of store write: each version's deltas, and repair patches. Thread-safe.
 *
 * <p>A patch holds records of a pinned version, and deltas keep arriving while it is fetched. Since a delta carries
 * whole records, a key that any later delta has touched is already correct; the patch skips it. So a patched interval
 * equals the newest version, however old the pin and however busy the bucket.
 */
final class StoreWriter implements RepairedStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreWriter.class);

    /** Exceeds the versions that pass during the slowest repair step. */
    private static final int MAX_TRACKED_VERSIONS = 64;

    // Sources may not have the newest version yet, so repair pins one that is this old or this far behind.
    private static final Duration MIN_PIN_AGE = Duration.ofMillis(1500);
    private static final int MAX_PIN_LAG_VERSIONS = 2;

    private final Replica replica;
    private final MerkleStore store;
    private final DiskMonitor diskMonitor;

    /** The applied versions since the last resynchronisation, oldest first. Replaced under the lock. */
    private volatile List<AppliedVersion> history = List.of();

    private final AtomicBoolean corruptionSuspected = new AtomicBoolean();

    /** Recovery reads every file. Meanwhile versions are published without being stored, to keep the mirror fresh. */
    @GuardedBy("this")
    private boolean recovering;

    @GuardedBy("this")
    private ShardSet lateShards = ShardSet.EMPTY;

    private record AppliedVersion(
            FixedVersionTarget target, long appliedNanos, Set<RecordKey> touchedKeys, Set<Hash> deletedPartitions) {
        void recordMutations(List<Mutation> mutations) {
            for (Mutation mutation : mutations) {
                RecordKey key = findKey(mutation);
                var _ = key == null ? deletedPartitions.add(mutation.partitionHash()) : touchedKeys.add(key);
            }
        }

        boolean overrides(Mutation patchMutation) {
            return deletedPartitions.contains(patchMutation.partitionHash())
                    || touchedKeys.contains(findKey(patchMutation));
        }
    }

    /** Opens the store, or replaces it with an empty one if it is too damaged to open. */
    StoreWriter(Replica replica, Path directory, StoreOptions options, DiskMonitor diskMonitor) {
        this.diskMonitor = diskMonitor;
        this.replica = replica;
        try {
            store = openStore(directory, options);
        } catch (StoreException e) {
            diskMonitor.reportFailure(e);
            throw e;
        }
    }

    MerkleStore getStore() {
        return store;
    }

    @Override
    public TopTree getStoredTree(TreeId tree) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            return snapshot.getTopTree(tree);
        }
    }

    @Override
    public Difference compareShard(TreeId tree, int shard, int shardCount) {
        TopTree stored;
        FixedVersionTarget newest;
        boolean awaitsDelta;
        synchronized (this) {
            stored = getStoredTree(tree);
            newest = history.getLast().target();
            awaitsDelta = lateShards.withShardCount(shardCount).indexes().contains(shard);
        }
        if (tree == TreeId.DIRECTORY) {
            return new Difference(
                    stored.getRootHash().equals(newest.header().directoryRoot()) ? new int[0] : new int[] {0}, false);
        }
        TreeLayout layout = new TreeLayout(stored.getBucketBits(), shardCount);
        return new Difference(
                stored.findDifferingBuckets(
                        newest.topTree(), layout.getFirstBucket(shard), layout.getFirstBucket(shard + 1)),
                awaitsDelta);
    }

    /** Deletes the records of every shard that is not in {@code shards}. */
    void retainShards(int shardCount, Set<Integer> shards) {
        TopTree stored = getStoredTree(TreeId.DATA);
        TreeLayout layout = new TreeLayout(stored.getBucketBits(), shardCount);
        int shardDepth = Integer.numberOfTrailingZeros(shardCount);
        Hash emptyShardHash = TopTree.createEmpty(stored.getBucketBits()).getNodeHash(shardDepth, 0);
        for (int shard = 0; shard < shardCount; shard++) {
            if (!shards.contains(shard)
                    && !stored.getNodeHash(shardDepth, shard).equals(emptyShardHash)) {
                clearBuckets(layout.getFirstBucket(shard), layout.getFirstBucket(shard + 1));
            }
        }
    }

    /** Publishes a version that follows a gap. Patches that were pinned before the gap are refused. */
    synchronized void restartAtVersion(VersionHeader header, TopTree topTree) {
        lateShards = ShardSet.EMPTY;
        publishVersion(header, topTree, List.of());
    }

    /** Commits and publishes a version. If the store fails, the version is still published, and served by forwarding. */
    synchronized void applyVersion(
            VersionHeader header, TopTree topTree, DeltaBatch deltas, List<Mutation> directoryMutations) {
        storeDeltas(deltas, directoryMutations);
        publishVersion(header, topTree, history.subList(history.size() < MAX_TRACKED_VERSIONS ? 0 : 1, history.size()));
        history.getLast().recordMutations(deltas.mutations());
        history.getLast().recordMutations(directoryMutations);
    }

    /** Commits deltas as a part of the newest version. */
    synchronized void applyLateDeltas(DeltaBatch deltas) {
        storeDeltas(deltas, List.of());
        history.getLast().recordMutations(deltas.mutations());
        replica.replaceLatestSnapshot(store.openSnapshot());
    }

    /** Makes the next {@link #recoverFromCorruption} check the store. Does not block. */
    void reportStoreFailure() {
        corruptionSuspected.set(true);
    }

    /** After a reported failure, empties the buckets in which the store has detected corruption. One thread calls it. */
    void recoverFromCorruption() {
        if (!corruptionSuspected.getAndSet(false)) {
            return;
        }
        synchronized (this) {
            recovering = true;
        }
        try {
            store.discardCorruptData();
        } finally {
            synchronized (this) {
                recovering = false;
                replica.replaceLatestSnapshot(store.openSnapshot());
            }
        }
    }

    @Override
    public RepairTarget pinVersion() {
        List<AppliedVersion> applied = history;
        List<AppliedVersion> candidates =
                applied.subList(Math.max(0, applied.size() - 1 - MAX_PIN_LAG_VERSIONS), applied.size());
        AppliedVersion pinned = candidates.reversed().stream()
                .filter(candidate -> System.nanoTime() - candidate.appliedNanos() >= MIN_PIN_AGE.toNanos())
                .findFirst()
                .orElse(candidates.getFirst());
        return new RepairTarget() {
            @Override
            public Hash getBucketHash(TreeId tree, int bucketIndex) {
                return pinned.target().getBucketHash(tree, bucketIndex);
            }

            @Override
            public StoreSnapshot openSnapshot() {
                return store.openSnapshot();
            }

            @Override
            public boolean applyPatch(TreeId tree, List<Mutation> mutations) {
                return applyPinnedPatch(pinned.target(), tree, mutations);
            }
        };
    }

    @Override
    public void close() {
        store.close();
    }

    private synchronized void clearBuckets(int fromBucket, int toBucket) {
        commitTransaction(transaction -> transaction.clearBuckets(TreeId.DATA, fromBucket, toBucket));
        replica.replaceLatestSnapshot(store.openSnapshot());
    }

    private synchronized boolean applyPinnedPatch(FixedVersionTarget pinned, TreeId tree, List<Mutation> mutations) {
        int pinIndex =
                Iterables.indexOf(history, applied -> applied.target().header().equals(pinned.header()));
        if (pinIndex < 0) {
            return false;
        }
        List<AppliedVersion> later = history.subList(pinIndex + 1, history.size());
        pinned.applyPatch(
                tree,
                mutations.stream()
                        .filter(mutation -> later.stream().noneMatch(applied -> applied.overrides(mutation)))
                        .toList());
        replica.replaceLatestSnapshot(store.openSnapshot());
        return true;
    }

    @GuardedBy("this")
    private void storeDeltas(DeltaBatch deltas, List<Mutation> directoryMutations) {
        lateShards = deltas.lateShards();
        try {
            if (!recovering && !(deltas.mutations().isEmpty() && directoryMutations.isEmpty())) {
                commitTransaction(transaction -> {
                    deltas.mutations().forEach(mutation -> transaction.apply(TreeId.DATA, mutation));
                    directoryMutations.forEach(mutation -> transaction.apply(TreeId.DIRECTORY, mutation));
                });
            }
        } catch (StoreException e) {
            // The recovery logs corruption.
            if (!(e instanceof StoreCorruptionException)) {
                diskMonitor.reportFailure(e);
            }
            reportStoreFailure();
        }
    }

    private void publishVersion(VersionHeader header, TopTree topTree, List<AppliedVersion> earlier) {
        AppliedVersion applied = new AppliedVersion(
                new FixedVersionTarget(store, header, shareStoredTree(topTree)),
                System.nanoTime(),
                new HashSet<>(),
                new HashSet<>());

        history = Stream.concat(earlier.stream(), Stream.of(applied)).toList();
        replica.publish(header, applied.target().topTree(), store.openSnapshot());
    }

    /** A complete store's own tree equals the network's, so a full mirror keeps only one in memory. */
    private TopTree shareStoredTree(TopTree topTree) {
        TopTree stored = getStoredTree(TreeId.DATA);
        return stored.getRootHash().equals(topTree.getRootHash()) ? stored : topTree;
    }

    private void commitTransaction(Consumer<WriteTransaction> changes) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            changes.accept(transaction);
            // A write that is lost in a crash is one more differing bucket.
            transaction.commit(Durability.BUFFERED);
        }
    }

    private static @Nullable RecordKey findKey(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put put -> put.key();
            case Mutation.Delete delete -> delete.key();
            case Mutation.DeletePartition _ -> null;
        };
    }

    private static MerkleStore openStore(Path directory, StoreOptions options) {
        try {
            return MerkleStore.open(directory, options);
        } catch (StoreCorruptionException e) {
            LOG.warn("Replacing the corrupt store in {} with an empty one: {}", directory, e.getMessage());
            MerkleStore.destroy(directory);
            return MerkleStore.open(directory, options);
        }
    }
}
