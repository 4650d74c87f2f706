package com.finchpost.origin.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.HttpException;
import com.finchpost.transport.TokenBucket;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Shares an origin node's spare feed budget among mirrors that hold no slot. The mirror that has recently received the
 * fewest bytes per topic goes first, so one that asks constantly yields to one that asks rarely. Shields go before
 * volunteers, whom they supply, and delisted mirrors go last.
 *
 * <p>A batch may exceed the budget, so that a payload of any size leaves the origin. The debt takes only half of the
 * later budget, and blocks only other such batches. Manifests go first where not everything fits, because a mirror that has
 * them can forward the rest. Thread-safe.
 */
final class FallbackQueue {
    /** Small batches keep one download from using the budget of several versions. */
    private static final int MAX_BATCH_BYTES = 256 * 1024;

    private static final long MAX_WAIT_MILLIS = 3_000;

    /**
     * The budget grows at least this fast, because mirrors must also catch up while nothing is edited or signed. An
     * announcement and a checkpoint have the same size on an idle stream, whose copies alone would not cover them.
     */
    private static final double MIN_BYTES_PER_SECOND = 64 * 1024;

    /** Halves a mirror's recorded usage in about 700 versions. */
    private static final double USAGE_DECAY_PER_VERSION = 0.999;

    /** How often a mirror's request for manifests alone overtakes the other requests. */
    private static final long PRIORITY_INTERVAL_NANOS = SECONDS.toNanos(10);

    private record Waiter(
            DirectoryEntry mirror,
            boolean prioritized,
            double usage,
            int tieBreaker,
            Map<Integer, Long> firstVersions,
            CompletableFuture<List<Payload>> batch) {
        boolean isDelisted() {
            return mirror.status() == DirectoryEntry.Status.DELISTED;
        }
    }

    private static final Comparator<Waiter> SERVICE_ORDER = Comparator.comparing(Waiter::isDelisted)
            .thenComparing(waiter -> !waiter.mirror().isShield())
            .thenComparing(waiter -> !waiter.prioritized())
            .thenComparingDouble(Waiter::usage)
            .thenComparingInt(Waiter::tieBreaker);

    private final FeedLog log;
    private final AnnouncementQueue announcements;
    private final ScheduledExecutorService scheduler;
    private final Ticker ticker;
    private final Map<String, Double> usageByMirror = new HashMap<>();
    private final Map<String, Waiter> waitersByMirror = new HashMap<>();
    private final Map<String, Long> priorityNanosByMirror = new HashMap<>();

    private final TokenBucket budgetBytes = TokenBucket.ofCapacity(0);

    /** What was sent beyond the budget. */
    private double debtBytes;

    /** The time up to which the budget has grown at the minimum rate or faster. */
    private long creditedNanos;

    FallbackQueue(FeedLog log, ScheduledExecutorService scheduler, Ticker ticker) {
        this.log = log;
        this.announcements = new AnnouncementQueue(scheduler);
        this.scheduler = scheduler;
        this.ticker = ticker;
        this.creditedNanos = ticker.read();
    }

    /** Adds one version's budget. Unused budget accumulates up to {@code maxBudgetBytes}. */
    void addBudget(double byteCount, double maxBudgetBytes) {
        synchronized (this) {
            creditBudget(Math.max(byteCount, takeMinimumBudget()), maxBudgetBytes);
            usageByMirror.replaceAll((_, usage) -> usage * USAGE_DECAY_PER_VERSION);
            usageByMirror.values().removeIf(usage -> usage < 1);
        }
        serveWaiters();
    }

    /** Replaces an earlier request of the same mirror, which has usually been cancelled. */
    CompletableFuture<List<Payload>> enqueueRequest(DirectoryEntry mirror, Map<Integer, Long> firstVersions) {
        Waiter waiter;
        Waiter replaced;
        synchronized (this) {
            long nowNanos = ticker.read();
            priorityNanosByMirror.values().removeIf(nanos -> nowNanos - nanos > PRIORITY_INTERVAL_NANOS);
            waiter = new Waiter(
                    mirror,
                    firstVersions.keySet().equals(Set.of(Topics.GLOBAL))
                            && !priorityNanosByMirror.containsKey(mirror.id()),
                    usageByMirror.getOrDefault(mirror.id(), 0.0),
                    ThreadLocalRandom.current().nextInt(),
                    firstVersions,
                    new CompletableFuture<>());
            replaced = waitersByMirror.put(mirror.id(), waiter);
            creditIdleBudget();
        }
        if (replaced != null) {
            refuseWaiter(replaced);
        }
        serveWaiters();
        if (!waiter.batch().isDone()) {
            var _ = scheduler.schedule(() -> expireWaiter(waiter), MAX_WAIT_MILLIS, MILLISECONDS);
        }
        return waiter.batch();
    }

    /** Completes when the budget covers an announcement of {@code byteCount} bytes. Announcements get at most half of it. */
    CompletableFuture<?> enqueueAnnouncement(DirectoryEntry mirror, boolean holdsSlot, int byteCount) {
        CompletableFuture<?> admission = announcements.enqueueRequest(mirror, holdsSlot, byteCount);
        creditIdleBudget();
        serveWaiters();
        serveAnnouncements();
        return admission;
    }

    /** Admits waiting announcements. Delisted mirrors get none while a listed mirror awaits a payload. */
    void serveAnnouncements() {
        boolean includesDelisted;
        synchronized (this) {
            includesDelisted = waitersByMirror.values().stream().allMatch(Waiter::isDelisted);
        }
        announcements.serveWaiters(includesDelisted);
    }

    /** Adds the minimum budget while no version does. */
    private synchronized void creditIdleBudget() {
        if (ticker.read() - creditedNanos > MILLISECONDS.toNanos(MAX_WAIT_MILLIS)) {
            creditBudget(takeMinimumBudget(), Math.max(budgetBytes.getBalance(), MAX_BATCH_BYTES));
        }
    }

    private void expireWaiter(Waiter waiter) {
        synchronized (this) {
            if (!waitersByMirror.remove(waiter.mirror().id(), waiter)) {
                return;
            }
        }
        refuseWaiter(waiter);
    }

    private static void refuseWaiter(Waiter waiter) {
        waiter.batch().completeExceptionally(new HttpException(429, "the origin's feed budget is exhausted"));
    }

    private void creditBudget(double totalBytes, double maxBudgetBytes) {
        // Announcements and the debt share one half, so that waiting payloads always get the other.
        double byteCount = totalBytes - announcements.refillBudget(totalBytes / (debtBytes > 0 ? 4 : 2));
        double repaidBytes = Math.min(
                debtBytes, Math.max(byteCount - totalBytes / 2, budgetBytes.getBalance() + byteCount - maxBudgetBytes));
        debtBytes -= repaidBytes;
        budgetBytes.setCapacity(maxBudgetBytes);
        budgetBytes.addTokens(Math.max(0, byteCount - repaidBytes));
    }

    private double takeMinimumBudget() {
        long elapsedNanos = ticker.read() - creditedNanos;
        creditedNanos += elapsedNanos;
        return MIN_BYTES_PER_SECOND * elapsedNanos / 1e9;
    }

    private void serveWaiters() {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            if (budgetBytes.getBalance() <= 0) {
                return;
            }
            var queue = new PriorityQueue<>(SERVICE_ORDER);
            queue.addAll(waitersByMirror.values());
            while (budgetBytes.getBalance() > 0 && !queue.isEmpty()) {
                Waiter waiter = queue.remove();
                List<Payload> batch = selectBatch(waiter);
                if (batch == null) {
                    continue;
                }
                waitersByMirror.remove(waiter.mirror().id());
                if (waiter.prioritized()) {
                    priorityNanosByMirror.put(waiter.mirror().id(), ticker.read());
                }
                double byteCount = (double) Payload.sumLengths(batch);
                double coveredBytes = Math.min(byteCount, budgetBytes.getBalance());
                budgetBytes.forceAcquire(coveredBytes);
                debtBytes += byteCount - coveredBytes;
                usageByMirror.merge(
                        waiter.mirror().id(),
                        byteCount / (1 + waiter.mirror().shards().size()),
                        Double::sum);
                completions.add(() -> waiter.batch().complete(batch));
            }
        }
        completions.forEach(Runnable::run);
    }

    /** Returns null if the budget covers nothing that {@code waiter} has requested. */
    private @Nullable List<Payload> selectBatch(Waiter waiter) {
        // An overdraft lets one mirror catch up and feed others, which a delisted one is not selected to do.
        if (debtBytes == 0 && !waiter.isDelisted()) {
            return log.readBatch(waiter.firstVersions(), MAX_BATCH_BYTES);
        }
        double balance = budgetBytes.getBalance();
        int maxBytes = (int) Math.min(MAX_BATCH_BYTES, balance);
        List<Payload> batch = log.readBatch(waiter.firstVersions(), maxBytes);
        if (Payload.sumLengths(batch) <= balance) {
            return batch;
        }
        batch = log.readBatch(Maps.filterKeys(waiter.firstVersions(), topic -> topic == Topics.GLOBAL), maxBytes);
        return batch.isEmpty() || Payload.sumLengths(batch) > balance ? null : batch;
    }
}
