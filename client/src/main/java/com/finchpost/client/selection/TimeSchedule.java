package com.finchpost.client.selection;

/**
 * The schedule of a time search. Until a lookup has an answer, the search only follows the lookups to their nodes, so
 * it is limited by their retry budget and opens no connection of its own.
 */
final class TimeSchedule extends HedgeSchedule {
    private static final long MAX_FOLLOWING_MILLIS = 10_000;
    private static final int MAX_HEDGE_SIZE = 16;

    private boolean hasAnswer;
    private int hedgeSize = 1;

    TimeSchedule(SearchPlan plan) {
        super(plan);
    }

    @Override
    int sizeHedge(long nowMillis, PendingAttempts.Unanswered unanswered) {
        if (!hasAnswer) {
            return 0;
        }
        hedgeSize = Math.min(2 * hedgeSize, MAX_HEDGE_SIZE);
        return hedgeSize;
    }

    @Override
    boolean takeReplacement(AttemptException failure) {
        return hasAnswer && !failure.isBusy();
    }

    @Override
    boolean allowsOrigin(boolean originIsPending) {
        return hasAnswer;
    }

    @Override
    boolean recordFirstAnswer() {
        boolean isFirst = !hasAnswer;
        hasAnswer = true;
        return isFirst;
    }

    @Override
    boolean isAbandoned(long nowMillis) {
        return !hasAnswer && nowMillis >= MAX_FOLLOWING_MILLIS;
    }
}
