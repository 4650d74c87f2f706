package com.finchpost.replica.repair;

import java.time.Duration;

/**
 * Limits the parallel steps of a {@link RepairRunner} by their duration. A step over an older copy takes three round trips
 * for half a response, so a long link needs many. On a full link further steps only queue, until they time out.
 * Thread-safe.
 */
final class StepWindow {
    /** A step takes about a second at 150 ms and 1% loss. */
    static final Duration TARGET_DURATION = Duration.ofMillis(1_500);

    private int size = RepairRunner.BASE_PARALLEL_STEPS;

    synchronized int getSize() {
        return size;
    }

    /** A step that failed or ran in a window with free slots says nothing in favour of a larger one. */
    synchronized void recordStep(Duration duration, boolean isVerified, int runningCount) {
        if (!isVerified || duration.compareTo(TARGET_DURATION) > 0) {
            size = Math.max(size - 1, RepairRunner.BASE_PARALLEL_STEPS);
        } else if (runningCount >= size) {
            size = Math.min(size + 1, RepairRunner.MAX_PARALLEL_STEPS);
        }
    }
}
