package com.finchpost.server.admission;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Detects CPU overload of one event loop by how late a timer runs, which covers handshakes, tasks and time without a
 * processor alike. The timer runs only while connections or requests arrive. Confined to its loop.
 *
 * <p>As in CoDel, only a standing queue counts: a GC pause or a burst sheds nothing. Even then, the first work after
 * each probe is admitted, so that a delay which shedding cannot cure does not stop the service.
 */
public final class EventLoopDelay {
    static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /**
     * Lookups are shed only when they would wait longer than a connection to another mirror takes, because that handshake
     * costs the fleet more than the lookup (journal/admission-control.md).
     */
    private static final long FULL_LOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The accumulated delay that counts as a standing queue. One probe adds at most a quarter of it. */
    private static final long STANDING_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The connection limit stays this near to actual use, so that halving it takes effect at once. */
    private static final int CONNECTION_LIMIT_MARGIN = 8;

    private static final FastThreadLocal<EventLoopDelay> CURRENT = new FastThreadLocal<>();

    private final Consumer<Runnable> probeScheduler;
    private final Runnable probe;
    private boolean probeScheduled;
    private long probeStartNanos;
    private long probeEndNanos;
    private long delayNanos;

    /** Grows with the delay of late probes, and shrinks with all other time. */
    private long accumulatedDelayNanos;

    private long firstRequestNanos;
    private int requestCount;
    private int connectionCount;
    private int connectionLimit = CONNECTION_LIMIT_MARGIN;

    /** {@code probeScheduler} runs its argument on the loop after {@link #PROBE_INTERVAL_NANOS}. */
    EventLoopDelay(Consumer<Runnable> probeScheduler, LongSupplier nanoTime) {
        this.probeScheduler = probeScheduler;
        this.probe = () -> endProbe(nanoTime.getAsLong());
        this.probeEndNanos = nanoTime.getAsLong();
    }

    /** Returns the instance of {@code loop}, on which the caller must run. All servers on the loop share it. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static EventLoopDelay of(EventLoop loop) {
        if (!CURRENT.isSet()) {
            CURRENT.set(new EventLoopDelay(
                    probe -> loop.schedule(probe, PROBE_INTERVAL_NANOS, TimeUnit.NANOSECONDS), System::nanoTime));
        }
        return CURRENT.get();
    }

    /** Returns the load level for a request that the loop handles now; 0 without a standing queue. */
    public double measureLoad(long nowNanos) {
        startProbe(nowNanos);
        if (requestCount++ == 0) {
            firstRequestNanos = nowNanos;
        }
        return hasStandingQueue() ? (double) (nowNanos - firstRequestNanos) / FULL_LOAD_NANOS : 0;
    }

    /**
     * Returns whether the loop can afford another handshake. Its cost comes later, so this limits their number per
     * probe: halved after a late probe, raised after a punctual one.
     *
     * @param infrequentClient doubles the limit, so that a client that floods cannot use all of it
     */
    boolean tryAdmitConnection(boolean infrequentClient, long nowNanos) {
        startProbe(nowNanos);
        if (hasStandingQueue() && connectionCount >= (infrequentClient ? 2 * connectionLimit : connectionLimit)) {
            return false;
        }
        connectionCount++;
        return true;
    }

    /** Returns how late the last probe ran; 0 without a standing queue. */
    public long getDelayNanos() {
        return hasStandingQueue() ? delayNanos : 0;
    }

    public boolean hasStandingQueue() {
        return accumulatedDelayNanos >= STANDING_QUEUE_NANOS;
    }

    private void addDelay(long nanos) {
        accumulatedDelayNanos = Math.clamp(accumulatedDelayNanos + nanos, 0, 2 * STANDING_QUEUE_NANOS);
    }

    private void startProbe(long nowNanos) {
        if (!probeScheduled) {
            probeScheduled = true;
            probeStartNanos = nowNanos;
            addDelay(probeEndNanos - nowNanos);
            probeScheduler.accept(probe);
        }
    }

    private void endProbe(long nowNanos) {
        delayNanos = nowNanos - probeStartNanos - PROBE_INTERVAL_NANOS;
        boolean late = delayNanos > TARGET_DELAY_NANOS;
        addDelay(late ? Math.min(delayNanos, STANDING_QUEUE_NANOS / 4) : -PROBE_INTERVAL_NANOS);
        connectionLimit = Math.clamp(
                late ? connectionLimit / 2 : connectionLimit + 1, 1, connectionCount + CONNECTION_LIMIT_MARGIN);
        connectionCount = 0;
        requestCount = 0;
        probeScheduled = false;
        probeEndNanos = nowNanos;
        if (late) {
            // Otherwise the busy time until the next request would count as idle.
            startProbe(nowNanos);
        }
    }
}
