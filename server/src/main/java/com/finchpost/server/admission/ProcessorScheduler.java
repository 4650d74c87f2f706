package com.finchpost.server.admission;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one event loop. Confined to that loop.
 *
 * <p>A cycle lasts from one run of a timer to the next. While the timer is punctual, work starts where it is read. Once it
 * is overdue, the loop only reads, the work waits in a {@link FairQueue}, and the timer serves that for one slice per cycle.
 * Much of a request's cost comes after its handler has returned, so the slice adapts until a whole cycle has the target
 * length. That also covers time in which the loop has no processor.
 */
public final class ProcessorScheduler {
    private static final long TIMER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long TARGET_CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_SLICE_NANOS = TARGET_CYCLE_NANOS / 2;

    /** A delay that refusals cannot cure must not stop the service. Also the queue's quantum and maximum credit. */
    private static final long MIN_SLICE_NANOS = TARGET_CYCLE_NANOS / 10;

    /**
     * Nothing is refused before so many consecutive slices were used up, over at least {@link #MAX_CYCLE_NANOS}. So a
     * pause or a burst refuses nothing.
     */
    private static final int STANDING_SLICE_COUNT = 4;

    /** In a longer cycle, reading and refusing alone exceed the loop's time. */
    private static final long MAX_CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The approximate cost of reading and refusing a request. */
    private static final long REFUSAL_NANOS = TimeUnit.MICROSECONDS.toNanos(10);

    /** The approximate cost of a lookup on a node that is slow enough to be saturated. */
    private static final long LOOKUP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final long MAX_OVERHEAD_NANOS = 1024 * REFUSAL_NANOS;

    private static final FastThreadLocal<ProcessorScheduler> CURRENT = new FastThreadLocal<>();

    /** Runs a task on the loop, after a delay and after the loop has read its sockets. */
    @FunctionalInterface
    interface Timer {
        void schedule(Runnable task, long delayNanos);
    }

    private final Timer timer;
    private final LongSupplier nanoTime;
    private final Runnable cycleTask = this::endCycle;
    private @Nullable FairQueue queue;
    private boolean timerScheduled;
    private long cycleStartNanos;
    private long lastCycleNanos;
    private long sliceNanos = MAX_SLICE_NANOS;
    private int fullSliceCount;
    private long firstFullSliceNanos;
    private boolean isStanding;
    private boolean hasWaitingHandshakes;

    ProcessorScheduler(Timer timer, LongSupplier nanoTime) {
        this.timer = timer;
        this.nanoTime = nanoTime;
    }

    /** Returns the instance of {@code loop}, on which the caller must run. All servers on the loop share it. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static ProcessorScheduler of(EventLoop loop) {
        if (!CURRENT.isSet()) {
            CURRENT.set(new ProcessorScheduler(
                    (task, delayNanos) -> loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS), System::nanoTime));
        }
        return CURRENT.get();
    }

    /** Returns true if the work may start at once. Otherwise {@code listener} starts it, and its duration is charged. */
    public boolean submitWork(Ticket ticket, AdmissionListener listener, long nowNanos) {
        if (!timerScheduled) {
            timerScheduled = true;
            cycleStartNanos = nowNanos;
            timer.schedule(cycleTask, TIMER_INTERVAL_NANOS);
        }
        if (!isSaturated(nowNanos)) {
            return true;
        }
        if (queue == null) {
            queue = new FairQueue(MIN_SLICE_NANOS, MIN_SLICE_NANOS, LOOKUP_NANOS);
        }
        // The request may have been in its socket for the whole cycle.
        ticket.processorJob = queue.addRequest(ticket, 0, cycleStartNanos);
        ticket.processorJob.listener = listener;
        return false;
    }

    /** Cancels the ticket's waiting work. */
    public void releaseTicket(Ticket ticket) {
        if (queue != null && ticket.processorJob != null) {
            var _ = queue.removeJob(ticket.processorJob);
        }
        ticket.processorJob = null;
    }

    public void chargeRefusal(Ticket ticket) {
        if (queue != null && fullSliceCount > 0) {
            queue.chargeClient(ticket, REFUSAL_NANOS);
            queue.recordOverhead(ticket, REFUSAL_NANOS);
        }
    }

    /** Returns whether refusing the client's requests takes the loop from other clients. */
    public boolean causesExcessOverhead(Ticket ticket) {
        return queue != null && fullSliceCount > 0 && queue.getOverhead(ticket) > MAX_OVERHEAD_NANOS;
    }

    public HandshakeLimit.Backlog getHandshakeBacklog() {
        if (!hasWaitingHandshakes) {
            return HandshakeLimit.Backlog.NONE;
        }
        return isStanding ? HandshakeLimit.Backlog.STANDING : HandshakeLimit.Backlog.WAITING;
    }

    /** Returns whether only fewer connections can end the overload. */
    public boolean isCycleTooLong() {
        return isStanding && nanoTime.getAsLong() - cycleStartNanos > MAX_CYCLE_NANOS;
    }

    public boolean isSaturated(long nowNanos) {
        return fullSliceCount > 0 || (timerScheduled && nowNanos - cycleStartNanos > TIMER_INTERVAL_NANOS + sliceNanos);
    }

    /** Returns how long lookups wait, which is up to a cycle in their sockets if none is in the queue. */
    public long getQueueNanos(long nowNanos) {
        if (queue == null || !isSaturated(nowNanos)) {
            return 0;
        }
        long cycleNanos = Math.max(lastCycleNanos, nowNanos - cycleStartNanos);
        return Math.max(cycleNanos, queue.getOldestWaitNanos(ServiceClass.CLIENT, nowNanos));
    }

    private void endCycle() {
        long startNanos = nanoTime.getAsLong();
        lastCycleNanos = startNanos - cycleStartNanos;
        cycleStartNanos = startNanos;
        double scale = Math.clamp((double) TARGET_CYCLE_NANOS / Math.max(1, lastCycleNanos), 0.5, 1.25);
        sliceNanos = Math.clamp((long) (sliceNanos * scale), MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        FairQueue current = queue;
        if (current == null || (!current.isBacklogged() && sliceNanos == MAX_SLICE_NANOS)) {
            queue = null;
            fullSliceCount = 0;
            isStanding = false;
            hasWaitingHandshakes = false;
            timerScheduled = false;
            return;
        }
        try {
            serveSlice(current, startNanos);
        } finally {
            boolean isSliceFull = nanoTime.getAsLong() - startNanos >= sliceNanos;
            firstFullSliceNanos = fullSliceCount == 0 ? startNanos : firstFullSliceNanos;
            fullSliceCount = isSliceFull ? Math.min(fullSliceCount + 1, STANDING_SLICE_COUNT) : 0;
            timer.schedule(cycleTask, fullSliceCount > 0 ? 0 : TIMER_INTERVAL_NANOS);
        }
        isStanding = fullSliceCount == STANDING_SLICE_COUNT && startNanos - firstFullSliceNanos >= MAX_CYCLE_NANOS;
        hasWaitingHandshakes =
                current.hasJobs(ServiceClass.HANDSHAKE) || current.hasJobs(ServiceClass.LAST_RESORT_HANDSHAKE);
        if (isStanding) {
            current.expireJobs(nanoTime.getAsLong());
        }
    }

    private void serveSlice(FairQueue current, long startNanos) {
        long nowNanos = startNanos;
        while (current.isBacklogged() && nowNanos - startNanos < sliceNanos) {
            FairQueue.Job job = current.takeTurn().startedJob();
            if (job != null) {
                job.listener.onDecision(true);
                long endNanos = nanoTime.getAsLong();
                // A longer duration is mostly a pause of the process, which is not the client's doing.
                current.chargeJob(job, Math.min(endNanos - nowNanos, MIN_SLICE_NANOS));
                nowNanos = endNanos;
            }
        }
    }
}
