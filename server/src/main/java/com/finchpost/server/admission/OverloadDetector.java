package com.finchpost.server.admission;

import com.finchpost.transport.TokenBucket;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells an operator whether the node has recently refused more than a few requests. Thread-safe. */
final class OverloadDetector {
    private static final int TOLERATED_BURST = 100;
    private static final int TOLERATED_REFUSALS_PER_SECOND = 5;
    private static final long REPORT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final LongSupplier nanoTime;
    private final TokenBucket toleratedRefusals;
    private volatile long reportEndNanos;

    OverloadDetector(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        toleratedRefusals = new TokenBucket(TOLERATED_BURST, TOLERATED_REFUSALS_PER_SECOND, nanoTime);
        reportEndNanos = nanoTime.getAsLong();
    }

    void recordRefusal() {
        if (!toleratedRefusals.tryAcquire(1)) {
            reportEndNanos = nanoTime.getAsLong() + REPORT_NANOS;
        }
    }

    boolean isOverloaded() {
        return nanoTime.getAsLong() - reportEndNanos < 0;
    }
}
