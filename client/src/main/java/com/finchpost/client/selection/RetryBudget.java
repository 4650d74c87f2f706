package com.finchpost.client.selection;

/**
 * Limits the hedges and replacements of one client's concurrent searches, so that slow responses do not multiply the load
 * that made them slow (journal/failover.md). Thread-safe.
 */
final class RetryBudget {
    private static final double CAPACITY = 16;
    private static final double ATTEMPTS_PER_SECOND = 0.5;
    private static final double ATTEMPTS_PER_SEARCH = 0.1;

    private final SearchRuntime runtime;
    private double balance = CAPACITY;
    private long refillMillis;

    RetryBudget(SearchRuntime runtime) {
        this.runtime = runtime;
        refillMillis = runtime.readTimerMillis();
    }

    synchronized void recordSearch() {
        balance += ATTEMPTS_PER_SEARCH;
    }

    /** Returns how many of {@code requestedCount} attempts may start, and charges for them. */
    synchronized int withdrawAttempts(int requestedCount) {
        long nowMillis = runtime.readTimerMillis();
        balance = Math.min(CAPACITY, balance + ATTEMPTS_PER_SECOND * (nowMillis - refillMillis) / 1e3);
        refillMillis = nowMillis;
        int grantedCount = Math.min(requestedCount, (int) balance);
        balance -= grantedCount;
        return grantedCount;
    }
}
