package com.finchpost.client.selection;

/**
 * The schedule of a lookup. A dead mirror and an overloaded one can look alike, so every extra attempt needs either
 * the client's retry budget or its one permit (journal/failover.md).
 */
final class LookupSchedule extends HedgeSchedule {
    private static final int BLACKOUT_HEDGE_SIZE = 6;

    /** From this time, hedges double until they cover every mirror. */
    static final long SWEEP_START_MILLIS = 10_000;

    private static final int MAX_SWEEP_SIZE = 64;

    /** A failure before this time is a refusal or a rejected answer, never a timeout. */
    private static final long FAST_FAILURE_MILLIS = 2_000;

    private static final int MAX_UNBUDGETED_REPLACEMENTS = 32;

    /** A new connection counts twice, and one is necessary, because the old ones may have died together. */
    private static final int CONGESTED_UNANSWERED_COUNT = 4;

    private static final int CONGESTED_BUSY_COUNT = 2;
    private static final int NEW_MIRROR_HEDGE_PERIOD = 5;

    private final SearchContext context;
    private boolean holdsPermit;
    private boolean sentBlackoutHedge;
    private int busyCount;
    private int unbudgetedCount;
    private int sweepSize = 1;

    LookupSchedule(SearchContext context, SearchPlan plan) {
        super(plan);
        this.context = context;
        context.retryBudget.recordSearch();
    }

    @Override
    int sizeHedge(long nowMillis, PendingAttempts.Unanswered unanswered) {
        if (unanswered.newConnectionCount() > 0
                && unanswered.count() + unanswered.newConnectionCount() >= CONGESTED_UNANSWERED_COUNT) {
            return 0;
        }
        if (getHedgeCount() <= EARLY_HEDGE_COUNT) {
            return busyCount >= CONGESTED_BUSY_COUNT
                    ? 0
                    : context.retryBudget.withdrawAttempts(sizeEarlyHedge(unanswered));
        }
        if (!tryAcquirePermit()) {
            return context.retryBudget.withdrawAttempts(1);
        }
        if (nowMillis >= SWEEP_START_MILLIS) {
            sweepSize = Math.min(2 * sweepSize, MAX_SWEEP_SIZE);
        }
        return sweepSize;
    }

    @Override
    boolean takeReplacement(long nowMillis, AttemptException failure) {
        if (failure.isBusy()) {
            return ++busyCount < CONGESTED_BUSY_COUNT && context.retryBudget.withdrawAttempts(1) > 0;
        }
        if (nowMillis < FAST_FAILURE_MILLIS && unbudgetedCount < MAX_UNBUDGETED_REPLACEMENTS && tryAcquirePermit()) {
            unbudgetedCount++;
            return true;
        }
        return context.retryBudget.withdrawAttempts(1) > 0;
    }

    /** In an overload, a second request on an open connection succeeds as often as a handshake, and costs far less. */
    @Override
    boolean repeatsPreferred() {
        return busyCount >= CONGESTED_BUSY_COUNT && sweepSize == 1 && getHedgeCount() % NEW_MIRROR_HEDGE_PERIOD != 0;
    }

    @Override
    boolean allowsOrigin(boolean originIsPending) {
        return !originIsPending && (plan.firstNodes().isEmpty() || context.hasOriginShortcut() || tryAcquirePermit());
    }

    @Override
    public void close() {
        if (holdsPermit) {
            context.searchPermit.release();
        }
    }

    private int sizeEarlyHedge(PendingAttempts.Unanswered unanswered) {
        int size = getHedgeCount() == 1
                ? Math.max(plan.firstHedgeSize(), context.selector.countRacedRegions())
                : (unanswered.newConnectionCount() > 0 ? 1 : 2);
        if (!sentBlackoutHedge && suspectsBlackout(unanswered)) {
            sentBlackoutHedge = true;
            return Math.max(size, BLACKOUT_HEDGE_SIZE);
        }
        return size;
    }

    private boolean tryAcquirePermit() {
        holdsPermit = holdsPermit || context.searchPermit.tryAcquire();
        return holdsPermit;
    }
}
