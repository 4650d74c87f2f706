package com.finchpost.mirror.repair;

import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.repair.BucketJob;
import com.finchpost.replica.repair.FixedVersionTarget;
import com.finchpost.replica.repair.RepairJob;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import com.finchpost.replica.repair.TopTreeJob;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the top tree and directory of a version that does not follow the last one. Used by one thread.
 *
 * <p>Only a complete top tree can be passed on, and a mirror without a directory has no rank. So while no known mirror
 * has the tree, each draws a rank among the mirrors that it sees waiting. Most find a finished mirror before their turn.
 */
public final class Resynchronizer {
    /** Well within the time for which sources keep a version. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** Three transfers of a bucket's hash at 40 Mbit/s. Among 20 waiting seeds, one mirror in 60 then asks per transfer. */
    private static final Duration RANK_DELAY_PER_BUCKET = Duration.ofNanos(24_000);

    private final HolderTable holders;
    private final RepairRunner runner;
    private final RepairSources sources;
    private final Runnable storeFailureListener;
    private final double rankFraction = ThreadLocalRandom.current().nextDouble();

    public record FetchedVersion(TopTree topTree, Map<RecordKey, Bytes> directory) {}

    public Resynchronizer(HolderTable holders, RepairRunner runner, Runnable storeFailureListener) {
        this.storeFailureListener = storeFailureListener;
        this.holders = holders;
        this.runner = runner;
        sources = new RepairSources(holders);
    }

    /**
     * Returns the top tree and directory of {@code header}. Fetches only what differs from {@code baseTree}.
     *
     * @param progressListener receives the partly updated tree, which is the cheapest base for another attempt
     */
    public FetchedVersion fetchVersion(
            VersionHeader header, MerkleStore store, Supplier<TopTree> baseTree, Consumer<TopTree> progressListener)
            throws IOException, InterruptedException {
        TopTreeJob topTreeJob = new TopTreeJob(header, baseTree.get(), progressListener);
        completeJob(topTreeJob, header);
        Map<RecordKey, Bytes> directory =
                fetchDirectory(new FixedVersionTarget(store, header, topTreeJob.getTopTree()));
        sources.getFallback().resetWait();
        return new FetchedVersion(topTreeJob.getTopTree(), directory);
    }

    /** Updates and reads the stored directory. If the store fails, fetches it into memory; repair stores it later. */
    private Map<RecordKey, Bytes> fetchDirectory(FixedVersionTarget target) throws IOException, InterruptedException {
        VersionHeader header = target.header();
        try {
            completeJob(target.createDirectoryJob(), header);
            try (StoreSnapshot snapshot = target.openSnapshot()) {
                // A store that was reopened during the job may have other records.
                if (snapshot.getBucketHash(TreeId.DIRECTORY, 0).equals(header.directoryRoot())) {
                    return snapshot.readRecords(TreeId.DIRECTORY, 0);
                }
            }
        } catch (StoreException _) {
            storeFailureListener.run();
        }
        var directory = new InMemoryDirectory(header.directoryRoot(), new ConcurrentHashMap<>());
        completeJob(new BucketJob(TreeId.DIRECTORY, new int[] {0}, () -> directory, new ConcurrentHashMap<>()), header);
        return directory.records();
    }

    private void completeJob(RepairJob job, VersionHeader header) throws IOException, InterruptedException {
        long deadlineNanos = holders.getScheduler().getNowNanos() + TIMEOUT.toNanos();
        while (!runner.runJob(job, () -> acquireSource(header.bucketBits()), TIMEOUT)) {
            if (holders.getScheduler().getNowNanos() - deadlineNanos > 0) {
                throw new IOException("no source supplied the top tree and directory of version " + header.version()
                        + " within " + TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private @Nullable RepairSource acquireSource(int bucketBits) {
        HolderTable.Selection ready = sources.selectReadyHolders(HolderTable.ANY_SHARD);
        boolean originIsDue = (ready.usable().isEmpty() && ready.unprobed().isEmpty())
                ? sources.getFallback()
                        .checkDue(
                                Duration.ZERO,
                                RANK_DELAY_PER_BUCKET.multipliedBy(1L << bucketBits),
                                rankFraction * holders.countMirrorsWithoutVersion())
                : sources.getFallback().checkDue(0);
        RepairSource source = originIsDue ? sources.acquireFallbackOrigin() : null;
        return source != null ? source : sources.acquireReadyHolder(HolderTable.ANY_SHARD, ready);
    }
}
