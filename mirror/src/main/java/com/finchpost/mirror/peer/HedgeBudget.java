package com.finchpost.mirror.peer;

import com.finchpost.transport.TokenBucket;
import java.util.function.LongSupplier;

/**
 * Limits hedged requests to a share of the first requests. When every holder is slow or busy, the cause is overload, and
 * unlimited hedging would multiply it. Thread-safe.
 */
final class HedgeBudget {
    /** Covers the requests in flight to a holder that fails, and the first races after a start. */
    static final int MAX_TOKENS = 100;

    private static final double TOKENS_PER_REQUEST = 0.25;

    /** Lets a mirror with little traffic hedge every request. */
    private static final double TOKENS_PER_SECOND = 10;

    private final TokenBucket tokens;

    HedgeBudget(LongSupplier nanoTime) {
        tokens = new TokenBucket(MAX_TOKENS, TOKENS_PER_SECOND, nanoTime);
    }

    void recordRequest() {
        tokens.addTokens(TOKENS_PER_REQUEST);
    }

    boolean tryAcquireToken() {
        return tokens.tryAcquire(1);
    }
}
