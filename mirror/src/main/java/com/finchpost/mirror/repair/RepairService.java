package com.finchpost.mirror.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.Replica;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.server.Metrics;
import com.finchpost.store.DiskQuota;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.TopTree;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns a mirror's store. It applies the versions that sync delivers, and in the background repairs every owned bucket
 * whose stored hash differs from the top tree's, whatever the cause. Thread-safe, but {@link #resynchronize} and
 * {@link #applyVersion} must not run concurrently.
 */
public final class RepairService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RepairService.class);
    private static final Duration SCRUB_PERIOD = Duration.ofDays(1);
    private static final Duration SCRUB_TIME_SLICE = Duration.ofMillis(50);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** Limits the records that are fetched in vain while the disk is full. */
    private static final Duration FAILURE_INTERVAL = Duration.ofSeconds(10);

    private final Replica replica;
    private final Path storeDirectory;
    private final @Nullable DiskQuota quota;
    private final HolderTable holders;
    private final RepairRunner runner;

    private final Resynchronizer resynchronizer;
    private final Duration scrubPeriod;

    private final StallClock stallClock = new StallClock();
    private final Semaphore wakeups = new Semaphore(0);
    private final Thread thread;
    private final Thread saverThread;

    /** Opened by the first resynchronisation, whose header gives the number of buckets. */
    private volatile @Nullable StoreWriter writer;

    /** Null until shards are assigned; until then no stored data is dropped. */
    private volatile @Nullable Ownership ownership;

    /** Replaced after each resynchronisation, since cursors and readiness assume an unbroken delta stream. */
    private volatile @Nullable ShardRepairer directoryRepairer;

    private volatile List<ShardRepairer> shardRepairers = List.of();

    @GuardedBy("this")
    private boolean closed;

    private record Ownership(int shardCount, Set<Integer> shards) {
        boolean hasAllShards() {
            return shards.size() == shardCount;
        }
    }

    public RepairService(
            Replica replica,
            Path storeDirectory,
            @Nullable DiskQuota quota,
            HolderTable holders,
            HttpTransport transport,
            Metrics metrics) {
        this(replica, storeDirectory, quota, holders, transport, metrics, SCRUB_PERIOD);
    }

    RepairService(
            Replica replica,
            Path storeDirectory,
            @Nullable DiskQuota quota,
            HolderTable holders,
            HttpTransport transport,
            Metrics metrics,
            Duration scrubPeriod) {
        this.replica = replica;
        this.storeDirectory = storeDirectory;
        this.quota = quota;
        this.holders = holders;
        this.scrubPeriod = scrubPeriod;
        runner = new RepairRunner(transport, metrics);
        VersionFile versionFile = new VersionFile(storeDirectory.resolveSibling(VersionFile.FILE_NAME));
        resynchronizer = new Resynchronizer(replica, holders, runner, versionFile);

        thread = Thread.ofVirtual().name("repair").unstarted(this::runRepairLoop);

        metrics.registerGauge(
                "finchpost_repair_remaining_buckets",
                "Owned buckets that await repair.",
                () -> getProgress().remainingBucketCount());
        saverThread = Thread.ofPlatform()
                .daemon()
                .name("version-saver")
                .start(new VersionSaver(versionFile, replica, this::tryPublishSavedVersion));
    }

    /**
     * Fetches the top tree and directory of {@code header}, which the caller has authenticated, and publishes that
     * version. The caller continues with the next version's deltas, while buckets are repaired in the background.
     *
     * @throws IOException if no source supplied the version in time; a call with a newer header keeps the progress
     */
    public TopTree resynchronize(VersionHeader header) throws IOException, InterruptedException {
        StoreWriter opened = openWriter(header.bucketBits());
        TopTree topTree = resynchronizer.fetchVersion(header, opened);
        synchronized (this) {
            opened.restartAtVersion(header, topTree);
            directoryRepairer = new ShardRepairer(TreeId.DIRECTORY, 0, 1, createContext());
            updateRepairers(List.of());
        }
        return topTree;
    }

    /**
     * Stores and publishes the version after the last one. The published top tree may be another instance with the same
     * contents.
     */
    public void applyVersion(
            VersionHeader header, TopTree topTree, DeltaBatch deltas, List<Mutation> directoryMutations) {
        requireNonNull(writer, "resynchronize must precede applyVersion")
                .applyVersion(header, topTree, deltas, directoryMutations);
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
        Ownership previous = ownership;
        var updated = new Ownership(shardCount, shards.stream().boxed().collect(Collectors.toUnmodifiableSet()));
        ownership = updated;
        replica.setHoldsAllShards(updated.hasAllShards());
        updateRepairers(previous != null && previous.shardCount() == shardCount ? shardRepairers : List.of());
    }

    /** Does not block. */
    public RepairProgress getProgress() {
        Ownership owned = Objects.requireNonNullElse(ownership, new Ownership(1, Set.of()));
        List<ShardRepairer> repairers = shardRepairers;
        return new RepairProgress(
                owned.shardCount(),
                owned.shards(),
                repairers.stream()
                        .filter(ShardRepairer::isReady)
                        .map(ShardRepairer::getShard)
                        .collect(Collectors.toUnmodifiableSet()),
                repairers.stream().mapToInt(ShardRepairer::getBucketCount).sum(),
                repairers.stream()
                        .mapToInt(ShardRepairer::getRemainingBucketCount)
                        .sum(),
                runner.getTransferredBytes());
    }

    /** Does not block. */
    public ReadyShards getReadyShards() {
        RepairProgress progress = getProgress();
        return ReadyShards.of(replica.getLatestVersion(), progress.shardCount(), progress.readyShards());
    }

    /** Returns the size of the store's files, or 0 before it is open. Reads the file system. */
    public long getDiskUsageBytes() {
        StoreWriter opened = writer;
        return opened == null ? 0 : opened.getStore().getDiskUsageBytes();
    }

    /** Returns the reserved part of the disk quota, or 0 before the store is open. Reads the file system. */
    public long getReservedBytes() {
        StoreWriter opened = writer;
        return opened == null ? 0 : opened.getStore().getReservedBytes();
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

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        saverThread.interrupt();
        Uninterruptibles.joinUninterruptibly(saverThread);
        StoreWriter opened = writer;
        if (opened != null) {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
            opened.close();
        }
    }

    private synchronized boolean tryPublishSavedVersion(VersionHeader header, TopTree topTree) throws IOException {
        if (writer != null) {
            return false;
        }
        openWriter(header.bucketBits()).restartAtVersion(header, topTree);
        return true;
    }

    private synchronized StoreWriter openWriter(int bucketBits) throws IOException {
        if (closed) {
            throw new IOException("repair service is closed");
        }
        StoreWriter opened = writer;
        if (opened == null) {
            opened = new StoreWriter(replica, storeDirectory, StoreOptions.forMirror(bucketBits, quota));
            writer = opened;
            replica.setCorruptionListener((_, _) -> requireNonNull(writer).reportStoreFailure());
            thread.start();
            // Opening the store has started the compaction thread.
            if (Runtime.getRuntime().availableProcessors() == 1) {
                BackgroundThreads.lowerPriority(BackgroundThreads.NAMES);
            }
        }
        return opened;
    }

    private ShardRepairer.Context createContext() {
        return new ShardRepairer.Context(
                requireNonNull(writer), holders, runner, stallClock, () -> wakeups.availablePermits() > 0);
    }

    /** Gives each owned shard a repairer. All mirrors repair in the same order, so that they can feed each other. */
    @GuardedBy("this")
    private void updateRepairers(List<ShardRepairer> reusable) {
        Ownership owned = ownership;
        if (owned == null || directoryRepairer == null) {
            return;
        }
        List<Integer> added = new ArrayList<>(owned.shards());
        added.removeAll(Lists.transform(reusable, ShardRepairer::getShard));
        Collections.sort(added);
        shardRepairers = Stream.concat(
                        reusable.stream().filter(repairer -> owned.shards().contains(repairer.getShard())),
                        added.stream()
                                .map(shard ->
                                        new ShardRepairer(TreeId.DATA, shard, owned.shardCount(), createContext())))
                .toList();
        wakeups.release();
    }

    private void runRepairLoop() {
        StoreWriter opened = requireNonNull(writer);
        Scrubber scrubber = new Scrubber(opened.getStore(), scrubPeriod);
        try {
            while (true) {
                Duration delay = IDLE_INTERVAL;
                try {
                    delay = runRepairPass(opened, scrubber);
                } catch (StoreCorruptionException e) {
                    LOG.warn("Store is corrupt: {}", e.getMessage());
                    opened.reportStoreFailure();
                } catch (DiskQuota.ExceededException e) {
                    LOG.warn("Repair waits for disk space: {}", e.getMessage());
                    delay = FAILURE_INTERVAL;
                } catch (RuntimeException e) {
                    LOG.warn("Repair failed and will be retried in {} s", FAILURE_INTERVAL.toSeconds(), e);
                    opened.reportStoreFailure();
                    delay = FAILURE_INTERVAL;
                }
                var _ = wakeups.tryAcquire(delay.toNanos(), NANOSECONDS);
                wakeups.drainPermits();
            }
        } catch (InterruptedException e) {
            LOG.debug("Repair stopped");
        }
    }

    /** Returns the delay before the next pass. */
    private Duration runRepairPass(StoreWriter opened, Scrubber scrubber) throws InterruptedException {
        opened.recoverFromCorruption();
        ShardRepairer directory = directoryRepairer;
        if (directory == null) {
            return IDLE_INTERVAL;
        }

        Ownership owned = ownership;
        if (owned != null) {
            opened.retainShards(owned.shardCount(), owned.shards());
        }
        if (directory.repairBuckets()) {
            return Duration.ZERO;
        }
        // Only the first unready shard makes the others wait; otherwise their timeouts would add up.
        boolean awaitingSource = false;
        boolean earlierAreReady = true;
        for (ShardRepairer repairer : shardRepairers) {
            if (repairer.isReady() || !awaitingSource) {
                if (repairer.repairBuckets()) {
                    return Duration.ZERO;
                }
                awaitingSource |= earlierAreReady && repairer.isSourceImminent();
                earlierAreReady &= repairer.isReady();
            }
        }
        boolean complete = getProgress().isComplete();
        if (complete) {
            stallClock.finishRepair();
        }
        scrubber.scrubDueBuckets(SCRUB_TIME_SLICE);
        return complete ? IDLE_INTERVAL : RETRY_INTERVAL;
    }
}
