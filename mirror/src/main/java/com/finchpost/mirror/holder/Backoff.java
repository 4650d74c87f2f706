package com.finchpost.mirror.holder;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** An exponential delay with jitter. Not thread-safe. */
final class Backoff {
    private static final int MAX_DOUBLINGS = 6;

    private int failureCount;
    private long endNanos = System.nanoTime();

    boolean isActive() {
        return System.nanoTime() - endNanos < 0;
    }

    /** Starts a delay of {@code initial}, doubled for each earlier failure. Concurrent failures count once. */
    void recordFailure(Duration initial, Duration maximum) {
        if (!isActive()) {
            failureCount++;
        }
        int doublings = Math.clamp(failureCount - 1L, 0, MAX_DOUBLINGS);
        startDelay(Duration.ofNanos(Math.min(initial.toNanos() << doublings, maximum.toNanos())));
    }

    /** Starts a delay of 75 to 100% of {@code delay}, unless a longer one is active. */
    void startDelay(Duration delay) {
        long candidateNanos = System.nanoTime()
                + (long) (delay.toNanos() * ThreadLocalRandom.current().nextDouble(0.75, 1));
        if (candidateNanos - endNanos > 0) {
            endNanos = candidateNanos;
        }
    }

    /** Returns the next delay to its initial length. An active delay continues. */
    void resetFailures() {
        failureCount = 0;
    }
}
