package com.finchpost.server.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.TimeUnit;

/**
 * Limits the new connections of unknown clients to those for which a saturated processor has time. There is no limit until
 * the processor refuses handshakes. It then falls while handshakes wait, and rises until it no longer binds. Not thread-safe.
 */
public final class HandshakeLimit {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double DECREASE_FACTOR = 0.7;
    private static final double INCREASE_FACTOR = 1.15;
    private static final double MIN_LIMIT = 2;

    /** One client gets at most this fraction of the limit. */
    private static final double MAX_CLIENT_SHARE = 0.25;

    /** The state of the processor's queue of handshakes. */
    public enum Backlog {
        NONE,
        /** The last slice left some waiting. */
        WAITING,
        /** As {@link #WAITING}, in a standing queue, which refuses them. */
        STANDING
    }

    // These describe the current window.
    private final Multiset<Integer> admittedClients = HashMultiset.create();
    private int arrivalCount;
    private boolean hasRefused;
    private long windowStartNanos;

    /** Connections per window. */
    private double limit = Double.POSITIVE_INFINITY;

    public HandshakeLimit(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Counts a new connection, and returns whether a limit applies, so that it needs {@link #tryAdmitClient}. */
    public boolean recordArrival(Backlog backlog, long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            limit = nowNanos - windowStartNanos > MAX_IDLE_NANOS && backlog == Backlog.NONE
                    ? Double.POSITIVE_INFINITY
                    : computeNextLimit(backlog);
            windowStartNanos = nowNanos;
            arrivalCount = 0;
            hasRefused = false;
            admittedClients.clear();
        }
        arrivalCount++;
        return Double.isFinite(limit);
    }

    public boolean tryAdmitClient(int clientKey) {
        boolean admitted =
                admittedClients.size() < limit && admittedClients.count(clientKey) < MAX_CLIENT_SHARE * limit;
        hasRefused |= !admitted;
        return admitted && admittedClients.add(clientKey);
    }

    private double computeNextLimit(Backlog backlog) {
        if (backlog == Backlog.STANDING || (backlog == Backlog.WAITING && Double.isFinite(limit))) {
            return Math.max(MIN_LIMIT, DECREASE_FACTOR * Math.min(limit, arrivalCount));
        }
        return hasRefused || limit < 2.0 * arrivalCount ? INCREASE_FACTOR * limit + 1 : Double.POSITIVE_INFINITY;
    }
}
