package com.finchpost.mirror.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.mirror.peer.Scheduler;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

    /** How long a version waits for its deltas. A later delta is stored when it arrives. */
    private static final long DELTA_TIMEOUT_MILLIS = 1_000;

    /** Replaces that timeout once the version's root is released, since waiting then delays clients. */
    private static final long RELEASED_DELTA_TIMEOUT_MILLIS = 50;

    private static final long RETRY_DELAY_MILLIS = 500;

    /** After trailing the released root for this long, versions are published first and their deltas are stored late. */
    private static final Duration MAX_LAG_DURATION = Duration.ofSeconds(20);

    /**
     * Bounds how long one commit of late deltas delays the next version, and how far a complete store is left behind.
     * {@link #computeCommitVersionCount} raises it for a complete store that could not catch up otherwise.
     */
    private static final int MAX_VERSIONS_PER_COMMIT = 8;

    private final Scheduler scheduler;
    private final FeedLog log;
    private final Supplier<ShardHistory> shardHistory;
    private final VersionSink sink;
    private final Supplier<@Nullable SignedRoot> releasedRoot;
    private final Consumer<VersionHeader> appliedListener;
    private final Semaphore changes = new Semaphore(0);

    private @Nullable VersionManifest applied;
    /** When the version after {@link #applied} was first seen, or null before that. */
    private @Nullable Long waitStartNanos;

    /** When the log last had no released version that awaited its turn. */
    private long caughtUpNanos;

    /** The number of versions that the log received during the last commit of deltas, and during the one before it. */
    private long lastArrivalCount;

    private long previousArrivalCount;

    /** The last version that was reached without its manifest. The log's earlier versions are ignored. */
    private volatile @Nullable VersionHeader minHeader;

    private volatile @Nullable VersionHeader targetHeader;
    private volatile DeltaCursors cursors = DeltaCursors.EMPTY;
    private volatile @Nullable String lastFailure;
    private volatile boolean stopped;

    VersionApplier(
            Scheduler scheduler,
            FeedLog log,
            Supplier<ShardHistory> shardHistory,
            VersionSink sink,
            Supplier<@Nullable SignedRoot> releasedRoot,
            Consumer<VersionHeader> appliedListener) {
        this.appliedListener = appliedListener;
        this.scheduler = scheduler;
        this.log = log;
        this.shardHistory = shardHistory;
        this.sink = sink;
        this.releasedRoot = releasedRoot;
        caughtUpNanos = scheduler.getNowNanos();
    }

    /** Reports a change to the log or the released root. Thread-safe. */
    void signalChange() {
        if (changes.availablePermits() == 0) {
            changes.release();
        }
    }

    /** Thread-safe. */
    DeltaCursors getCursors() {
        return cursors;
    }

    /** Returns why the last step failed, if it did. Thread-safe. */
    @Nullable
    String getLastFailure() {
        return lastFailure;
    }

    /** Returns the last target header that was reached, or null. Thread-safe. */
    @Nullable
    VersionHeader getReachedTarget() {
        return minHeader;
    }

    /** Sets a verified version beyond the log, to resynchronise to without its manifest, or null for none. Thread-safe. */
    void setTargetHeader(@Nullable VersionHeader header) {
        if (!Objects.equals(header, targetHeader)) {
            targetHeader = header;
            signalChange();
        }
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
                    // The target precedes a resynchronisation from the log, but follows the log's deltas.
                    if ((applied == null && tryResynchronizeToTarget())
                            || advanceVersion()
                            || tryResynchronizeToTarget()) {
                        lastFailure = null;
                    } else {
                        changes.acquire();
                        caughtUpNanos = scheduler.getNowNanos();
                    }
                } catch (IOException | VerificationException | RuntimeException e) {
                    if (lastFailure == null && !stopped) {
                        LOG.warn("Cannot apply the next version; resynchronising: {}", e.toString());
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
        boolean defersDeltas = checkLagExpired(applied.getVersion(), range) && !isCommitDue(applied.getVersion());
        DeltaCursors lateCursors = defersDeltas ? cursors : advanceCursors(applied.getVersion(), range);
        if (!lateCursors.equals(cursors)) {
            sink.applyLateDeltas(takeDeltas(lateCursors, applied.getVersion()));
            recordArrivals(range);
            return true;
        }
        Payload payload = log.getPayload(Topics.GLOBAL, applied.getVersion() + 1);
        if (payload == null) {
            return false;
        }
        cursors = cursors.withShardCount(shardHistory.get().getShardCount(payload.version()));
        long waitNanos = !defersDeltas && isDeltaImminent(payload.version(), range)
                ? computeDeltaWaitNanos(payload.version())
                : 0;
        if (waitNanos > 0) {
            var _ = changes.tryAcquire(waitNanos, NANOSECONDS);
            return true;
        }
        VersionManifest manifest = payload.decodeManifest();
        if (!manifest.previousHash().equals(applied.computeHash())) {
            return resynchronize(range);
        }

        DeltaCursors endCursors = defersDeltas ? cursors : advanceCursors(manifest.getVersion(), range);
        boolean storesDeltas = !endCursors.equals(cursors);
        sink.applyVersion(
                manifest, payload.verifyContent(manifest.summary()), takeDeltas(endCursors, manifest.getVersion()));
        if (storesDeltas) {
            recordArrivals(range);
        }
        finishVersion(manifest);
        appliedListener.accept(manifest.header());

        return true;
    }

    /** Returns whether {@code appliedVersion} has trailed the log's released versions for {@link #MAX_LAG_DURATION}. */
    private boolean checkLagExpired(long appliedVersion, VersionRange range) {
        SignedRoot root = releasedRoot.get();
        if (root == null || appliedVersion >= Math.min(root.getVersion(), range.last())) {
            caughtUpNanos = scheduler.getNowNanos();
        }
        return scheduler.getNowNanos() - caughtUpNanos > MAX_LAG_DURATION.toNanos();
    }

    /** A superseded version soon stops being servable, so a complete store defers the deltas of one commit at most. */
    private boolean isCommitDue(long appliedVersion) {
        if (cursors.nextVersions().isEmpty()) {
            return false;
        }
        long storedVersion = Collections.min(cursors.nextVersions().values()) - 1;
        return appliedVersion - storedVersion >= computeCommitVersionCount()
                && sink.holdsCompleteVersion(storedVersion);
    }

    /** Exceeds the number of versions that arrive per commit, so that the backlog shrinks. Ignores a single slow commit. */
    private long computeCommitVersionCount() {
        long arrivalCount = Math.min(lastArrivalCount, previousArrivalCount);
        return Math.max(MAX_VERSIONS_PER_COMMIT, arrivalCount + MAX_VERSIONS_PER_COMMIT / 2);
    }

    private void recordArrivals(VersionRange rangeBeforeCommit) {
        VersionRange range = log.getRange(Topics.GLOBAL);
        previousArrivalCount = lastArrivalCount;
        lastArrivalCount = range == null ? 0 : range.last() - rangeBeforeCommit.last();
    }

    /** Returns false if there is no {@link #targetHeader}, or if it has been reached. */
    private boolean tryResynchronizeToTarget() throws IOException, InterruptedException {
        VersionHeader target = targetHeader;
        VersionHeader current = applied == null ? minHeader : applied.header();
        if (target == null || (current != null && FeedServer.VERSION_ORDER.compare(target, current) <= 0)) {
            return false;
        }
        applied = null;
        sink.resynchronizeToHeader(target);
        minHeader = target;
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
        if (minHeader != null && FeedServer.VERSION_ORDER.compare(manifest.header(), minHeader) < 0) {
            return false;
        }
        cursors = new DeltaCursors(
                cursors.shardCount(), Maps.transformValues(cursors.nextVersions(), _ -> manifest.getVersion() + 1));
        sink.resynchronize(manifest);
        finishVersion(manifest);
        return true;
    }

    /** A version's directory can change the owned shards. A new shard follows the deltas from the next version on. */
    private void finishVersion(VersionManifest manifest) {
        applied = manifest;
        waitStartNanos = null;
        int shardCount = manifest.shardDeltas().size();
        Map<Integer, Long> previous = cursors.withShardCount(shardCount).nextVersions();
        cursors = new DeltaCursors(
                shardCount,
                Maps.toMap(sink.getOwnedShards(), shard -> previous.getOrDefault(shard, manifest.getVersion() + 1)));
    }

    private long computeDeltaWaitNanos(long version) {
        if (waitStartNanos == null) {
            waitStartNanos = scheduler.getNowNanos();
        }
        SignedRoot root = releasedRoot.get();
        long timeoutMillis =
                root != null && root.getVersion() >= version ? RELEASED_DELTA_TIMEOUT_MILLIS : DELTA_TIMEOUT_MILLIS;
        return waitStartNanos + MILLISECONDS.toNanos(timeoutMillis) - scheduler.getNowNanos();
    }

    /** A shard that already missed an earlier version is not waited for. */
    private boolean isDeltaImminent(long version, VersionRange manifests) {
        return cursors.nextVersions().entrySet().stream()
                .anyMatch(next -> findMissingVersion(next.getKey(), next.getValue(), manifests) == version);
    }

    /** Returns the first version from {@code nextVersion} on whose delta for {@code shard} is neither logged nor skipped. */
    private long findMissingVersion(int shard, long nextVersion, VersionRange manifests) {
        long version = Math.max(nextVersion, manifests.first());
        for (ShardHistory.Period period : shardHistory.get().listPeriodsFrom(version)) {
            VersionRange range = log.getRange(getTopic(shard, period.shardCount()));
            version = Math.clamp(range == null ? 0 : range.last() + 1, version, period.endVersion());
            if (version < period.endVersion()) {
                break;
            }
        }
        return version;
    }

    /** Returns the topic that carries the cursors' {@code shard} in a version of {@code shardCount} shards. */
    private int getTopic(int shard, int shardCount) {
        return Topics.ofShard(shard * shardCount / cursors.shardCount());
    }

    /**
     * Returns {@link #cursors} as they will be after the next commit. A store that holds a whole version advances
     * all shards together, so that it can answer every query however late a delta is. It skips no version from the
     * released one on, because a later one may never get a root.
     */
    private DeltaCursors advanceCursors(long lastVersion, VersionRange manifests) {
        Map<Integer, Long> current = cursors.nextVersions();
        boolean isComplete = !current.isEmpty() && sink.holdsCompleteVersion(Collections.min(current.values()) - 1);
        long maxVersionCount = isComplete ? computeCommitVersionCount() : MAX_VERSIONS_PER_COMMIT;
        Map<Integer, Long> available = new HashMap<>();
        current.forEach((shard, nextVersion) -> {
            long endVersion = Math.min(lastVersion + 1, Math.max(nextVersion, manifests.first()) + maxVersionCount);
            available.put(shard, Math.min(findMissingVersion(shard, nextVersion, manifests), endVersion));
        });
        if (available.equals(current) || !isComplete) {
            return new DeltaCursors(cursors.shardCount(), available);
        }
        SignedRoot root = releasedRoot.get();
        long maxStoredVersion = Math.max(Collections.min(current.values()), root == null ? 0 : root.getVersion());
        long commonVersion = Math.min(Collections.min(available.values()), maxStoredVersion + 1);
        return new DeltaCursors(
                cursors.shardCount(),
                Maps.transformValues(current, nextVersion -> Math.max(nextVersion, commonVersion)));
    }

    /** Returns the deltas before {@code end}, except those that the log skipped, and marks them as stored. */
    private DeltaBatch takeDeltas(DeltaCursors end, long appliedVersion) {
        // A set, because the parts of a split shard share its earlier deltas.
        Set<Payload> payloads = new TreeSet<>(Payload.BATCH_ORDER);
        ShardHistory history = shardHistory.get();
        cursors.nextVersions().forEach((shard, nextVersion) -> {
            for (long version = nextVersion; version < end.nextVersions().getOrDefault(shard, 0L); version++) {
                Payload payload = log.getPayload(getTopic(shard, history.getShardCount(version)), version);
                if (payload != null) {
                    payloads.add(payload);
                }
            }
        });
        Iterable<Mutation> mutations =
                () -> Iterators.concat(Iterators.transform(payloads.iterator(), Payload::iterateVerifiedDelta));
        cursors = end;
        return new DeltaBatch(mutations, end.findLateShards(appliedVersion));
    }
}
