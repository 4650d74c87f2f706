package com.finchpost.client.selection;

/**
 * The schedule of a time search. The search follows the lookup to each node, so it needs attempts of its own only once
 * an answer waits for it, or the lookup has probably ended.
 */
final class TimeSchedule extends HedgeSchedule {
    private static final long MAX_FOLLOWING_MILLIS = 10_000;
    private static final int MAX_HEDGE_SIZE = 16;

    private boolean answerIsWaiting;
    private boolean searchesAlone;
    private int hedgeSize = 1;

    TimeSchedule(SearchPlan plan) {
        super(plan);
    }

    @Override
    int sizeHedge(long nowMillis, PendingAttempts.Unanswered unanswered) {
        searchesAlone = answerIsWaiting || nowMillis >= MAX_FOLLOWING_MILLIS;
        if (!searchesAlone) {
            return 0;
        }
        hedgeSize = Math.min(2 * hedgeSize, MAX_HEDGE_SIZE);
        return hedgeSize;
    }

    @Override
    boolean takeReplacement(long nowMillis, AttemptException failure) {
        return answerIsWaiting && !failure.isBusy();
    }

    @Override
    boolean allowsOrigin(boolean originIsPending) {
        return answerIsWaiting || searchesAlone;
    }

    @Override
    void recordWaitingAnswer() {
        answerIsWaiting = true;
    }
}
