package com.finchpost.client.policy;

/**
 * Paces the retries of all lookups of a client while nodes refuse them. Refusals raise a score, and answers lower it. From
 * {@link #OPEN_SCORE} on, each retry suspends the others for a backoff. A lookup's first attempt is always sent, and its
 * refusal suspends the retries of older lookups, so that an overloaded network spends its capacity on answers that are still timely.
 */
final class CircuitBreaker {
    /** A closed connection may be a shed one, but also an offline host, so it counts half, and only up to {@link #OPEN_SCORE}. */
    private static final int BUSY_SCORE = 2;

    private static final int OPEN_SCORE = 3 * BUSY_SCORE;
    private static final int MAX_SCORE = 6 * BUSY_SCORE;
    private static final long MAX_BACKOFF_MILLIS = 30_000;

    private final PolicyContext context;
    private int score;
    private int retryScore;
    private long retryMillis;
    private long lateRetryMillis;
    private long refusalEndMillis;
    private long busyEndMillis;

    CircuitBreaker(PolicyContext context) {
        this.context = context;
    }

    boolean isOpen() {
        return score >= OPEN_SCORE && context.nowMillis < refusalEndMillis + context.parameters.overloadMillis();
    }

    /** Returns whether a node was busy or closed the connection within {@code overloadMillis}. */
    boolean wasRecentlyRefused() {
        return context.nowMillis < refusalEndMillis;
    }

    /** Returns whether a node has said that it is busy or nearly so, and refusals have continued since. */
    boolean isOverloaded() {
        return context.nowMillis < busyEndMillis;
    }

    boolean allowsRetry(Search search) {
        // A lookup may replace one failover attempt whose node is silent.
        if (!isOpen()
                || search.attemptsByUrl.values().stream()
                                .filter(attempt -> attempt.isFailover)
                                .count()
                        == 1) {
            return true;
        }
        boolean isLate = context.nowMillis - search.startMillis > context.parameters.roundMillis();
        return context.nowMillis >= (isLate ? Math.max(retryMillis, lateRetryMillis) : retryMillis);
    }

    void recordRetry() {
        if (isOpen()) {
            // Refused first attempts show only that the same mirrors are still busy, so they do not lengthen this
            // backoff.
            retryScore = Math.min(Math.max(retryScore + BUSY_SCORE, OPEN_SCORE), score);
            retryMillis = context.nowMillis + drawBackoffMillis(retryScore);
        } else {
            retryScore = 0;
        }
    }

    void recordRefusal(boolean isBusy) {
        long nowMillis = context.nowMillis;
        long overloadMillis = context.parameters.overloadMillis();
        if (nowMillis >= refusalEndMillis + overloadMillis) {
            score = 0;
        }
        score = isBusy ? Math.min(score + BUSY_SCORE, MAX_SCORE) : Math.max(score, Math.min(score + 1, OPEN_SCORE));
        refusalEndMillis = nowMillis + overloadMillis;
        if (isBusy || isOverloaded()) {
            recordOverload();
        }
        if (isOpen()) {
            lateRetryMillis = nowMillis + drawBackoffMillis(score);
        }
    }

    void recordOverload() {
        busyEndMillis = context.nowMillis + context.parameters.overloadMillis();
    }

    /**
     * An answer from a long queue does not show that the overload has ended.
     *
     * @param hasWonRace whether a node that was asked at the same time has refused, which by itself shows only a faulty node
     */
    void recordAnswer(boolean isLoaded, boolean hasWonRace) {
        if (hasWonRace && !isLoaded && score <= BUSY_SCORE) {
            refusalEndMillis = 0;
            busyEndMillis = 0;
        }
        score = isLoaded ? Math.max(0, score - BUSY_SCORE) : score / 4;
    }

    private long drawBackoffMillis(int backoffScore) {
        long backoffMillis =
                Math.min((2L * context.parameters.roundMillis()) << (backoffScore - OPEN_SCORE), MAX_BACKOFF_MILLIS);
        return backoffMillis / 2 + context.random.drawInteger(backoffMillis);
    }
}
