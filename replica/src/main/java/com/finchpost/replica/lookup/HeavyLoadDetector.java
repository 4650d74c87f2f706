package com.finchpost.replica.lookup;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Detects when a node builds so many proofs that CPU time is scarcer than its uplink. Thread-safe. */
final class HeavyLoadDetector {
    /** Above a mirror's share of the network's peak. */
    static final int MAX_LIGHT_PROOFS_PER_SECOND = 200;

    private static final long WINDOW_NANOS = SECONDS.toNanos(1);

    private long windowIndex;
    private int proofCount;
    private int previousProofCount;

    /** Counts one proof, and returns whether this second or the previous one has exceeded the limit. */
    synchronized boolean recordProof(long nowNanos) {
        long index = Math.floorDiv(nowNanos, WINDOW_NANOS);
        if (index != windowIndex) {
            previousProofCount = index == windowIndex + 1 ? proofCount : 0;
            proofCount = 0;
            windowIndex = index;
        }
        return Math.max(++proofCount, previousProofCount) > MAX_LIGHT_PROOFS_PER_SECOND;
    }
}
