package com.finchpost.mirror.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the feed log to the sink on a thread of its own, so that a slow disk never delays relaying. The log is its only
 * queue: if it falls behind by more than the log retains, it resynchronises.
 */
final class VersionApplier implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(VersionApplier.class);

    /** How long a version waits for its deltas. A later delta is applied with a later version. */
    private static final long DELTA_TIMEOUT_MILLIS = 1_000;

    /** Replaces that timeout once the version's root is released, since waiting then delays clients. */
    private static final long RELEASED_DELTA_TIMEOUT_MILLIS = 50;

    private static final long RETRY_DELAY_MILLIS = 500;

    private final FeedLog log;
    private final VersionSink sink;
    private final Supplier<@Nullable SignedRoot> releasedRoot;
    private final Consumer<VersionHeader> appliedListener;
    private final Semaphore changes = new Semaphore(0);
    private final Map<Integer, Long> nextDeltaVersions = new HashMap<>();
    private @Nullable VersionManifest applied;
    private long checkpointVersion;
    private volatile long baseVersion;
    private volatile @Nullable String lastFailure;
    private volatile boolean stopped;

    VersionApplier(
            FeedLog log,
            VersionSink sink,
            Supplier<@Nullable SignedRoot> releasedRoot,
            Consumer<VersionHeader> appliedListener) {
        this.appliedListener = appliedListener;
        this.log = log;
        this.sink = sink;
        this.releasedRoot = releasedRoot;
    }

    /** Reports a change to the log or the released root. Thread-safe. */
    void signalChange() {
        if (changes.availablePermits() == 0) {
            changes.release();
        }
    }

    /** Returns the version that is applied or being resynchronised to. Thread-safe. */
    long getBaseVersion() {
        return baseVersion;
    }

    /** Returns why the last step failed, if it did. Thread-safe. */
    @Nullable
    String getLastFailure() {
        return lastFailure;
    }

    /** Ends {@link #run} even if the sink consumes the interrupt. Thread-safe. */
    void stop() {
        stopped = true;
        changes.release();
    }

    @Override
    public void run() {
        try {
            while (!stopped) {
                try {
                    if (advanceVersion()) {
                        lastFailure = null;
                    } else {
                        changes.acquire();
                    }
                } catch (IOException | VerificationException | RuntimeException e) {
                    if (lastFailure == null && !stopped) {
                        LOG.warn("Cannot advance from version {}; resynchronising: {}", baseVersion, e.toString());
                        LOG.debug("Stack trace", e);
                    }
                    lastFailure = e.toString();
                    applied = null;
                    Thread.sleep(RETRY_DELAY_MILLIS);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns false if the log has nothing new. */
    private boolean advanceVersion() throws IOException, VerificationException, InterruptedException {
        VersionRange range = log.getRange(Topics.GLOBAL);
        if (range == null) {
            return false;
        }
        if (applied == null || range.first() > applied.getVersion() + 1 || range.last() < applied.getVersion()) {
            return resynchronize(range);
        }
        Payload payload = log.getPayload(Topics.GLOBAL, applied.getVersion() + 1);
        if (payload == null) {
            return false;
        }
        VersionManifest manifest = payload.decodeManifest();
        if (!manifest.previousHash().equals(applied.computeHash())) {
            return resynchronize(range);
        }
        awaitDeltas(manifest.getVersion());
        sink.applyVersion(
                manifest,
                VersionSummary.decode(payload.verifyContent(manifest.summary())),
                collectMutations(manifest.getVersion()));
        applied = manifest;
        baseVersion = manifest.getVersion();
        appliedListener.accept(manifest.header());
        // On one core, a long catch-up would otherwise keep the sync thread from running.
        Thread.sleep(0);
        return true;
    }

    private boolean resynchronize(VersionRange range) throws IOException, VerificationException, InterruptedException {
        applied = null;
        SignedRoot root = releasedRoot.get();
        Payload payload = log.getPayload(
                Topics.GLOBAL, root != null && range.contains(root.getVersion()) ? root.getVersion() : range.last());
        if (payload == null) {
            return false;
        }
        VersionManifest manifest = payload.decodeManifest();
        checkpointVersion = manifest.getVersion();
        baseVersion = checkpointVersion;
        nextDeltaVersions.clear();
        sink.resynchronize(manifest);
        applied = manifest;
        return true;
    }

    private void awaitDeltas(long version) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (isDeltaImminent(version)) {
            SignedRoot root = releasedRoot.get();
            long timeoutMillis =
                    root != null && root.getVersion() >= version ? RELEASED_DELTA_TIMEOUT_MILLIS : DELTA_TIMEOUT_MILLIS;
            long remainingNanos = startNanos + MILLISECONDS.toNanos(timeoutMillis) - System.nanoTime();
            if (remainingNanos <= 0 || !changes.tryAcquire(remainingNanos, NANOSECONDS)) {
                return;
            }
        }
    }

    /** A shard that already missed an earlier version is not waited for. */
    private boolean isDeltaImminent(long version) {
        return log.getRanges().values().stream().anyMatch(range -> range.last() == version - 1);
    }

    private List<Mutation> collectMutations(long lastVersion) throws VerificationException {
        List<Mutation> mutations = new ArrayList<>();
        for (int shard : sink.getOwnedShards()) {
            int topic = Topics.ofShard(shard);
            VersionRange range = log.getRange(topic);
            if (range == null) {
                continue;
            }
            long firstVersion = Math.max(range.first(), nextDeltaVersions.getOrDefault(topic, checkpointVersion + 1));
            for (long version = firstVersion; version <= Math.min(range.last(), lastVersion); version++) {
                Payload payload = log.getPayload(topic, version);
                if (payload != null) {
                    mutations.addAll(payload.decodeVerifiedDelta().mutations());
                }
                nextDeltaVersions.put(topic, version + 1);
            }
        }
        return mutations;
    }
}
