package com.finchpost.mirror.holder;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** An exponential delay with jitter. Not thread-safe. */
public final class Backoff {
    private static final int MAX_DOUBLINGS = 6;

    private int delayCount;
    private long endNanos = System.nanoTime();

    public boolean isActive() {
        return System.nanoTime() - endNanos < 0;
    }

    /** Starts a delay of {@code initial}, doubled for each earlier call. Calls during a delay count once. */
    public void startNextDelay(Duration initial, Duration maximum) {
        if (!isActive()) {
            delayCount++;
        }
        int doublings = Math.clamp(delayCount - 1L, 0, MAX_DOUBLINGS);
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

    /** Ends the active delay after at most {@code maximum}. */
    void limitDelay(Duration maximum) {
        long nowNanos = System.nanoTime();
        endNanos = nowNanos + Math.min(endNanos - nowNanos, maximum.toNanos());
    }

    /** Returns the next delay to its initial length. An active delay continues. */
    public void resetDelay() {
        delayCount = 0;
    }
}
