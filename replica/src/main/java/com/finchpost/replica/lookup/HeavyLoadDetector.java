package com.finchpost.replica.lookup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.server.ServerConfig;

/** Detects when a node builds so many proofs that CPU time is scarcer than its uplink. Thread-safe. */
public final class HeavyLoadDetector {
    /** Above a mirror's share of the network's peak. */
    static final int MAX_LIGHT_PROOFS_PER_SECOND = 200;

    private static final long WINDOW_NANOS = SECONDS.toNanos(1);

    /** About what one saturated core sends. */
    private static final double MIN_UPLINK_MBPS = 1000;

    private final boolean uplinkScarce;
    private long windowIndex;
    private int proofCount;
    private int previousProofCount;

    /** The load is never heavy under a monthly cap, or an uplink cap below {@link #MIN_UPLINK_MBPS}. */
    public HeavyLoadDetector(ServerConfig config) {
        uplinkScarce = config.monthlyTrafficGb() != null
                || (config.uplinkMbps() != null && config.uplinkMbps() < MIN_UPLINK_MBPS);
    }

    /** Counts one proof, and returns whether this second or the previous one has exceeded the limit. */
    public synchronized boolean recordProof(long nowNanos) {
        long index = Math.floorDiv(nowNanos, WINDOW_NANOS);
        if (index != windowIndex) {
            previousProofCount = index == windowIndex + 1 ? proofCount : 0;
            proofCount = 0;
            windowIndex = index;
        }
        return !uplinkScarce && Math.max(++proofCount, previousProofCount) > MAX_LIGHT_PROOFS_PER_SECOND;
    }
}
