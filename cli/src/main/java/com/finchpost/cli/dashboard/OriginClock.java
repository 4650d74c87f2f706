package com.finchpost.cli.dashboard;

import com.google.common.base.Ticker;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * This machine's clock, raised to the newest root's timestamp plus the time since its arrival. A slow clock would
 * otherwise make roots look younger than they are, and hide that signing has stopped. Thread-safe.
 */
final class OriginClock {
    private final InstantSource wallClock;
    private final Ticker ticker;
    private long timestampMillis;
    private long arrivalNanos;

    OriginClock(InstantSource wallClock, Ticker ticker) {
        this.wallClock = wallClock;
        this.ticker = ticker;
        arrivalNanos = ticker.read();
    }

    /** Replaces the earlier timestamp, even by a lower one, because a stolen key may have signed any. */
    synchronized void recordTimestamp(long newTimestampMillis) {
        timestampMillis = newTimestampMillis;
        arrivalNanos = ticker.read();
    }

    long estimateMillis() {
        return Math.max(wallClock.millis(), computeLowerBoundMillis());
    }

    /** Returns how far this machine's clock is at least behind. */
    long getLagMillis() {
        return Math.max(0, computeLowerBoundMillis() - wallClock.millis());
    }

    private synchronized long computeLowerBoundMillis() {
        return timestampMillis + TimeUnit.NANOSECONDS.toMillis(ticker.read() - arrivalNanos);
    }
}
