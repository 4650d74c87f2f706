package com.finchpost.mirror.holder;

/**
 * Limits the background probes of one refresh, like TCP's slow start. An overloaded fleet fails probes, and each retry
 * or replacement costs a TLS handshake, so only probes that find a ready holder raise the limit. Thread-safe.
 */
final class ProbeBudget {
    static final int MIN_PROBE_COUNT = 2;
    static final int MAX_PROBE_COUNT = 16;

    private int remainingCount;
    private int successCount;

    synchronized void startRound() {
        remainingCount = Math.min(MAX_PROBE_COUNT, MIN_PROBE_COUNT + successCount);
        successCount = 0;
    }

    synchronized boolean isExhausted() {
        return remainingCount == 0;
    }

    synchronized void recordProbe() {
        remainingCount--;
    }

    synchronized void recordSuccess() {
        successCount++;
    }
}
