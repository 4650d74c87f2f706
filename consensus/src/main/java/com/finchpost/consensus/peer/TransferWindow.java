package com.finchpost.consensus.peer;

import java.time.Duration;

/**
 * Limits the concurrent calls of a {@link ConnectionPool} by their latency. Packet loss limits each connection, so more
 * of them add throughput and no latency. On a full link they add only latency, which would also delay the heartbeats.
 * Not thread-safe.
 */
final class TransferWindow {
    static final int INITIAL_SIZE = 8;
    static final int MAX_SIZE = 256;

    /** At 3% loss, a fragment takes up to this many round trips on a connection of its own. */
    private static final int TARGET_ROUND_TRIP_COUNT = 3;

    private static final long TARGET_QUEUE_NANOS = Duration.ofMillis(200).toNanos();
    private static final long INITIAL_BASE_NANOS = Duration.ofSeconds(1).toNanos();

    private int size = INITIAL_SIZE;
    private long minLatencyNanos = INITIAL_BASE_NANOS;

    int getSize() {
        return size;
    }

    long getTargetLatencyNanos() {
        return TARGET_ROUND_TRIP_COUNT * minLatencyNanos + TARGET_QUEUE_NANOS;
    }

    /**
     * A call within the target latency adds 1, and one that takes n times as long subtracts n squared. The window at most
     * doubles or halves per round trip: the calls of an oversized window would otherwise reduce it to 1. A window that is
     * less than half used says nothing about the link.
     *
     * @param sizeAtStart the size when the call started
     */
    void recordLatency(long latencyNanos, int sizeAtStart, int pendingCount) {
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
        if (2 * pendingCount >= size) {
            long multiple = latencyNanos / getTargetLatencyNanos();
            size = multiple == 0
                    ? Math.min(size + 1, MAX_SIZE)
                    : Math.clamp(size - multiple * multiple, Math.clamp(sizeAtStart / 2, 1, size), size);
        }
    }

    /** Starts over with one call, which has the whole link. The route, and so the round trip, may have changed. */
    void recordStall() {
        size = 1;
        minLatencyNanos = INITIAL_BASE_NANOS;
    }
}
