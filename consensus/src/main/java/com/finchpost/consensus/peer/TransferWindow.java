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
     * A window that is at least half used doubles per round trip, and is stable when half of its calls exceed the target
     * latency. One that is less used says nothing about the link.
     */
    void recordLatency(long latencyNanos, int pendingCount) {
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
        if (2 * pendingCount >= size) {
            size = Math.clamp(size + (latencyNanos > getTargetLatencyNanos() ? -1 : 1), 1, MAX_SIZE);
        }
    }

    /** Starts over with one call, which has the whole link. The route, and so the round trip, may have changed. */
    void recordStall() {
        size = 1;
        minLatencyNanos = INITIAL_BASE_NANOS;
    }
}
