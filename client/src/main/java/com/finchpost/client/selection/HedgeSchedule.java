package com.finchpost.client.selection;

/**
 * When one search hedges, and how widely. The early hedges serve the tail latency and draw on the client's retry
 * budget. The late ones guarantee progress: they grow without a budget, but in only one search of a client at a time,
 * and only while mirrors are failing rather than slow. Times are milliseconds since the search started.
 */
final class HedgeSchedule implements AutoCloseable {
    private static final int[] EARLY_SIZES = {2, 6};

    /** The last size repeats. */
    private static final int[] LATE_SIZES = {2, 2, 2, 2, 4, 4, 8, 8, 16, 16, 32, 32, 64};

    /** Enough for a response from another region on a new connection. */
    private static final long MIN_LATE_INTERVAL_MILLIS = 500;

    /** More than the preferred mirrors, whose connections may have died together. */
    private static final int CONGESTED_ATTEMPT_COUNT = 4;

    private final RetryBudget budget;
    private final SearchPlan plan;
    private long dueMillis;
    private int hedgeCount;
    private int lateSizeIndex;
    private boolean holdsPermit;

    HedgeSchedule(RetryBudget budget, SearchPlan plan) {
        this.budget = budget;
        this.plan = plan;
        dueMillis = plan.firstHedgeMillis();
        budget.recordSearch();
    }

    long getDueMillis() {
        return dueMillis;
    }

    int getHedgeCount() {
        return hedgeCount;
    }

    /**
     * Returns the size of the hedge that is due, and schedules the next.
     *
     * @param unansweredCount the recent attempts that wait on an established connection
     */
    int takeHedge(long nowMillis, long unansweredCount) {
        int index = hedgeCount++;
        boolean nextIsLate = hedgeCount >= EARLY_SIZES.length;
        dueMillis = nowMillis + Math.max(plan.coldResponseMillis(), nextIsLate ? MIN_LATE_INTERVAL_MILLIS : 0);
        if (unansweredCount >= CONGESTED_ATTEMPT_COUNT) {
            return 0;
        }
        if (index < EARLY_SIZES.length) {
            return budget.withdrawAttempts(EARLY_SIZES[index]);
        }
        holdsPermit = holdsPermit || budget.lateHedgePermit.tryAcquire();
        return holdsPermit ? LATE_SIZES[Math.min(lateSizeIndex++, LATE_SIZES.length - 1)] : 1;
    }

    @Override
    public void close() {
        if (holdsPermit) {
            budget.lateHedgePermit.release();
        }
    }
}
