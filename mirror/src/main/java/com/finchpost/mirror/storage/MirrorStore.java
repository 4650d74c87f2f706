package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.repair.RepairProgress;
import com.finchpost.mirror.repair.Resynchronizer;
import com.finchpost.mirror.repair.StoreRepairer;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.Replica;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.server.Metrics;
import com.finchpost.store.DiskQuota;
import com.finchpost.store.HashBlockFile;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns a mirror's store. It applies the versions that sync delivers, and its own thread recovers from corruption, drops
 * unowned shards, repairs and scrubs. Every write runs on a platform thread, because a slow native call would pin the
 * carrier of a virtual one. Thread-safe, but {@link #resynchronize} and {@link #applyVersion} must not run concurrently.
 */
public final class MirrorStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorStore.class);
    private static final String HASH_BLOCKS_FILE_NAME = "top-tree-blocks";
    private static final Duration SCRUB_PERIOD = Duration.ofDays(1);
    private static final Duration SCRUB_TIME_SLICE = Duration.ofMillis(50);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final Replica replica;
    private final Path storeDirectory;
    private final @Nullable DiskQuota quota;
    private final HolderTable holders;
    private final Consumer<Map<RecordKey, Bytes>> storedDirectoryListener;
    private final RepairRunner runner;

    private final Resynchronizer resynchronizer;
    private final Duration scrubPeriod;

    private final DiskMonitor diskMonitor;
    private final HashBlockFile hashBlocks;
    private final VersionSaver saver;
    private final Semaphore wakeups = new Semaphore(0);
    private final Thread thread;
    private final Thread saverThread;
    private final @Nullable SavedVersions savedVersions;

    /** Saved versions that the first resynchronisation publishes too, because a restore may be able to complete no later one. */
    private volatile List<ManifestFile.SavedManifest> precedingManifests = List.of();

    /** Opened by the first resynchronisation, whose header gives the number of buckets. */
    private volatile @Nullable StoreWriter writer;

    /** Null until shards are assigned; until then no stored data is dropped. */
    private volatile @Nullable Ownership ownership;

    /** Replaced after each resynchronisation. */
    private volatile @Nullable StoreRepairer repairer;

    @GuardedBy("this")
    private boolean closed;

    private record Ownership(int shardCount, Set<Integer> shards) {
        boolean hasAllShards() {
            return shards.size() == shardCount;
        }
    }

    public MirrorStore(
            Replica replica,
            LongSupplier savedKeyEpoch,
            Path storeDirectory,
            @Nullable DiskQuota quota,
            HolderTable holders,
            Consumer<Map<RecordKey, Bytes>> storedDirectoryListener,
            HttpTransport transport,
            Metrics metrics) {
        this(
                replica,
                savedKeyEpoch,
                storeDirectory,
                quota,
                holders,
                storedDirectoryListener,
                transport,
                metrics,
                SCRUB_PERIOD);
    }

    /**
     * Creates a store that reads every record once per {@code scrubPeriod}.
     *
     * @param storedDirectoryListener receives the stored directory if a fresh saved version is published, which precedes
     *     any resynchronisation
     */
    public MirrorStore(
            Replica replica,
            LongSupplier savedKeyEpoch,
            Path storeDirectory,
            @Nullable DiskQuota quota,
            HolderTable holders,
            Consumer<Map<RecordKey, Bytes>> storedDirectoryListener,
            HttpTransport transport,
            Metrics metrics,
            Duration scrubPeriod) {
        this.replica = replica;
        this.storeDirectory = storeDirectory;
        this.quota = quota;
        this.holders = holders;
        this.storedDirectoryListener = storedDirectoryListener;
        this.scrubPeriod = scrubPeriod;
        runner = new RepairRunner(transport, metrics);
        diskMonitor =
                new DiskMonitor(requireNonNull(storeDirectory.toAbsolutePath().getParent()), Ticker.systemTicker());
        hashBlocks = new HashBlockFile(storeDirectory.resolveSibling(HASH_BLOCKS_FILE_NAME));
        var versionFile = new VersionFile(storeDirectory.resolveSibling(VersionFile.FILE_NAME), hashBlocks);
        resynchronizer =
                new Resynchronizer(holders, runner, () -> requireNonNull(writer).reportStoreFailure());

        thread = Thread.ofPlatform().daemon().name("store").unstarted(this::runMaintenanceLoop);

        metrics.registerGauge(
                "finchpost_repair_remaining_buckets",
                "Owned buckets that await repair.",
                () -> getProgress().remainingBucketCount());
        metrics.registerCounter(
                "finchpost_mirror_disk_written_bytes_total",
                "Bytes that the process has written to disks.",
                DiskMonitor::readWrittenBytes);
        saver = new VersionSaver(
                versionFile,
                new ManifestFile(storeDirectory.resolveSibling(ManifestFile.FILE_NAME)),
                replica,
                savedKeyEpoch,
                diskMonitor,
                this::tryPublishSavedVersions);
        savedVersions = saver.readSavedVersions();
        saverThread = Thread.ofPlatform().daemon().name("version-saver").start(saver);
    }

    public @Nullable SavedVersions getSavedVersions() {
        return savedVersions;
    }

    /**
     * Fetches the top tree and directory of {@code header}, which the caller has authenticated, and publishes that
     * version. The caller continues with the next version's deltas, while buckets are repaired in the background.
     *
     * @return the directory's records
     * @throws IOException if no source supplied the version in time; a call with a newer header keeps the progress
     */
    public Map<RecordKey, Bytes> resynchronize(VersionHeader header) throws IOException, InterruptedException {
        StoreWriter opened = openWriter(header.bucketBits());
        Resynchronizer.FetchedVersion fetched = resynchronizer.fetchVersion(
                header, opened.getStore(), () -> loadBaseTree(opened, header), opened::setFetchedTree);
        synchronized (this) {
            for (ManifestFile.SavedManifest saved : precedingManifests) {
                if (saved.isInWindowOf(header)) {
                    opened.restartAtVersion(saved.manifest().header(), saved.topTree());
                    replica.offerManifest(saved.manifest());
                }
            }
            precedingManifests = List.of();
            opened.restartAtVersion(header, fetched.topTree());
            startRepairer(new StoreRepairer(opened, holders, runner, () -> wakeups.availablePermits() > 0));
        }
        return fetched.directory();
    }

    /** Stores and publishes the version after the last one, and returns the directory mutations of its summary. */
    @CanIgnoreReturnValue
    public List<Mutation> applyVersion(VersionHeader header, byte[] encodedSummary, DeltaBatch deltas)
            throws VerificationException {
        return requireNonNull(writer, "resynchronize must precede applyVersion")
                .applyVersion(header, encodedSummary, deltas);
    }

    /** Stores deltas of versions that are already published. */
    public void applyLateDeltas(DeltaBatch deltas) {
        requireNonNull(writer).applyLateDeltas(deltas);
    }

    /** Returns whether every shard is owned and the stored records have {@code dataRoot}. */
    public boolean holdsCompleteTree(Hash dataRoot) {
        Ownership owned = ownership;
        return owned != null
                && owned.hasAllShards()
                && requireNonNull(writer)
                        .getStoredTree(TreeId.DATA)
                        .getRootHash()
                        .equals(dataRoot);
    }

    /** Sets the shards to keep complete. The records of all others are deleted. */
    public synchronized void setOwnedShards(int shardCount, BitSet shards) {

        var updated = new Ownership(shardCount, shards.stream().boxed().collect(Collectors.toUnmodifiableSet()));
        ownership = updated;
        replica.setHoldsAllShards(updated.hasAllShards());
        startRepairer(repairer);
    }

    /** Does not block. */
    public RepairProgress getProgress() {
        Ownership owned = Objects.requireNonNullElse(ownership, new Ownership(1, Set.of()));
        StoreRepairer current = repairer;
        return current != null
                ? current.getProgress(owned.shardCount(), owned.shards())
                : new RepairProgress(owned.shardCount(), owned.shards(), Set.of(), 0, 0, runner.getTransferredBytes());
    }

    /** Does not block. */
    public ReadyShards getReadyShards() {
        RepairProgress progress = getProgress();
        return ReadyShards.of(replica.getLatestVersion(), progress.shardCount(), progress.readyShards());
    }

    /** Returns {@link StoreWriter#getPurgedVersion}, or 0 before the store is open. Does not block. */
    public long getPurgedVersion() {
        StoreWriter opened = writer;
        return opened == null ? 0 : opened.getPurgedVersion();
    }

    /** Returns why writes to the data directory fail, or null. */
    public @Nullable String getDiskFailure() {
        return diskMonitor.getFailure();
    }

    /** Returns the reserved part of the disk quota, or 0 before the store is open. Reads the file system. */
    public long getReservedBytes() {
        StoreWriter opened = writer;
        return opened == null ? 0 : opened.getStore().getReservedBytes();
    }

    /** Calls {@link MerkleStore#tryReclaimSpace}, or returns false before the store is open. */
    boolean tryReclaimSpace() {
        StoreWriter opened = writer;
        return opened != null && opened.getStore().tryReclaimSpace();
    }

    /** Returns {@link MerkleStore#getFinishedPurgeCount}, or 0 before the store is open. */
    long getFinishedPurgeCount() {
        StoreWriter opened = writer;
        return opened == null ? 0 : opened.getStore().getFinishedPurgeCount();
    }

    /** Returns {@link DiskMonitor#pollRequiredQuotaBytes}. */
    long pollRequiredQuotaBytes() {
        return diskMonitor.pollRequiredQuotaBytes();
    }

    /** Returns the hash of each of {@code shards} in the latest version, or no hash before the first version. */
    Map<Integer, Hash> getShardHashes(int shardCount, Set<Integer> shards) {
        PublishedVersion latest = replica.getLatest();
        int depth = Integer.numberOfTrailingZeros(shardCount);
        return latest == null
                ? Map.of()
                : Maps.toMap(shards, shard -> latest.topTree().getNodeHash(depth, shard));
    }

    /** Estimates the disk bytes of one shard, or returns 0 before the store is open. */
    public long estimateShardBytes(int shardCount, int shard) {
        StoreWriter opened = writer;
        if (opened == null) {
            return 0;
        }
        TreeLayout layout = new TreeLayout(opened.getStoredTree(TreeId.DATA).getBucketBits(), shardCount);
        return opened.getStore().estimateDiskBytes(layout.getFirstBucket(shard), layout.getFirstBucket(shard + 1));
    }

    /** Saves the replica's versions a last time, so call it before the replica is closed. */
    public void stopSavingVersions() {
        saverThread.interrupt();
        Uninterruptibles.joinUninterruptibly(saverThread);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        stopSavingVersions();
        StoreWriter opened = writer;
        if (opened != null) {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
            opened.close();
        }
        try {
            hashBlocks.close();
        } catch (IOException e) {
            diskMonitor.reportFailure(e);
        }
    }

    private synchronized boolean tryPublishSavedVersions(Map<VersionHeader, TopTree> versions) throws IOException {
        if (writer != null) {
            return false;
        }
        for (Map.Entry<VersionHeader, TopTree> version : versions.entrySet()) {
            openWriter(version.getKey().bucketBits()).restartAtVersion(version.getKey(), version.getValue());
        }
        if (replica.getVersions().stream().anyMatch(replica::isFresh)) {
            loadStoredDirectory(requireNonNull(writer));
        }
        return true;
    }

    private void loadStoredDirectory(StoreWriter opened) {
        try (StoreSnapshot snapshot = opened.getStore().openSnapshot()) {
            storedDirectoryListener.accept(snapshot.readRecords(TreeId.DIRECTORY, 0));
            holders.updateRanking();
        } catch (StoreException e) {
            LOG.warn("Cannot read the stored directory: {}", e.getMessage());
            opened.reportStoreFailure();
        }
    }

    private synchronized StoreWriter openWriter(int bucketBits) throws IOException {
        if (closed) {
            throw new IOException("store is closed");
        }
        StoreWriter opened = writer;
        if (opened == null) {
            opened = new StoreWriter(
                    replica,
                    storeDirectory,
                    StoreOptions.forMirror(bucketBits, quota).withHashBlocks(hashBlocks),
                    diskMonitor);
            writer = opened;
            replica.setCorruptionListener((_, _) -> requireNonNull(writer).reportStoreFailure());
            thread.start();
            // Opening the store has started the compaction thread.
            BackgroundThreads.lowerPriorities();
        }
        return opened;
    }

    private TopTree loadBaseTree(StoreWriter opened, VersionHeader target) {
        TopTree newest = opened.getNewestTree();
        if (newest != null) {
            return newest;
        }
        TopTree stored = opened.getStoredTree(TreeId.DATA);
        TopTree saved = saver.takeBaseTree();
        if (saved == null || saved.getBucketBits() != stored.getBucketBits()) {
            return stored;
        }
        TopTree base = saved.shareNodes(stored);
        precedingManifests = saver.readVerifiedManifests(base).stream()
                .filter(applied -> applied.isInWindowOf(target))
                .toList();
        return base;
    }

    /** Gives {@code next} the owned shards, and ends the current pass. */
    @GuardedBy("this")
    private void startRepairer(@Nullable StoreRepairer next) {
        Ownership owned = ownership;
        if (next != null && owned != null) {
            next.setShards(owned.shardCount(), owned.shards());
        }
        repairer = next;
        wakeups.release();
    }

    private void runMaintenanceLoop() {
        StoreWriter opened = requireNonNull(writer);
        Scrubber scrubber = new Scrubber(opened.getStore(), scrubPeriod);
        try {
            while (true) {
                Duration delay = IDLE_INTERVAL;
                try {
                    delay = runMaintenancePass(opened, scrubber);
                } catch (StoreCorruptionException e) {
                    LOG.warn("Store is corrupt: {}", e.getMessage());
                    opened.reportStoreFailure();
                } catch (RuntimeException e) {
                    if (e instanceof StoreException) {
                        diskMonitor.reportFailure(e);
                    } else {
                        LOG.warn("Repair failed and will be retried", e);
                    }
                    opened.reportStoreFailure();
                    delay = DiskMonitor.RETRY_INTERVAL;
                }
                var _ = wakeups.tryAcquire(delay.toNanos(), NANOSECONDS);
                wakeups.drainPermits();
            }
        } catch (InterruptedException e) {
            LOG.debug("Repair stopped");
        }
    }

    /** Returns the delay before the next pass. */
    private Duration runMaintenancePass(StoreWriter opened, Scrubber scrubber) throws InterruptedException {
        StoreRepairer current = repairer;
        // Each later step writes, and so may end the pass.
        if (current != null) {
            current.updateReadiness();
        }
        opened.enforceUndoLogLimits();
        opened.recoverFromCorruption();
        if (current == null) {
            return IDLE_INTERVAL;
        }

        Ownership owned = ownership;
        if (owned != null) {
            opened.retainShards(owned.shardCount(), owned.shards());
        }
        if (current.runPass()) {
            return Duration.ZERO;
        }
        PublishedVersion latest = replica.getLatest();
        // A bucket that awaits a delta or a repair may still hold a removed record.
        if (latest != null && opened.getStoredTree(TreeId.DATA).isPartOf(latest.topTree())) {
            opened.getStore().recordVersion(latest.getVersion());
        }
        scrubber.scrubDueBuckets(SCRUB_TIME_SLICE);
        return getProgress().isComplete() ? IDLE_INTERVAL : RETRY_INTERVAL;
    }
}
