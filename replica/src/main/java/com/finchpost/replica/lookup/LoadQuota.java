package com.finchpost.replica.lookup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.Limits;
import com.finchpost.server.Response;
import com.finchpost.server.admission.ClientKey;
import com.finchpost.server.admission.FairQuota;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the number of sections that requests are waiting for, fairly among clients. The server's admission control cannot: it
 * counts a batch of 128 disk reads as one request, and its event loops stay idle while the disk queue grows. Thread-safe.
 */
final class LoadQuota {
    /** About half a second of store reads on one core, or 30,000 forwarded sections a second. */
    static final int CAPACITY = 1024;

    private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(200);

    /** Shrinks the capacity while the disk queue is slow, since clients would leave before their turn. */
    private static final int BACKLOG_COST_FACTOR = 16;

    private static final Response OVERLOADED = Response.ofRetryAfter(503, 1, "node has too many pending section loads");

    private final FairQuota quota = new FairQuota(CAPACITY);
    private final ClientKey clientKeys = new ClientKey();
    private volatile long backlogEndNanos = System.nanoTime();

    /** Runs {@code responder}, which loads {@code sectionCount} sections, or refuses the request with status 503. */
    CompletableFuture<Response> admitRequest(
            InetAddress client, int sectionCount, Supplier<CompletableFuture<Response>> responder) {
        boolean backlogged = System.nanoTime() - backlogEndNanos < 0;
        int cost = Math.min(sectionCount * (backlogged ? BACKLOG_COST_FACTOR : 1), Limits.MAX_QUERY_RANGES);
        int clientKey = clientKeys.computeKey(client);
        if (!quota.tryAcquire(clientKey, cost)) {
            return OVERLOADED.toFuture();
        }
        return CompletableFuture.completedFuture(responder)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> quota.release(clientKey, cost));
    }

    /** Records that a store read which was queued at {@code queuedNanos} starts now. */
    void recordReadStart(long queuedNanos) {
        long nowNanos = System.nanoTime();
        long delayNanos = nowNanos - queuedNanos;
        if (delayNanos > MAX_QUEUE_DELAY.toNanos()) {
            backlogEndNanos = nowNanos + Math.min(delayNanos, SECONDS.toNanos(1));
        }
    }
}
