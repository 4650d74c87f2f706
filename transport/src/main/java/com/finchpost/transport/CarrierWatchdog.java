package com.finchpost.transport;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs queued virtual threads on temporary platform threads while every carrier is pinned.
 *
 * <p>A virtual thread that loads or initialises a class is pinned to its carrier, and the JDK does not replace that
 * carrier. If all carriers wait for a lock that an unmounted virtual thread holds or acquires next, the process
 * deadlocks, whatever their number. See journal/virtual-threads.md.
 *
 * <p>The class path and the logger may be part of the deadlock, so this class uses only the JDK.
 */
final class CarrierWatchdog {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int OBSERVATION_STEP_COUNT = 50;

    /** Per interval. A pinned thread that waits for a monitor still polls it. */
    private static final long MAX_BLOCKED_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int MAX_TEMPORARY_CARRIER_COUNT = 1024;
    private static final String CARRIER_CLASS_NAME = "jdk.internal.misc.CarrierThread";

    // Both guarded by the class.
    private static final Set<Object> USERS = new HashSet<>();
    private static @Nullable Thread watchdogThread;

    private final AtomicBoolean probeHasRun = new AtomicBoolean();

    /** Confined to the watchdog's thread. */
    private final List<Thread> temporaryCarriers = new ArrayList<>();

    private CarrierWatchdog() {}

    /** Keeps the process's watchdog, a daemon thread, running until {@code user} is removed. */
    static synchronized void addUser(Object user) {
        USERS.add(user);
        if (watchdogThread == null) {
            watchdogThread = Thread.ofPlatform()
                    .name("carrier-watchdog")
                    .daemon()
                    .start(new CarrierWatchdog()::monitorScheduler);
        }
    }

    /** Ends the thread with the last user, so that a closed client leaves none in its host program. */
    static synchronized void removeUser(Object user) {
        USERS.remove(user);
        if (USERS.isEmpty() && watchdogThread != null) {
            watchdogThread.interrupt();
            watchdogThread = null;
        }
    }

    private void monitorScheduler() {
        while (!Thread.currentThread().isInterrupted()) {
            Thread.startVirtualThread(() -> probeHasRun.set(true));
            LockSupport.parkNanos(INTERVAL_NANOS);
            if (!Thread.currentThread().isInterrupted() && !probeHasRun.getAndSet(false)) {
                List<ForkJoinWorkerThread> carriers = listCarriers();
                if (!carriers.isEmpty() && areBlocked(carriers) && !probeHasRun.get()) {
                    addTemporaryCarriers(carriers.getFirst().getPool());
                }
            }
        }
    }

    /** An overload delays the probe too, but its carriers use CPU time, and more of them would only add to it. */
    private boolean areBlocked(List<ForkJoinWorkerThread> carriers) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<Long, Long> cpuNanosById = Stream.concat(carriers.stream(), temporaryCarriers.stream())
                .collect(Collectors.toMap(Thread::threadId, thread -> threads.getThreadCpuTime(thread.threadId())));
        // In steps, so that a pause of the whole process cannot cover the observation.
        for (int step = 0; step < OBSERVATION_STEP_COUNT; step++) {
            LockSupport.parkNanos(INTERVAL_NANOS / OBSERVATION_STEP_COUNT);
        }
        return cpuNanosById.entrySet().stream()
                .allMatch(start -> threads.getThreadCpuTime(start.getKey()) - start.getValue() < MAX_BLOCKED_CPU_NANOS);
    }

    /** Doubles their number, because each may be pinned by the first thread that it runs. */
    private void addTemporaryCarriers(ForkJoinPool scheduler) {
        temporaryCarriers.removeIf(thread -> !thread.isAlive());
        int targetCount = Math.min(2 * temporaryCarriers.size() + 1, MAX_TEMPORARY_CARRIER_COUNT);
        while (temporaryCarriers.size() < targetCount) {
            // awaitQuiescence executes the pool's tasks, until the timeout has passed and none is queued.
            temporaryCarriers.add(Thread.ofPlatform()
                    .name("temporary-carrier")
                    .daemon()
                    .start(() -> scheduler.awaitQuiescence(INTERVAL_NANOS, TimeUnit.NANOSECONDS)));
        }
    }

    /** The JDK exposes its scheduler only through these threads. */
    private static List<ForkJoinWorkerThread> listCarriers() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getClass().getName().equals(CARRIER_CLASS_NAME))
                .map(ForkJoinWorkerThread.class::cast)
                .toList();
    }
}
