package com.finchpost.store;

import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.SystemEntries;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds how long deleted bytes stay on disk by compacting the whole store on a schedule that survives restarts. */
final class PurgeScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(PurgeScheduler.class);

    /** Clearing this share of the store, such as one shard, is worth an early purge. */
    private static final double MIN_CLEARED_SHARE = 1.0 / 32;

    private static final Duration POLL_INTERVAL = Duration.ofMinutes(1);
    private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

    private final Engine engine;
    private final long intervalMillis;
    private long lastStartMillis;
    private long clearedBytes;
    private boolean running;

    /** The schedule ends when {@code engine} closes. */
    static PurgeScheduler start(Engine engine, Duration interval) {
        PurgeScheduler scheduler = new PurgeScheduler(engine, interval);
        Thread.ofVirtual().name("store-purge-timer").start(scheduler::pollUntilClosed);
        return scheduler;
    }

    private PurgeScheduler(Engine engine, Duration interval) {
        this.engine = engine;
        intervalMillis = interval.toMillis();
        Long storedTime = SystemEntries.readPurgeTime(engine);
        if (storedTime == null) {
            // The random offset keeps nodes that were created together from purging together.
            lastStartMillis =
                    System.currentTimeMillis() - ThreadLocalRandom.current().nextLong(intervalMillis / 2 + 1);
            SystemEntries.writePurgeTime(engine, lastStartMillis);
        } else {
            lastStartMillis = storedTime;
        }
    }

    synchronized void startPurgeIfDue(long newlyClearedBytes) {
        clearedBytes += newlyClearedBytes;
        long nowMillis = System.currentTimeMillis();
        if (!running && isDue(nowMillis)) {
            running = true;
            clearedBytes = 0;
            // The compaction blocks in native code, where it would pin a virtual thread's carrier.
            Thread.ofPlatform().daemon().name("store-purge").start(() -> purgeStore(nowMillis));
        }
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
        return Math.abs(nowMillis - lastStartMillis) >= intervalMillis
                || (clearedBytes > 0 && clearedBytes >= MIN_CLEARED_SHARE * engine.getDiskUsageBytes());
    }

    private void purgeStore(long startMillis) {
        try {
            // A restart repeats an interrupted purge, even an early one.
            SystemEntries.writePurgeTime(engine, startMillis - intervalMillis);
            engine.purgeDeletedEntries();
            SystemEntries.writePurgeTime(engine, startMillis);
            finishPurge(startMillis);
        } catch (StoreException e) {
            if (!engine.isClosed()) {
                LOGGER.warn("Purge of deleted records failed; retrying in {}", RETRY_DELAY, e);
            }
            finishPurge(System.currentTimeMillis() + RETRY_DELAY.toMillis() - intervalMillis);
        }
    }

    private synchronized void finishPurge(long startMillis) {
        lastStartMillis = startMillis;
        running = false;
    }
}
