package com.finchpost.origin.apply;

import com.finchpost.consensus.ReplicatedLog;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets unauthenticated requests share barriers, so that they append a bounded number of log entries. Thread-safe. */
public final class SharedBarrier {
    private static final int MAX_BARRIERS_PER_SECOND = 10;

    private final RateLimiter limiter = RateLimiter.create(MAX_BARRIERS_PER_SECOND);
    private final ReplicatedLog log;

    /** The result of the barrier that has not started yet. A running one can precede a new caller's request. */
    private @Nullable CompletableFuture<Boolean> pendingResult;

    SharedBarrier(ReplicatedLog log) {
        this.log = log;
    }

    /** Completes with true once this node has applied every entry that was committed before the call, or false on failure. */
    synchronized CompletableFuture<Boolean> requestBarrier() {
        if (pendingResult == null) {
            pendingResult = CompletableFuture.supplyAsync(this::runBarrier, Thread::startVirtualThread);
        }
        return pendingResult;
    }

    private boolean runBarrier() {
        limiter.acquire();
        synchronized (this) {
            pendingResult = null;
        }
        try {
            log.awaitCommittedEntries();
            return true;
        } catch (IOException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
