package com.finchpost.mirror.repair;

import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.replica.repair.FixedVersionTarget;
import com.finchpost.replica.repair.RepairJob;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.TopTreeJob;
import com.finchpost.store.StoreException;
import com.finchpost.store.TopTree;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fetches the top tree and directory of a version that does not follow the last one. Used by one thread. */
final class Resynchronizer {
    /** Well within the time for which sources keep a version. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final Replica replica;
    private final HolderTable holders;
    private final RepairRunner runner;
    private final VersionFile versionFile;

    // Kept from a failed attempt for the next one.
    private @Nullable TopTree partialTopTree;
    private @Nullable TopTreeSources sources;

    Resynchronizer(Replica replica, HolderTable holders, RepairRunner runner, VersionFile versionFile) {
        this.replica = replica;
        this.holders = holders;
        this.runner = runner;
        this.versionFile = versionFile;
    }

    /** Stores the directory of {@code header}, and returns its top tree. */
    TopTree fetchVersion(VersionHeader header, StoreWriter writer) throws IOException, InterruptedException {
        TopTreeJob topTreeJob =
                new TopTreeJob(header, Objects.requireNonNullElseGet(partialTopTree, () -> loadBaseTree(writer)));
        try {
            completeJob(topTreeJob, header);
            completeJob(
                    new FixedVersionTarget(writer.getStore(), header, topTreeJob.getTopTree()).createDirectoryJob(),
                    header);
        } catch (StoreException e) {
            writer.reportStoreFailure();
            throw new IOException("cannot store the directory: " + e.getMessage(), e);
        } finally {
            partialTopTree = topTreeJob.getTopTree();
        }
        partialTopTree = null;
        sources = null;
        return topTreeJob.getTopTree();
    }

    private TopTree loadBaseTree(StoreWriter writer) {
        PublishedVersion latest = replica.getLatest();
        if (latest != null) {
            return latest.topTree();
        }
        TopTree stored = writer.getStoredTree(TreeId.DATA);
        VersionFile.SavedVersion saved = versionFile.readVersion();
        return saved != null && saved.topTree().getBucketBits() == stored.getBucketBits() ? saved.topTree() : stored;
    }

    private void completeJob(RepairJob job, VersionHeader header) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        if (sources == null) {
            sources = new TopTreeSources(holders, header.bucketBits());
        }
        while (!runner.runJob(job, sources, TIMEOUT)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("no source supplied the top tree and directory of version " + header.version()
                        + " within " + TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }
}
