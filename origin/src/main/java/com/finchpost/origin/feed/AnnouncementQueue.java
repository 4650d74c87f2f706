package com.finchpost.origin.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.server.HttpException;
import com.finchpost.transport.TokenBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * A token bucket for the announcements that no slot needs. Mirrors without a slot, which ask only when a topic is overdue,
 * go first, and delisted mirrors last; among equals, the least recently served goes first. Thread-safe.
 */
final class AnnouncementQueue {
    static final int MAX_BUDGET_BYTES = 32 * 1024;

    /** With the delay of a repeated announcement, this stays below a mirror's request timeout of 3 s. */
    private static final long MAX_WAIT_MILLIS = 1_500;

    private record Waiter(
            String mirrorId,
            boolean isDelisted,
            boolean holdsSlot,
            long lastSequence,
            int byteCount,
            CompletableFuture<Boolean> admission) {}

    private final ScheduledExecutorService scheduler;
    private final Queue<Waiter> waiters = new PriorityQueue<>(Comparator.comparing(Waiter::isDelisted)
            .thenComparing(Waiter::holdsSlot)
            .thenComparingLong(Waiter::lastSequence));

    /** The value of {@link #servedCount} at each mirror's last announcement. */
    private final Map<String, Long> sequencesByMirror = new HashMap<>();

    private final TokenBucket budgetBytes = TokenBucket.ofCapacity(MAX_BUDGET_BYTES);
    private long servedCount;

    AnnouncementQueue(ScheduledExecutorService scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns the part of {@code offeredBytes} that the bucket has taken. */
    double refillBudget(double offeredBytes) {
        return budgetBytes.addTokens(offeredBytes);
    }

    /** Queues a request until {@link #serveWaiters}. Refuses a second one of the same mirror. */
    synchronized CompletableFuture<?> enqueueRequest(DirectoryEntry mirror, boolean holdsSlot, int byteCount) {
        var waiter = new Waiter(
                mirror.id(),
                mirror.status() == DirectoryEntry.Status.DELISTED,
                holdsSlot,
                sequencesByMirror.getOrDefault(mirror.id(), 0L),
                byteCount,
                new CompletableFuture<>());
        if (waiters.stream().anyMatch(other -> other.mirrorId().equals(mirror.id()))) {
            return CompletableFuture.failedFuture(
                    new HttpException(429, "mirror " + mirror.id() + " already awaits an announcement"));
        }
        waiters.add(waiter);
        var _ = scheduler.schedule(() -> expireWaiter(waiter), MAX_WAIT_MILLIS, MILLISECONDS);
        return waiter.admission();
    }

    /** Admits the waiting requests that the budget covers. */
    void serveWaiters(boolean includesDelisted) {
        List<Waiter> served = new ArrayList<>();
        synchronized (this) {
            while (budgetBytes.getBalance() > 0
                    && !waiters.isEmpty()
                    && (includesDelisted || !waiters.element().isDelisted())) {
                Waiter waiter = waiters.remove();
                budgetBytes.forceAcquire(waiter.byteCount());
                sequencesByMirror.put(waiter.mirrorId(), ++servedCount);
                served.add(waiter);
            }
        }
        served.forEach(waiter -> waiter.admission().complete(true));
    }

    private void expireWaiter(Waiter waiter) {
        synchronized (this) {
            if (!waiters.remove(waiter)) {
                return;
            }
        }
        waiter.admission()
                .completeExceptionally(new HttpException(429, "the origin's announcement budget is exhausted"));
    }
}
