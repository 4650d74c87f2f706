package com.finchpost.replica.repair;

import com.finchpost.server.HttpException;
import com.finchpost.server.Response;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Runs a few repair requests at a time, and takes waiting ones from each client in turn. Thread-safe. */
final class RepairScheduler {
    private final Executor executor;
    private final int maxRunningCount;
    private final Duration queueTimeout;

    // Both guarded by this. The iteration order of the keys is the order of turns.
    private final SetMultimap<Integer, CompletableFuture<Boolean>> permitsBySlot = LinkedHashMultimap.create();
    private int runningCount;

    RepairScheduler(Executor executor, int maxRunningCount, Duration queueTimeout) {
        this.executor = executor;
        this.maxRunningCount = maxRunningCount;
        this.queueTimeout = queueTimeout;
    }

    /** Runs {@code handler}, or fails with status 503 if it has not started within the queue timeout. Does not block. */
    CompletableFuture<Response> submitRequest(int clientSlot, Callable<Response> handler) {
        CompletableFuture<Boolean> permit = new CompletableFuture<>();
        CompletableFuture<Response> response = permit.thenCompose(granted -> {
            if (granted) {
                return CompletableFuture.supplyAsync(() -> runHandler(handler), executor);
            }
            synchronized (this) {
                permitsBySlot.remove(clientSlot, permit);
            }
            throw new HttpException(503, "node is serving " + maxRunningCount + " repair requests");
        });
        synchronized (this) {
            permitsBySlot.put(clientSlot, permit);
        }
        grantPermits();
        var _ = permit.completeOnTimeout(false, queueTimeout.toNanos(), TimeUnit.NANOSECONDS);
        return response;
    }

    private Response runHandler(Callable<Response> handler) {
        try {
            return handler.call();
        } catch (Exception e) {
            throw new CompletionException(e);
        } finally {
            synchronized (this) {
                runningCount--;
            }
            grantPermits();
        }
    }

    private synchronized void grantPermits() {
        while (runningCount < maxRunningCount && !permitsBySlot.isEmpty()) {
            Integer slot = permitsBySlot.keySet().iterator().next();
            List<CompletableFuture<Boolean>> permits = List.copyOf(permitsBySlot.removeAll(slot));
            permitsBySlot.putAll(slot, permits.subList(1, permits.size()));
            if (permits.getFirst().complete(true)) {
                runningCount++;
            }
        }
    }
}
