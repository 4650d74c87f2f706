package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNull;

import com.finchpost.mirror.repair.RepairedStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.replica.repair.FixedVersionTarget;
import com.finchpost.replica.repair.RepairTarget;
import com.finchpost.store.Durability;
import com.finchpost.store.IncompatibleStoreException;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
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

    // A transaction holds its values and decoded pages, so larger deltas take several commits.
    private static final long MAX_COMMIT_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int MAX_COMMIT_MUTATIONS = 8192;

    /** Estimating a transaction's size visits each of its buckets. */
    private static final int MUTATIONS_PER_SIZE_CHECK = 32;

    // Sources may not have the newest version yet, so repair pins one that is this old or this far behind.
    private static final Duration MIN_PIN_AGE = Duration.ofMillis(1500);
    private static final int MAX_PIN_LAG_VERSIONS = 2;

    private record DataChanges(List<Mutation> mutations, boolean mayStartUndoLog) {}

    private final Replica replica;
    private final Path directory;
    private final MerkleStore store;
    private final DiskMonitor diskMonitor;
    private final UndoLog undoLog;

    /** The applied versions since the last resynchronisation. */
    @GuardedBy("this")
    private final WriteHistory history = new WriteHistory();

    /** The newest version's tree, or the partly built tree of the next one. It is the only reference outside the replica. */
    @GuardedBy("this")
    private @Nullable TopTree newestTree;

    /** Whether {@link #newestTree} belongs to no version, because a resynchronisation is unfinished. */
    @GuardedBy("this")
    private boolean resynchronizing;

    private final AtomicBoolean corruptionSuspected = new AtomicBoolean();

    /** Recovery reads every file. Meanwhile versions are published without being stored, to keep the mirror fresh. */
    @GuardedBy("this")
    private boolean recovering;

    @GuardedBy("this")
    private ShardSet lateShards = ShardSet.EMPTY;

    /**
     * Opens the store, or replaces it with an empty one if it is incompatible or too damaged to open. On a disk that refuses
     * writes, the store appears empty until it can be opened.
     */
    StoreWriter(Replica replica, Path directory, StoreOptions options, DiskMonitor diskMonitor) {
        this.diskMonitor = diskMonitor;
        this.replica = replica;
        this.directory = directory;
        MerkleStore opened;
        try {
            opened = openStore(directory, options);
        } catch (StoreException e) {
            diskMonitor.reportFailure(e);
            corruptionSuspected.set(true);
            opened = MerkleStore.openDeferred(directory, options);
        }
        store = opened;
        undoLog = new UndoLog(directory.resolveSibling(UndoLog.FILE_NAME), replica, store, options.quota());
    }

    /** Returns {@link MerkleStore#getPurgedVersion}, as far as it also holds for the undo log. Does not block. */
    long getPurgedVersion() {
        return Math.min(store.getPurgedVersion(), undoLog.getMaxPurgedVersion());
    }

    /** Call it periodically. Takes no lock if there is no undo log. */
    void enforceUndoLogLimits() {
        if (undoLog.getMaxPurgedVersion() == Long.MAX_VALUE) {
            return;
        }
        synchronized (this) {
            undoLog.enforceLimits();
            if (isCompleteTree(getStoredTree(TreeId.DATA))) {
                undoLog.deleteFile();
            }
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

    synchronized @Nullable TopTree getNewestTree() {
        return newestTree;
    }

    /** Records the progress of a resynchronisation, and frees the heap that the {@code fetchedTree} needs. */
    synchronized void setFetchedTree(TopTree fetchedTree) {
        resynchronizing = true;
        newestTree = fetchedTree;
        trimWindow();
    }

    @Override
    public Difference compareShard(TreeId tree, int shard, int shardCount) {
        TopTree stored;
        TopTree expected;
        Hash directoryRoot;
        boolean awaitsDelta;
        synchronized (this) {
            stored = getStoredTree(tree);
            expected = requireNonNull(newestTree);
            directoryRoot = history.getVersions().getLast().header().directoryRoot();
            awaitsDelta = resynchronizing
                    || lateShards.withShardCount(shardCount).indexes().contains(shard);
        }
        if (tree == TreeId.DIRECTORY) {
            return new Difference(stored.getRootHash().equals(directoryRoot) ? new int[0] : new int[] {0}, false);
        }
        TreeLayout layout = new TreeLayout(stored.getBucketBits(), shardCount);
        return new Difference(
                stored.findDifferingBuckets(expected, layout.getFirstBucket(shard), layout.getFirstBucket(shard + 1)),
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
        history.clear();
        history.addVersion(header);
        publishVersion(header, topTree);
    }

    /**
     * Commits and publishes a version, and returns its directory mutations. If the store fails, the version is still
     * published, and served by forwarding.
     */
    synchronized List<Mutation> applyVersion(VersionHeader header, byte[] encodedSummary, DeltaBatch deltas)
            throws VerificationException {
        List<Mutation> directoryMutations = VersionSummary.decodeInParts(encodedSummary, _ -> {});
        resynchronizing = true;
        history.addVersion(header);
        storeDeltas(deltas, directoryMutations);
        VersionSummary.decodeInParts(encodedSummary, this::applyBucketHashes);
        if (!requireNonNull(newestTree).getRootHash().equals(header.dataRoot())) {
            throw VerificationException.badProof(
                    "the summary of version " + header.version() + " does not yield its data root");
        }
        publishVersion(header, newestTree);
        return directoryMutations;
    }

    /** Commits deltas as a part of the newest version. */
    synchronized void applyLateDeltas(DeltaBatch deltas) {
        storeDeltas(deltas, List.of());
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
        } catch (IncompatibleStoreException e) {
            deleteStore(directory, e);
            reportStoreFailure();
        } finally {
            synchronized (this) {
                recovering = false;
                replica.replaceLatestSnapshot(store.openSnapshot());
            }
        }
    }

    @Override
    public synchronized @Nullable RepairTarget pinVersion() {
        PublishedVersion selected = null;
        for (WriteHistory.AppliedVersion candidate :
                Iterables.limit(history.getVersions().reversed(), 1 + MAX_PIN_LAG_VERSIONS)) {
            PublishedVersion version = replica.findVersion(candidate.header().version());
            if (version != null && version.header().equals(candidate.header())) {
                selected = version;
                if (System.nanoTime() - candidate.appliedNanos() >= MIN_PIN_AGE.toNanos()) {
                    break;
                }
            }
        }
        if (selected == null) {
            return null;
        }
        var pinned = new FixedVersionTarget(store, selected.header(), selected.topTree());
        return new RepairTarget() {
            @Override
            public Hash getBucketHash(TreeId tree, int bucketIndex) {
                return pinned.getBucketHash(tree, bucketIndex);
            }

            @Override
            public StoreSnapshot openSnapshot() {
                return store.openSnapshot();
            }

            @Override
            public boolean applyPatch(TreeId tree, List<Mutation> mutations) {
                return applyPinnedPatch(pinned, tree, mutations);
            }
        };
    }

    @Override
    public void close() {
        store.close();
    }

    private synchronized void clearBuckets(int fromBucket, int toBucket) {
        undoLog.deleteFile();
        commitTransaction(transaction -> transaction.clearBuckets(TreeId.DATA, fromBucket, toBucket));
        replica.replaceLatestSnapshot(store.openSnapshot());
    }

    private synchronized boolean applyPinnedPatch(FixedVersionTarget pinned, TreeId tree, List<Mutation> mutations) {
        List<Mutation> current = history.filterPatch(pinned.header(), mutations);
        if (current == null) {
            return false;
        }
        if (tree == TreeId.DATA) {
            commitDataChanges(transaction -> {
                current.forEach(mutation -> transaction.apply(tree, mutation));
                return new DataChanges(current, /* mayStartUndoLog= */ true);
            });
        } else {
            pinned.applyPatch(tree, current);
        }
        replica.replaceLatestSnapshot(store.openSnapshot());
        return true;
    }

    @GuardedBy("this")
    private void storeDeltas(DeltaBatch deltas, List<Mutation> directoryMutations) {
        lateShards = deltas.lateShards();
        Iterator<Mutation> mutations = deltas.mutations().iterator();
        history.recordMutations(directoryMutations);
        try {
            if (!recovering && (mutations.hasNext() || !directoryMutations.isEmpty())) {
                commitDeltas(mutations, directoryMutations);
                while (mutations.hasNext()) {
                    trimWindow();
                    commitDeltas(mutations, List.of());
                }
            }
        } catch (StoreException e) {
            // The recovery logs corruption.
            if (!(e instanceof StoreCorruptionException)) {
                diskMonitor.reportFailure(e);
            }
            reportStoreFailure();
        }
        Iterators.partition(mutations, MAX_COMMIT_MUTATIONS).forEachRemaining(history::recordMutations);
    }

    /** Commits as many of {@code mutations} as one transaction may hold. */
    @GuardedBy("this")
    private void commitDeltas(Iterator<Mutation> mutations, List<Mutation> directoryMutations) {
        List<Mutation> taken = new ArrayList<>();
        boolean hasLateShards = !lateShards.indexes().isEmpty();
        try {
            commitDataChanges(transaction -> {
                directoryMutations.forEach(mutation -> transaction.apply(TreeId.DIRECTORY, mutation));
                while (mutations.hasNext()
                        && taken.size() < MAX_COMMIT_MUTATIONS
                        && (taken.size() % MUTATIONS_PER_SIZE_CHECK != 0
                                || transaction.estimateHeapBytes() < MAX_COMMIT_HEAP_BYTES)) {
                    taken.add(mutations.next());
                    transaction.apply(TreeId.DATA, taken.getLast());
                }
                // The parts of a large version that has all its deltas need no undo log.
                return new DataChanges(taken, !mutations.hasNext() || hasLateShards);
            });
        } finally {
            history.recordMutations(taken);
        }
    }

    private synchronized void applyBucketHashes(Map<Integer, Hash> bucketHashes) {
        newestTree = requireNonNull(newestTree).withBucketHashes(bucketHashes);
        if (bucketHashes.size() == VersionSummary.MAX_PART_BUCKETS) {
            newestTree = newestTree.shareNodes(getStoredTree(TreeId.DATA));
            trimWindow();
        }
    }

    @GuardedBy("this")
    private void trimWindow() {
        replica.trimWindow(requireNonNull(newestTree), getStoredTree(TreeId.DATA));
    }

    /** Where the store equals {@code topTree}, the two keep one copy of the nodes. */
    @GuardedBy("this")
    private void publishVersion(VersionHeader header, TopTree topTree) {
        resynchronizing = false;
        newestTree = topTree.shareNodes(getStoredTree(TreeId.DATA));
        if (recovering || store.isPurgePending()) {
            // An open snapshot keeps deleted records on disk.
            replica.releaseRestorePoint();
        }
        replica.publish(header, newestTree, store.openSnapshot());
    }

    /** Commits {@code changes}, and keeps the undo log for as long as the store holds no complete version. */
    @GuardedBy("this")
    private void commitDataChanges(Function<WriteTransaction, DataChanges> changes) {
        commitTransaction(transaction -> {
            DataChanges applied = changes.apply(transaction);
            if (!isCompleteTree(transaction.computeTopTree(TreeId.DATA))) {
                undoLog.recordMutations(applied.mutations(), applied.mayStartUndoLog());
            }
        });
        if (isCompleteTree(getStoredTree(TreeId.DATA))) {
            undoLog.deleteFile();
        }
    }

    /** Returns whether {@code tree} is that of a retained version, or of the one that is being applied. */
    private synchronized boolean isCompleteTree(TopTree tree) {
        return Stream.concat(
                        history.getVersions().reversed().stream().limit(1).map(WriteHistory.AppliedVersion::header),
                        replica.getVersions().stream().map(PublishedVersion::header))
                .anyMatch(header -> header.dataRoot().equals(tree.getRootHash()));
    }

    private void commitTransaction(Consumer<WriteTransaction> changes) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            changes.accept(transaction);
            // A write that is lost in a crash is one more differing bucket.
            transaction.commit(Durability.BUFFERED);
        }
    }

    private static MerkleStore openStore(Path directory, StoreOptions options) {
        try {
            return MerkleStore.open(directory, options);
        } catch (StoreCorruptionException | IncompatibleStoreException e) {
            deleteStore(directory, e);
            return MerkleStore.open(directory, options);
        }
    }

    private static void deleteStore(Path directory, StoreException cause) {
        LOG.warn("Replacing the store in {} with an empty one: {}", directory, cause.getMessage());
        MerkleStore.destroy(directory);
    }
}
