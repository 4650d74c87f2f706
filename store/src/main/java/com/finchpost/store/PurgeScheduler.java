package com.finchpost.store;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.SystemEntries;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds how long deleted bytes stay on disk by compacting the whole store, on a schedule that survives restarts and
 * on request. It also knows the version through which that has succeeded: a purge erases only what no open snapshot shows.
 */
final class PurgeScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(PurgeScheduler.class);

    /** Clearing this share of the store, such as one shard, is worth an early purge. */
    private static final double MIN_CLEARED_SHARE = 1.0 / 32;

    private static final Duration POLL_INTERVAL = Duration.ofMinutes(1);
    private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

    private final Engine engine;
    private final Runnable purge;
    private final long intervalMillis;

    /** The owner's versions, by a sequence number of the engine that includes their deletions. */
    private final NavigableMap<Long, Long> versionsBySequence = new TreeMap<>();

    private long purgedVersion;
    private long requestedVersion;
    private boolean hasFailed;
    private long lastStartMillis;
    private long clearedBytes;
    private boolean running;
    private long finishedPurgeCount;
    private long overwrittenBytes;
    private long lastOverwriteSequence;

    /** A purge for space starts once no open snapshot precedes this sequence number. Null if none is requested. */
    private @Nullable Long reclaimSequence;

    PurgeScheduler(Engine engine, Duration interval, Runnable purge) {
        this.purge = purge;
        this.engine = engine;
        intervalMillis = interval.toMillis();
        if (engine.isClosed()) {
            return;
        }
        purgedVersion = SystemEntries.readPurgedVersion(engine);
        Long storedTime = SystemEntries.readPurgeTime(engine);
        if (storedTime == null) {
            // The random offset keeps nodes that were created together from purging together.
            lastStartMillis =
                    System.currentTimeMillis() - ThreadLocalRandom.current().nextLong(intervalMillis / 2 + 1);
            SystemEntries.writePurgeTime(engine, lastStartMillis);
        } else {
            lastStartMillis = storedTime;
            // The count is not stored, so a reopened store starts with its upper bound.
            overwrittenBytes = engine.getDiskUsageBytes();
        }
    }

    /** The schedule ends when the engine closes. */
    void startSchedule() {
        Thread.ofVirtual().name("store-purge-timer").start(this::pollUntilClosed);
    }

    /** Purges on the calling thread, and leaves the schedule unchanged. */
    void runPurge() {
        purge.run();
    }

    synchronized long getPurgedVersion() {
        return purgedVersion;
    }

    synchronized long getFinishedPurgeCount() {
        return finishedPurgeCount;
    }

    synchronized boolean isPurgePending() {
        return running || reclaimSequence != null || purgedVersion < requestedVersion;
    }

    synchronized void recordOverwrites(long sequence, long byteCount) {
        lastOverwriteSequence = sequence;
        overwrittenBytes += byteCount;
    }

    synchronized boolean tryReclaimSpace() {
        if (!running && !hasFailed && reclaimSequence == null && exceedsPurgeThreshold(overwrittenBytes)) {
            reclaimSequence = lastOverwriteSequence;
            overwrittenBytes = 0;
        }
        startPurgeIfDue(0);
        return running || reclaimSequence != null;
    }

    synchronized void recordVersion(long sequence, long version, long newRequestedVersion) {
        if (version
                < Math.max(
                        purgedVersion,
                        versionsBySequence.isEmpty()
                                ? 0
                                : versionsBySequence.lastEntry().getValue())) {
            // After a key recovery, the numbers of a forged history are used again.
            versionsBySequence.clear();
            purgedVersion = 0;
            SystemEntries.writePurgedVersion(engine, 0);
        }
        versionsBySequence.put(sequence, version);
        requestedVersion = newRequestedVersion;
        startPurgeIfDue(0);
    }

    synchronized void startPurgeIfDue(long newlyClearedBytes) {
        clearedBytes += newlyClearedBytes;
        long nowMillis = System.currentTimeMillis();
        long erasableVersion = findErasableVersion();
        boolean isRequested = purgedVersion < requestedVersion && requestedVersion <= erasableVersion && !hasFailed;
        boolean isReclaimable = reclaimSequence != null && reclaimSequence <= engine.getOldestSnapshotSequence();
        if (!running && (isRequested || isReclaimable || isDue(nowMillis))) {
            if (isReclaimable) {
                reclaimSequence = null;
            }
            running = true;
            clearedBytes = 0;
            // The compaction blocks in native code, where it would pin a virtual thread's carrier.
            Thread.ofPlatform().daemon().name("store-purge").start(() -> purgeStore(nowMillis, erasableVersion));
        }
    }

    private long findErasableVersion() {
        Map.Entry<Long, Long> erasable = versionsBySequence.floorEntry(engine.getOldestSnapshotSequence());
        if (erasable == null) {
            return purgedVersion;
        }
        versionsBySequence.headMap(erasable.getKey()).clear();
        return erasable.getValue();
    }

    private void pollUntilClosed() {
        while (!engine.isClosed()) {
            startPurgeIfDue(0);
            Uninterruptibles.sleepUninterruptibly(
                    Duration.ofMillis(Math.min(intervalMillis, POLL_INTERVAL.toMillis())));
        }
    }

    private boolean isDue(long nowMillis) {
        // The absolute value keeps a start time recorded by a fast clock from postponing purges indefinitely.
        return Math.abs(nowMillis - lastStartMillis) >= intervalMillis || exceedsPurgeThreshold(clearedBytes);
    }

    private boolean exceedsPurgeThreshold(long obsoleteBytes) {
        return obsoleteBytes > 0 && obsoleteBytes >= MIN_CLEARED_SHARE * engine.getDiskUsageBytes();
    }

    private void purgeStore(long startMillis, long erasableVersion) {
        try {
            // A restart repeats an interrupted purge, even an early one.
            SystemEntries.writePurgeTime(engine, startMillis - intervalMillis);
            purge.run();
            SystemEntries.writePurgeTime(engine, startMillis);
            SystemEntries.writePurgedVersion(engine, erasableVersion);
            finishPurge(startMillis, erasableVersion);
        } catch (StoreException e) {
            if (!engine.isClosed()) {
                LOGGER.warn("Purge of deleted records failed; retrying in {}: {}", RETRY_DELAY, e.getMessage());
            }
            finishPurge(System.currentTimeMillis() + RETRY_DELAY.toMillis() - intervalMillis, null);
        }
    }

    /** {@code erasedVersion} is null after a failure, which only the schedule retries. */
    private synchronized void finishPurge(long startMillis, @Nullable Long erasedVersion) {
        hasFailed = erasedVersion == null;
        purgedVersion = requireNonNullElse(erasedVersion, purgedVersion);
        lastStartMillis = startMillis;
        finishedPurgeCount++;
        running = false;
    }
}
