package com.finchpost.client.selection;

/**
 * Spaces one client's new connections to mirrors once several have been shed. Even a refused connection costs a mirror
 * about as many packets as an answer, so unpaced retries displace the answers (journal/admission-control.md). Thread-safe.
 */
final class ConnectionBackoff {
    /** One full mirror says nothing about the others. */
    private static final int MIN_FAILURE_COUNT = 2;

    private static final long FIRST_DELAY_MILLIS = 500;
    private static final int MAX_DOUBLINGS = 3;
    private static final long IDLE_RESET_MILLIS = 10_000;

    private final SearchRuntime runtime;
    private int failureCount;
    private long delayEndMillis;

    ConnectionBackoff(SearchRuntime runtime) {
        this.runtime = runtime;
        delayEndMillis = runtime.readTimerMillis();
    }

    /** Returns whether a connection may start now. If so, the next must wait, even while this one has no outcome. */
    synchronized boolean tryStartConnection() {
        long idleMillis = runtime.readTimerMillis() - delayEndMillis;
        if (idleMillis < 0) {
            return false;
        }
        if (idleMillis > IDLE_RESET_MILLIS) {
            failureCount = 0;
        }
        startDelay();
        return true;
    }

    /** Returns whether several connections have failed since the last one that brought an answer. */
    synchronized boolean suspectsOverload() {
        return failureCount >= MIN_FAILURE_COUNT && runtime.readTimerMillis() - delayEndMillis <= IDLE_RESET_MILLIS;
    }

    synchronized boolean isActive() {
        return runtime.readTimerMillis() < delayEndMillis;
    }

    synchronized void recordFailure() {
        failureCount = Math.min(failureCount + 1, MIN_FAILURE_COUNT + MAX_DOUBLINGS);
        startDelay();
    }

    synchronized void recordSuccess() {
        failureCount = 0;
        startDelay();
    }

    private void startDelay() {
        delayEndMillis = runtime.readTimerMillis();
        if (failureCount >= MIN_FAILURE_COUNT) {
            long meanMillis = FIRST_DELAY_MILLIS << (failureCount - MIN_FAILURE_COUNT);
            delayEndMillis += meanMillis / 2 + runtime.getRandom().nextLong(meanMillis);
        }
    }
}
