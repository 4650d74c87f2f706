package com.finchpost.transport;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs queued virtual threads on temporary platform threads while every carrier is pinned.
 *
 * <p>A virtual thread that loads or initialises a class is pinned to its carrier, and the JDK does not replace that
 * carrier. If all carriers wait for a lock that an unmounted virtual thread holds or acquires next, the process
 * deadlocks, whatever their number. See journal/virtual-threads.md.
 *
 * <p>Class loading and logging may be part of the deadlock, so the response to a stall uses neither.
 */
final class CarrierWatchdog {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final String CARRIER_CLASS_NAME = "jdk.internal.misc.CarrierThread";
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private final AtomicBoolean probeHasRun = new AtomicBoolean();
    private final AtomicInteger temporaryCarrierCount = new AtomicInteger();

    /** A field, because linking a method reference loads classes. */
    private final Runnable carrierTask = this::runQueuedThreads;

    private volatile @Nullable ForkJoinPool scheduler;

    private CarrierWatchdog() {}

    /** Starts the process's watchdog, a daemon thread, unless it is running. */
    static void startOnce() {
        if (!STARTED.getAndSet(true)) {
            startDaemon("carrier-watchdog", new CarrierWatchdog()::monitorScheduler);
        }
    }

    private void monitorScheduler() {
        while (true) {
            Thread.startVirtualThread(() -> probeHasRun.set(true));
            LockSupport.parkNanos(INTERVAL_NANOS);
            // An earlier probe counts too, so a long queue that still advances is not a stall.
            if (!Thread.interrupted() && !probeHasRun.getAndSet(false)) {
                // Doubles their number, because each may be pinned by the first thread that it runs.
                for (int count = temporaryCarrierCount.get(); count >= 0; count--) {
                    temporaryCarrierCount.incrementAndGet();
                    startDaemon("temporary-carrier", carrierTask);
                }
            }
        }
    }

    private void runQueuedThreads() {
        ForkJoinPool pool = findScheduler();
        if (pool != null) {
            // Executes the pool's tasks on this thread, until the timeout has passed and none is queued.
            var _ = pool.awaitQuiescence(INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        }
        temporaryCarrierCount.decrementAndGet();
    }

    /** The JDK exposes its scheduler only through the carriers. */
    private @Nullable ForkJoinPool findScheduler() {
        if (scheduler == null) {
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getClass().getName().equals(CARRIER_CLASS_NAME)) {
                    scheduler = ((ForkJoinWorkerThread) thread).getPool();
                }
            }
        }
        return scheduler;
    }

    private static void startDaemon(String name, Runnable task) {
        Thread.ofPlatform().name(name).daemon().start(task);
    }
}
