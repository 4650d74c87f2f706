package com.finchpost.server.admission;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects CPU overload of one event loop. A loop handles all ready sockets and then its tasks, so the time since the
 * first request of an iteration is a lower bound on how long the current request has queued.
 *
 * <p>As in CoDel, only a standing queue counts: a single long iteration, from a GC pause or a burst, sheds nothing.
 */
public final class EventLoopDelay {
    private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long STANDING_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int STANDING_QUEUE_ITERATIONS = 4;
    private static final long FULL_LOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final FastThreadLocal<EventLoopDelay> CURRENT = new FastThreadLocal<>();

    private final Executor loop;
    private final Runnable endIterationTask;
    private boolean inIteration;
    private long iterationStartNanos;
    private long lastIterationEndNanos;
    private int slowIterationCount;
    private long slowIterationNanos;

    EventLoopDelay(Executor loop, LongSupplier nanoTime) {
        this.loop = loop;
        this.endIterationTask = () -> endIteration(nanoTime.getAsLong());
    }

    /** Returns the instance of {@code loop}, on which the caller must run. All servers on the loop share it. */
    public static EventLoopDelay of(EventLoop loop) {
        if (!CURRENT.isSet()) {
            CURRENT.set(new EventLoopDelay(loop, System::nanoTime));
        }
        return CURRENT.get();
    }

    /** Returns the load level for a request that the loop handles now; 0 without a standing queue. */
    public double measureLoad(long nowNanos) {
        if (!inIteration) {
            inIteration = true;
            iterationStartNanos = nowNanos;
            loop.execute(endIterationTask);
        }
        boolean standingQueue = slowIterationCount >= STANDING_QUEUE_ITERATIONS
                && slowIterationNanos >= STANDING_QUEUE_NANOS
                && iterationStartNanos - lastIterationEndNanos < STANDING_QUEUE_NANOS;
        return standingQueue ? (double) (nowNanos - iterationStartNanos) / FULL_LOAD_NANOS : 0;
    }

    private void endIteration(long nowNanos) {
        inIteration = false;
        lastIterationEndNanos = nowNanos;
        long duration = nowNanos - iterationStartNanos;
        slowIterationCount = duration > TARGET_NANOS ? slowIterationCount + 1 : 0;
        slowIterationNanos = duration > TARGET_NANOS ? slowIterationNanos + duration : 0;
    }
}
