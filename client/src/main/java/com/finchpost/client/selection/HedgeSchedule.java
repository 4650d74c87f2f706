package com.finchpost.client.selection;

/** When one search may start further attempts. Times are milliseconds since the search started. Not thread-safe. */
abstract sealed class HedgeSchedule implements AutoCloseable permits LookupSchedule, TimeSchedule {
    /** The first two hedges serve the tail latency. The later ones guarantee progress. */
    static final int EARLY_HEDGE_COUNT = 2;

    /** Enough for a response from another region on a new connection. */
    private static final long MIN_LATE_INTERVAL_MILLIS = 500;

    final SearchPlan plan;
    private long dueMillis;
    private int hedgeCount;

    HedgeSchedule(SearchPlan plan) {
        this.plan = plan;
        dueMillis = plan.firstHedgeMillis();
    }

    final long getDueMillis() {
        return dueMillis;
    }

    final int getHedgeCount() {
        return hedgeCount;
    }

    /** Returns whether the hedge that is due waits for the response on a connection that has just been established. */
    final boolean tryPostponeHedge(long nowMillis, PendingAttempts.Unanswered unanswered) {
        long responseDueMillis = unanswered.lastConnectStartMillis() + plan.coldResponseMillis();
        if (hedgeCount >= EARLY_HEDGE_COUNT || unanswered.newConnectionCount() == 0 || nowMillis >= responseDueMillis) {
            return false;
        }
        dueMillis = responseDueMillis;
        return true;
    }

    final void restartDelay(long nowMillis) {
        dueMillis = nowMillis + plan.firstHedgeMillis();
    }

    /** Returns the size of the hedge that is due, and schedules the next. */
    final int takeHedge(long nowMillis, PendingAttempts.Unanswered unanswered) {
        hedgeCount++;
        dueMillis = nowMillis
                + (hedgeCount < EARLY_HEDGE_COUNT
                        ? plan.firstHedgeMillis()
                        : Math.max(plan.coldResponseMillis(), MIN_LATE_INTERVAL_MILLIS));
        return sizeHedge(nowMillis, unanswered);
    }

    /** Returns whether the hedge just taken goes to other regions. */
    boolean suspectsBlackout() {
        return false;
    }

    /** Returns whether so many mirrors have been silent that the origin's turn comes early. */
    boolean suspectsTotalBlackout() {
        return false;
    }

    abstract int sizeHedge(long nowMillis, PendingAttempts.Unanswered unanswered);

    /** Returns whether another mirror is asked at once, after a mirror's {@code failure}. */
    abstract boolean takeReplacement(AttemptException failure);

    /** Returns whether an origin request that is due may start. */
    abstract boolean allowsOrigin(boolean originIsPending);

    /** Returns whether an attempt may open a connection to a mirror now. */
    boolean tryStartConnection(long nowMillis) {
        return true;
    }

    /** Returns whether the hedge just taken asks a connected preferred mirror again. */
    boolean repeatsPreferred() {
        return false;
    }

    /** Notes that a lookup has an answer, and returns whether it is the first. */
    boolean recordFirstAnswer() {
        return false;
    }

    /** Returns whether the search should end without having asked every node. */
    boolean isAbandoned(long nowMillis) {
        return false;
    }

    @Override
    public void close() {}
}
