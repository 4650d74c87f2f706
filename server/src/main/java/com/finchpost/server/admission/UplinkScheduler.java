package com.finchpost.server.admission;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sent bytes at {@code uplink_mbps}. They fill a leaky bucket, and once that is full, work waits in a {@link
 * FairQueue}. A request is charged an estimate when it starts, and the difference when its response has a length.
 * Without a cap, every method returns at once. Thread-safe.
 *
 * <p>The {@code submit} methods return true if the work may start at once. Otherwise they call the listener later, on any
 * thread and under this object's lock, so it must only hand the decision to its event loop.
 */
public final class UplinkScheduler {
    /** The depth of the bucket, as transmission time. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The queue's quantum as transmission time, and the interval at which a backlogged queue is served. */
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The queue and its knowledge of clients are dropped after this long without a backlog. */
    private static final long HISTORY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The queue's maximum credit, as transmission time. */
    private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A page. It limits the estimate, which a client that requests large responses would otherwise raise for all. */
    private static final int MAX_ESTIMATE_BYTES = 16 * 1024;

    /** Refusing a response of this length would save nothing. */
    private static final int MIN_ESTIMATE_BYTES = 256;

    /** About 500 refusals. */
    private static final int MAX_OVERHEAD_BYTES = 64 * 1024;

    /** Outgoing requests are mostly forwarded lookups. */
    private static final Ticket OUTGOING_TICKET = new Ticket(ServiceClass.CLIENT, 0, 0, false);

    /** Runs a task once, after {@link #TICK_NANOS}. */
    @FunctionalInterface
    interface Timer {
        void scheduleTick(Runnable task);
    }

    /** 0 without a cap. */
    private final double nanosPerByte;

    private final long quantumBytes;

    /** A response that would raise the deficit of its request's subqueue above this waits for a turn of its own. */
    private final long largeResponseBytes;

    private final LongSupplier nanoTime;
    private final Timer timer;

    // Guarded by this.
    private final Map<ServiceClass, Long> estimatedBytes = new EnumMap<>(ServiceClass.class);
    private @Nullable FairQueue queue;
    private long lastBackloggedNanos;
    private boolean tickScheduled;

    /** When a link of the capped rate would finish transmitting the bytes in the bucket. */
    private long bucketEndNanos;

    UplinkScheduler(@Nullable Double uplinkMbps, LongSupplier nanoTime, Timer timer) {
        this.nanosPerByte = uplinkMbps == null ? 0 : 8_000 / uplinkMbps;
        this.nanoTime = nanoTime;
        this.timer = timer;
        quantumBytes = uplinkMbps == null ? 0 : Math.max(1, (long) (TICK_NANOS / nanosPerByte));
        largeResponseBytes = 2 * Math.max(quantumBytes, MAX_ESTIMATE_BYTES);
        bucketEndNanos = nanoTime.getAsLong();
    }

    /** Submits a request. {@link #submitResponse} or {@link #releaseTicket} must follow. */
    public boolean submitRequest(Ticket ticket, AdmissionListener listener) {
        if (nanosPerByte == 0) {
            return true;
        }
        synchronized (this) {
            ticket.prepaidBytes = getEstimatedBytes(ticket.serviceClass);
            return submitJob(ticket, ticket.prepaidBytes, listener);
        }
    }

    /** Submits a handshake. The caller returns what it did not send with {@link #chargeBytes}. */
    public boolean submitHandshake(Ticket ticket, int byteCount, AdmissionListener listener) {
        if (nanosPerByte == 0 || byteCount == 0) {
            return true;
        }
        synchronized (this) {
            return submitJob(ticket, byteCount, listener);
        }
    }

    /** Charges a response body or a chunk of one. Any number of requests can start before the first has a response. */
    public boolean submitResponse(Ticket ticket, long byteCount, AdmissionListener listener) {
        if (nanosPerByte == 0) {
            return true;
        }
        synchronized (this) {
            long estimate = getEstimatedBytes(ticket.serviceClass);
            long sample = Math.clamp(byteCount, MIN_ESTIMATE_BYTES, MAX_ESTIMATE_BYTES);
            estimatedBytes.put(ticket.serviceClass, estimate + (sample - estimate) / 16);
            long nowNanos = nanoTime.getAsLong();
            long excessBytes = byteCount - ticket.prepaidBytes;
            if (tryChargeUncontended(excessBytes, nowNanos)) {
                ticket.prepaidBytes = 0;
                return true;
            }
            FairQueue current = getOrCreateQueue();
            FairQueue.Job request = ticket.uplinkJob;
            long deficit = request == null ? current.getDeficit(ticket.serviceClass) : request.getSubqueueDeficit();
            if (excessBytes <= MIN_ESTIMATE_BYTES || deficit + excessBytes <= largeResponseBytes) {
                ticket.prepaidBytes = 0;
                chargeTicket(ticket, excessBytes, nowNanos);
                return true;
            }
            refundEstimate(ticket, nowNanos);
            return awaitTurn(current.addLargeResponse(ticket, byteCount, nowNanos), listener, nowNanos);
        }
    }

    /** Cancels the ticket's waiting work, or refunds the estimate for a response that was never submitted. */
    public void releaseTicket(Ticket ticket) {
        if (nanosPerByte == 0) {
            return;
        }
        synchronized (this) {
            if (queue != null && ticket.uplinkJob != null && queue.removeJob(ticket.uplinkJob)) {
                ticket.prepaidBytes = 0;
            } else if (ticket.prepaidBytes > 0) {
                refundEstimate(ticket, nanoTime.getAsLong());
            }
            ticket.uplinkJob = null;
        }
    }

    /** Charges bytes that are sent without waiting, or refunds a negative {@code byteCount}. */
    public void chargeBytes(Ticket ticket, long byteCount) {
        if (nanosPerByte != 0) {
            synchronized (this) {
                chargeTicket(ticket, byteCount, nanoTime.getAsLong());
            }
        }
    }

    void chargeOutgoingBytes(long byteCount) {
        chargeBytes(OUTGOING_TICKET, byteCount);
    }

    /** Charges bytes that were not submitted: response heads, refusals and protocol replies. */
    public void chargeOverhead(Ticket ticket, int byteCount) {
        if (nanosPerByte == 0) {
            return;
        }
        synchronized (this) {
            long nowNanos = nanoTime.getAsLong();
            chargeTicket(ticket, byteCount, nowNanos);
            if (queue != null && queue.isBacklogged()) {
                queue.recordOverhead(ticket, byteCount);
            }
        }
    }

    /** Returns whether the client's overhead, which no refusal can reduce, takes the uplink from other clients. */
    public boolean causesExcessOverhead(Ticket ticket) {
        if (nanosPerByte == 0) {
            return false;
        }
        synchronized (this) {
            return queue != null
                    && queue.getDeficit(ticket.serviceClass) > 0
                    && queue.getOverhead(ticket) > MAX_OVERHEAD_BYTES;
        }
    }

    public synchronized boolean isBacklogged() {
        return queue != null && queue.isBacklogged();
    }

    /** Returns how long lookups wait. A bucket that only other classes keep full does not count. */
    public long getQueueNanos() {
        if (nanosPerByte == 0) {
            return 0;
        }
        synchronized (this) {
            long nowNanos = nanoTime.getAsLong();
            if (queue == null || !queue.isBacklogged()) {
                return getBucketNanos(nowNanos);
            }
            long waitNanos = queue.getOldestWaitNanos(ServiceClass.CLIENT, nowNanos);
            return waitNanos > CREDIT_NANOS / 2 ? waitNanos + getBucketNanos(nowNanos) : waitNanos;
        }
    }

    /** Returns the transmission time of all bytes that were sent in excess of the cap. */
    synchronized long getBacklogNanos() {
        return getBucketNanos(nanoTime.getAsLong()) + (queue == null ? 0 : convertToNanos(queue.sumDeficits()));
    }

    private long getEstimatedBytes(ServiceClass serviceClass) {
        return estimatedBytes.getOrDefault(serviceClass, (long) MIN_ESTIMATE_BYTES);
    }

    private boolean submitJob(Ticket ticket, long byteCount, AdmissionListener listener) {
        long nowNanos = nanoTime.getAsLong();
        return tryChargeUncontended(byteCount, nowNanos)
                || awaitTurn(getOrCreateQueue().addRequest(ticket, byteCount, nowNanos), listener, nowNanos);
    }

    private boolean awaitTurn(FairQueue.Job job, AdmissionListener listener, long nowNanos) {
        job.ticket.uplinkJob = job;
        serveQueue(getOrCreateQueue(), nowNanos);
        job.listener = admitted -> {
            if (!admitted) {
                job.ticket.prepaidBytes = 0;
            }
            listener.onDecision(admitted);
        };
        return !job.isWaiting();
    }

    private void refundEstimate(Ticket ticket, long nowNanos) {
        chargeTicket(ticket, -ticket.prepaidBytes, nowNanos);
        ticket.prepaidBytes = 0;
    }

    private void chargeTicket(Ticket ticket, long byteCount, long nowNanos) {
        if (tryChargeUncontended(byteCount, nowNanos)) {
            return;
        }
        FairQueue current = getOrCreateQueue();
        if (ticket.uplinkJob != null && current.hasStarted(ticket.uplinkJob)) {
            current.chargeJob(ticket.uplinkJob, byteCount);
        } else {
            current.chargeClient(ticket, byteCount);
        }
        serveQueue(current, nowNanos);
    }

    /** While the bucket has had room for some time, bytes are attributed to nobody. */
    private boolean tryChargeUncontended(long byteCount, long nowNanos) {
        if (queue != null && !queue.isBacklogged() && nowNanos - lastBackloggedNanos > HISTORY_NANOS) {
            queue = null;
        }
        if (queue != null
                || getBucketNanos(nowNanos) + convertToNanos(Math.max(0, byteCount)) > BURST_NANOS + TICK_NANOS) {
            return false;
        }
        fillBucket(byteCount, nowNanos);
        return true;
    }

    private FairQueue getOrCreateQueue() {
        if (queue == null) {
            queue = new FairQueue(
                    quantumBytes,
                    Math.max(quantumBytes * CREDIT_NANOS / TICK_NANOS, largeResponseBytes),
                    MAX_ESTIMATE_BYTES);
            lastBackloggedNanos = nanoTime.getAsLong();
        }
        return queue;
    }

    private void serveQueue(FairQueue current, long nowNanos) {
        while (current.isBacklogged() && !isBucketFull(nowNanos)) {
            FairQueue.Turn turn = current.takeTurn();
            fillBucket(turn.paidCost(), nowNanos);
            if (turn.startedJob() != null) {
                turn.startedJob().listener.onDecision(true);
            }
        }
        if (current.isBacklogged()) {
            lastBackloggedNanos = nowNanos;
            if (!tickScheduled) {
                tickScheduled = true;
                timer.scheduleTick(this::runTick);
            }
        }
    }

    private synchronized void runTick() {
        tickScheduled = false;
        if (queue != null) {
            long nowNanos = nanoTime.getAsLong();
            serveQueue(queue, nowNanos);
            queue.expireJobs(nowNanos);
        }
    }

    private boolean isBucketFull(long nowNanos) {
        return getBucketNanos(nowNanos) >= BURST_NANOS;
    }

    private long getBucketNanos(long nowNanos) {
        return Math.max(0, bucketEndNanos - nowNanos);
    }

    private void fillBucket(long byteCount, long nowNanos) {
        bucketEndNanos = nowNanos + getBucketNanos(nowNanos) + convertToNanos(byteCount);
    }

    private long convertToNanos(long byteCount) {
        return (long) (byteCount * nanosPerByte);
    }
}
