package com.finchpost.client;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.selection.SearchRuntime;
import java.lang.reflect.Constructor;
import java.time.Instant;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * A discrete-event scheduler for unmodified clients. Their virtual threads all run on the thread that calls
 * {@link #advanceTime}, and time advances only while all of them are blocked, so computation takes no time.
 *
 * <p>Nothing else may run in the JVM meanwhile: a thread that waits for a JVM-wide lock, such as that of
 * {@code SecureRandom}, counts as blocked, and delays the lock's other waiters until this scheduler runs it.
 */
final class VirtualTime implements SearchRuntime, DeviceClock {
    private static final long START_WALL_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private record Timer(double dueMillis, long sequenceNumber, Runnable action) {}

    private final Queue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingDouble(Timer::dueMillis).thenComparingLong(Timer::sequenceNumber));
    private final Queue<Runnable> runnableThreads = new ConcurrentLinkedQueue<>();
    private final ThreadFactory threadFactory = createThreadFactory(runnableThreads::add);
    private final RandomGenerator random;
    private double nowMillis;
    private long timerCount;

    VirtualTime(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Runs {@code action}, which must neither block nor start a thread, after {@code delayMillis}. */
    void scheduleAction(double delayMillis, Runnable action) {
        timers.add(new Timer(nowMillis + Math.max(0, delayMillis), timerCount++, action));
    }

    /** Runs {@code action} on a virtual thread. The virtual threads that it starts inherit this scheduler. */
    void startThread(Runnable action) {
        threadFactory.newThread(action).start();
    }

    void advanceTime(long durationMillis) {
        double endMillis = nowMillis + durationMillis;
        while (!runnableThreads.isEmpty() || (!timers.isEmpty() && timers.peek().dueMillis() <= endMillis)) {
            if (runnableThreads.isEmpty()) {
                nowMillis = timers.peek().dueMillis();
                timers.remove().action().run();
            } else {
                runnableThreads.remove().run();
            }
        }
        nowMillis = endMillis;
    }

    @Override
    @SuppressWarnings("unchecked") // The marker is removed before the queue's only consumer can see it.
    public <E> E pollQueue(BlockingQueue<E> queue, long timeoutMillis) throws InterruptedException {
        Object timeoutMarker = new Object();
        AtomicBoolean waiting = new AtomicBoolean(true);
        scheduleAction((double) timeoutMillis, () -> {
            if (waiting.get() && queue.isEmpty()) {
                queue.add((E) timeoutMarker);
            }
        });
        try {
            E element = queue.take();
            return timeoutMarker.equals(element) ? null : element;
        } finally {
            waiting.set(false);
        }
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long readTimerMillis() {
        return (long) nowMillis;
    }

    @Override
    public long readMonotonicMillis() {
        return readTimerMillis();
    }

    @Override
    public long readWallMillis() {
        return START_WALL_MILLIS + readTimerMillis();
    }

    /** The JDK has no public API for a virtual thread's scheduler, so the tests run with java.lang opened. */
    private static ThreadFactory createThreadFactory(Executor scheduler) {
        try {
            Constructor<?> constructor = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                    .getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return ((Thread.Builder) constructor.newInstance(scheduler)).factory();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot set the scheduler of virtual threads", e);
        }
    }
}
