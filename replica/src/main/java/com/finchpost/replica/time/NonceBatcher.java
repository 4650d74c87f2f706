package com.finchpost.replica.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.NonceBatch;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.server.Metrics;
import com.finchpost.transport.TokenBucket;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the rate of calls to a {@link TimeSource} without delaying nonces below that rate. A token bucket decides:
 * with a token, a nonce is sent at once; without, it joins the batch that is sent when the next token accrues. Batches
 * do not wait for each other. Thread-safe. The limits on concurrent requests and prefetches bound a batch's size.
 */
public final class NonceBatcher {
    /** Absorbs the random clustering of arrivals while their mean rate is below the limit. */
    static final int BURST_SIZE = 8;

    private final TimeSource source;
    private final ScheduledExecutorService scheduler;
    private final LongAdder nonceCount;
    private final LongAdder batchCount;

    @GuardedBy("this")
    private List<PendingNonce> pending = new ArrayList<>();

    /** In debt while the pending batch waits for its token. The source sets the rate. */
    private final TokenBucket tokens = new TokenBucket(BURST_SIZE, 0, System::nanoTime);

    private record PendingNonce(Hash nonce, CompletableFuture<TimeProof> proof) {}

    public NonceBatcher(TimeSource source, ScheduledExecutorService scheduler, Metrics metrics) {
        this.source = source;
        this.scheduler = scheduler;
        nonceCount = metrics.registerCounter("finchpost_time_nonces_total", "Nonces received for time proofs.");
        batchCount = metrics.registerCounter("finchpost_time_batches_total", "Nonce batches signed or relayed.");
    }

    public CompletableFuture<TimeProof> proveNonce(Hash nonce) {
        nonceCount.increment();
        CompletableFuture<TimeProof> proof = new CompletableFuture<>();
        long delayNanos;
        synchronized (this) {
            pending.add(new PendingNonce(nonce, proof));
            if (pending.size() > 1) {
                return proof;
            }
            tokens.setRate(source.getMaxBatchesPerSecond());
            delayNanos = tokens.forceAcquire(1);
        }
        if (delayNanos <= 0) {
            sendBatch();
        } else {
            var _ = scheduler.schedule(this::sendBatch, delayNanos, NANOSECONDS);
        }
        return proof;
    }

    private void sendBatch() {
        List<PendingNonce> nonces;
        synchronized (this) {
            nonces = pending;
            pending = new ArrayList<>();
        }
        batchCount.increment();
        NonceBatch batch = new NonceBatch(Lists.transform(nonces, PendingNonce::nonce));
        var _ = CompletableFuture.completedFuture(batch.getRoot())
                .thenCompose(source::prove)
                .whenComplete((rootProof, error) -> {
                    for (int index = 0; index < nonces.size(); index++) {
                        if (error == null) {
                            nonces.get(index).proof().complete(batch.proveNonce(index, rootProof));
                        } else {
                            nonces.get(index).proof().completeExceptionally(error);
                        }
                    }
                });
    }
}
