package com.finchpost.consensus.peer;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Scales the timeouts of large requests to a member of release 0.6.0, which reports no progress. With a fixed timeout, a
 * slow link would start the same transfer again indefinitely. Thread-safe.
 */
final class TransferTimeouts {
    private static final int MAX_FACTOR = 16;

    private volatile int factor = 1;

    /** Starts {@code transfer} with {@code timeout}, or with twice the share of it that the previous transfer used. */
    CompletableFuture<byte[]> startTransfer(Duration timeout, Function<Duration, CompletableFuture<byte[]>> transfer) {
        long startNanos = System.nanoTime();
        return transfer.apply(timeout.multipliedBy(factor)).whenComplete((_, failure) -> {
            if (failure == null || Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                long share = Math.ceilDiv(2 * (System.nanoTime() - startNanos), timeout.toNanos());
                factor = Math.clamp(share, 1, MAX_FACTOR);
            }
        });
    }
}
