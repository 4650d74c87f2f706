package com.finchpost.consensus.peer;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Scales the timeouts of large transfers to each member's link. With a fixed timeout, a slow link would start the same
 * transfer again indefinitely. Thread-safe.
 */
final class TransferTimeouts {
    private static final int MAX_FACTOR = 16;

    private final Map<String, Integer> factorByMemberId = new ConcurrentHashMap<>();

    /** Starts {@code transfer} with {@code timeout}, or with twice the share of it that the previous transfer used. */
    CompletableFuture<byte[]> startTransfer(
            String memberId, Duration timeout, Function<Duration, CompletableFuture<byte[]>> transfer) {
        long startNanos = System.nanoTime();
        return transfer.apply(timeout.multipliedBy(factorByMemberId.getOrDefault(memberId, 1)))
                .whenComplete((_, failure) -> {
                    if (failure == null || Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                        long factor = Math.ceilDiv(2 * (System.nanoTime() - startNanos), timeout.toNanos());
                        factorByMemberId.put(memberId, Math.clamp(factor, 1, MAX_FACTOR));
                    }
                });
    }
}
