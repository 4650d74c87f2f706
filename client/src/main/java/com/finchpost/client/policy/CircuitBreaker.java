package com.finchpost.client.policy;

/**
 * Paces the retries of all lookups of a client while nodes refuse them. Refusals raise a score, and answers lower it. From
 * {@link #OPEN_SCORE} on, the client retries once per round, and each refused retry suspends the others for a backoff. A
 * request to a lost node costs the network nothing, so only a series of silent retries starts a backoff. A lookup's first attempt
 * is always sent.
 */
final class CircuitBreaker {
    /** A closed connection may be a shed one, but also an offline host, so outside an overload it counts half. */
    private static final int BUSY_SCORE = 2;

    /** One refusal may come from a faulty mirror, or concern only its query. */
    private static final int OVERLOAD_SCORE = 2 * BUSY_SCORE;

    private static final int OPEN_SCORE = 3 * BUSY_SCORE;
    private static final int MAX_SCORE = 6 * BUSY_SCORE;
    private static final long MAX_BACKOFF_MILLIS = 8_000;

    /** A client that no node has told "busy" may lack any connection, so only this many refusals double its backoff. */
    private static final int STEPS_PER_DOUBLING = 2;

    /** Once its own mirror and a failover have refused it in a confirmed overload, a lookup cannot be timely anyway. */
    private static final int CONFIRMED_DOUBLING_COUNT = 2;

    private static final int MAX_STEP_COUNT = 4 * STEPS_PER_DOUBLING;

    /** This many consecutive silent retries are each replaced after one round, unless queues or closed connections show a real overload. */
    private static final int PROMPT_RETRY_COUNT = 8;

    private final PolicyContext context;
    private int score;
    private int backoffStepCount;

    /** The retries since the breaker opened or one was refused. */
    private int silentRetryCount;

    /** Whether a node has said "busy" since the last answer. */
    private boolean wasBusy;

    /** Whether a node has closed a connection since the last answer. */
    private boolean wasClosed;

    /** Whether the last answer came from a long queue. */
    private boolean wasNearlyFull;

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

    /** Returns whether the breaker is open although no failover has been refused, so that only the region may be busy. */
    boolean awaitsFailover() {
        return isOpen() && backoffStepCount == 0;
    }

    /** Returns whether a node was busy or closed the connection within {@code overloadMillis}. */
    boolean wasRecentlyRefused() {
        return context.nowMillis < refusalEndMillis;
    }

    /** Returns whether nodes have said that they are busy or nearly so, and refusals have continued since. */
    boolean isOverloaded() {
        return context.nowMillis < busyEndMillis;
    }

    /** Returns whether the overload rests on more than closed connections since an answer that had no long queue. */
    boolean isOverloadConfirmed() {
        return isOverloaded() && (wasBusy || wasNearlyFull);
    }

    /** An old lookup waits longer, so that an overloaded network spends its capacity on answers that are still timely. */
    boolean allowsRetry(Search search) {
        long ageMillis = context.nowMillis - search.startMillis;
        // An overloaded node would have refused the lookup by now.
        if (!isOpen()
                || (context.refusedMillis < search.startMillis
                        && !search.attemptsByUrl.isEmpty()
                        && ageMillis >= 2L * context.parameters.roundMillis())) {
            return true;
        }
        boolean isLate = ageMillis > context.parameters.roundMillis();
        return context.nowMillis >= (isLate ? Math.max(retryMillis, lateRetryMillis) : retryMillis);
    }

    void recordRetry() {
        silentRetryCount = isOpen() ? silentRetryCount + 1 : 0;
        if (isOpen()) {
            // A client that sees handshakes can tell a shed connection from a refused one, as while it was offline.
            boolean wasShed = wasClosed && (isOverloaded() || context.parameters.preflightThreshold() > 0);
            int doublingCount = Math.clamp(
                    silentRetryCount - (context.latency.isLoaded() || wasShed ? 1 : PROMPT_RETRY_COUNT), 0, 4);
            retryMillis = context.nowMillis
                    + Math.min((long) context.parameters.roundMillis() << doublingCount, MAX_BACKOFF_MILLIS);
        }
    }

    /** @param startsBackoff whether the refusal shows more than that the client's own mirrors are still busy */
    void recordRefusal(boolean isBusy, boolean startsBackoff) {
        long nowMillis = context.nowMillis;
        long overloadMillis = context.parameters.overloadMillis();
        if (nowMillis >= refusalEndMillis + overloadMillis) {
            score = 0;
            backoffStepCount = 0;
        }
        wasBusy |= isBusy;
        wasClosed |= !isBusy;
        score = Math.min(score + (isBusy || isOverloaded() ? BUSY_SCORE : 1), MAX_SCORE);
        refusalEndMillis = nowMillis + overloadMillis;
        if (isOverloaded() || (isBusy && score >= OVERLOAD_SCORE)) {
            recordOverload();
        }
        boolean isConfirmed = isOverloadConfirmed();
        if (startsBackoff && (isOpen() || isConfirmed)) {
            score = Math.max(score, OPEN_SCORE);
            int doublingCount = backoffStepCount / STEPS_PER_DOUBLING + (isConfirmed ? CONFIRMED_DOUBLING_COUNT : 0);
            long backoffMillis = Math.min((2L * context.parameters.roundMillis()) << doublingCount, MAX_BACKOFF_MILLIS);
            backoffStepCount = Math.min(backoffStepCount + (isConfirmed ? STEPS_PER_DOUBLING : 1), MAX_STEP_COUNT);
            retryMillis = nowMillis + backoffMillis / 2 + context.random.drawInteger(backoffMillis);
            silentRetryCount = 0;
            lateRetryMillis = retryMillis + (wasBusy ? backoffMillis / 2 : 0);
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
        backoffStepCount = isLoaded ? Math.max(0, backoffStepCount - STEPS_PER_DOUBLING) : 0;
        wasBusy = false;
        wasClosed = false;
        wasNearlyFull = isLoaded;
    }
}
