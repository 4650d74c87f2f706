package com.finchpost.replica.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.server.HttpException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Shares an origin node's spare feed budget among mirrors that hold no slot. The mirror that has recently received the
 * fewest bytes goes first, so one that asks constantly yields to one that asks rarely. Thread-safe.
 */
final class FallbackQueue {
    /** Small batches keep one download from using the budget of several versions. */
    private static final int MAX_BATCH_BYTES = 256 * 1024;

    private static final long MAX_WAIT_MILLIS = 3_000;

    /** Halves a mirror's recorded usage in about 700 versions. */
    private static final double USAGE_DECAY_PER_VERSION = 0.999;

    private record Waiter(
            String mirrorId,
            double usage,
            int tieBreaker,
            Map<Integer, Long> firstVersions,
            CompletableFuture<List<Payload>> batch) {}

    private final FeedLog log;
    private final ScheduledExecutorService scheduler;
    private final Map<String, Double> usageByMirror = new HashMap<>();
    private final Map<String, Waiter> waitersByMirror = new HashMap<>();

    /** Negative after a batch that exceeded the remaining budget. */
    private double budgetBytes;

    FallbackQueue(FeedLog log, ScheduledExecutorService scheduler) {
        this.log = log;
        this.scheduler = scheduler;
    }

    /** Adds one version's budget. Unused budget accumulates up to {@code maxBudgetBytes}. */
    void addBudget(double byteCount, double maxBudgetBytes) {
        synchronized (this) {
            budgetBytes = Math.min(budgetBytes + byteCount, maxBudgetBytes);
            usageByMirror.replaceAll((_, usage) -> usage * USAGE_DECAY_PER_VERSION);
            usageByMirror.values().removeIf(usage -> usage < 1);
        }
        serveWaiters();
    }

    CompletableFuture<List<Payload>> enqueueRequest(String mirrorId, Map<Integer, Long> firstVersions) {
        Waiter waiter;
        synchronized (this) {
            waiter = new Waiter(
                    mirrorId,
                    usageByMirror.getOrDefault(mirrorId, 0.0),
                    ThreadLocalRandom.current().nextInt(),
                    firstVersions,
                    new CompletableFuture<>());
            if (waitersByMirror.putIfAbsent(mirrorId, waiter) != null) {
                throw new HttpException(429, "mirror " + mirrorId + " already has a queued feed request");
            }
        }
        serveWaiters();
        if (!waiter.batch().isDone()) {
            var _ = scheduler.schedule(() -> expireWaiter(waiter), MAX_WAIT_MILLIS, MILLISECONDS);
        }
        return waiter.batch();
    }

    private void expireWaiter(Waiter waiter) {
        synchronized (this) {
            if (!waitersByMirror.remove(waiter.mirrorId(), waiter)) {
                return;
            }
        }
        waiter.batch().completeExceptionally(new HttpException(429, "the origin's feed budget is exhausted"));
    }

    private void serveWaiters() {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            if (budgetBytes <= 0) {
                return;
            }
            var queue = new PriorityQueue<>(
                    Comparator.comparingDouble(Waiter::usage).thenComparingInt(Waiter::tieBreaker));
            queue.addAll(waitersByMirror.values());
            while (budgetBytes > 0 && !queue.isEmpty()) {
                Waiter waiter = queue.remove();
                waitersByMirror.remove(waiter.mirrorId());
                List<Payload> batch = log.readBatch(waiter.firstVersions(), MAX_BATCH_BYTES);
                double byteCount = (double) Payload.sumLengths(batch);
                budgetBytes -= byteCount;
                usageByMirror.merge(waiter.mirrorId(), byteCount, Double::sum);
                completions.add(() -> waiter.batch().complete(batch));
            }
        }
        completions.forEach(Runnable::run);
    }
}
