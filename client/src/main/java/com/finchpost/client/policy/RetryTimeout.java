package com.finchpost.client.policy;

/**
 * The least time between a client's retries, like TCP's retransmission timeout. Silence does not tell a lost node from a queue on
 * the client's own link, but an answer that arrives late does: the retries beside it only lengthened that queue. So a late answer
 * raises the timeout, and timely ones lower it to 0, where the {@link LookupSchedule} alone applies.
 */
final class RetryTimeout {
    /** A lookup on a new connection passes the queue this many times. */
    private static final int RESPONSE_FACTOR = 3;

    /** A late answer is remembered for this multiple of its response time, and at most {@link #MAX_MEMORY_MILLIS}. */
    private static final int MEMORY_FACTOR = 60;

    private static final long MAX_MEMORY_MILLIS = 60_000;

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private long timeoutMillis;
    private long memoryEndMillis;
    private long retriedMillis;

    /** The latest start of an attempt that was answered within {@code roundMillis}. */
    private long timelyStartMillis;

    RetryTimeout(PolicyContext context) {
        this.context = context;
        parameters = context.parameters;
    }

    /** Returns 0 after a refusal, because the {@link CircuitBreaker} then paces the retries. */
    long getMillis() {
        return wasRecentlyLate() && !context.breaker.wasRecentlyRefused() ? timeoutMillis : 0;
    }

    boolean isRaised() {
        return getMillis() > 0;
    }

    /**
     * Returns the time until {@code search} or the client has had no answer for the maximum timeout. No wait for the timeout
     * lasts longer, or every lookup with a deadline of 10 s would end before it.
     */
    long computeMaxWaitMillis(Search search) {
        return Math.max(0, 2L * parameters.maxDelayMillis() - context.computeStallMillis(search));
    }

    /** Returns whether one of the recent answers was late. */
    boolean wasRecentlyLate() {
        return context.nowMillis < memoryEndMillis;
    }

    /** Returns whether the timeout rests on answers that took over twice {@code roundTripMillis}. */
    boolean exceedsRoundTrip(long roundTripMillis) {
        return getMillis() > 2 * RESPONSE_FACTOR * roundTripMillis;
    }

    /** Records the authentic answer of an attempt that started at {@code startMillis}. */
    void recordVerified(long startMillis) {
        if (context.nowMillis - startMillis <= parameters.roundMillis()) {
            timelyStartMillis = Math.max(timelyStartMillis, startMillis);
        }
    }

    /** Records the response time of a winning attempt, whose sample the {@link LatencyEstimator} already has. */
    void recordResponse(long responseMillis) {
        long loweredMillis = getMillis() * 3 / 4;
        timeoutMillis = 2 * loweredMillis < parameters.roundMillis() ? 0 : loweredMillis;
        // The cold delay grows with a lasting queue, but no distance explains two rounds.
        if (responseMillis > Math.min(context.latency.getColdDelayMillis(), 2L * parameters.roundMillis())) {
            // A single short delay is usually a lost packet or a slow forward.
            if (wasRecentlyLate() || responseMillis > parameters.roundMillis()) {
                timeoutMillis = Math.min(
                        Math.max(timeoutMillis, RESPONSE_FACTOR * responseMillis), 2L * parameters.maxDelayMillis());
            }
            memoryEndMillis = Math.max(
                    memoryEndMillis, context.nowMillis + Math.min(MEMORY_FACTOR * responseMillis, MAX_MEMORY_MILLIS));
        }
    }

    /**
     * Allows one round per timeout for all lookups together, and from three times {@code roundMillis} one attempt.
     */
    boolean allowsRetry(Search search) {
        long intervalMillis = Math.max(getMillis(), computeInitialMillis());
        if (intervalMillis == 0 || search.attemptsByUrl.isEmpty() || context.breaker.wasRecentlyRefused()) {
            return true;
        }
        // No queue on the link explains a silence that a later request has overtaken.
        if (search.attemptsByUrl.values().stream()
                .allMatch(attempt -> attempt.startMillis + parameters.roundMillis() <= timelyStartMillis)) {
            return true;
        }
        if (retriedMillis == context.nowMillis) {
            return getMillis() < 3L * parameters.roundMillis();
        }
        long latestMillis = context.nowMillis - intervalMillis;
        return retriedMillis <= latestMillis
                && (computeMaxWaitMillis(search) == 0
                        || search.attemptsByUrl.values().stream()
                                .allMatch(attempt -> attempt.startMillis <= latestMillis));
    }

    void recordRetry() {
        retriedMillis = context.nowMillis;
    }

    /** A client that has never had an answer knows nothing about its link, so after the failover it backs off exponentially. */
    private long computeInitialMillis() {
        return context.latency.samplesMillis.isEmpty() && context.stallMillis >= 2L * parameters.roundMillis()
                ? Math.min(context.stallMillis * 3 / 4, 2L * parameters.maxDelayMillis())
                : 0;
    }
}
