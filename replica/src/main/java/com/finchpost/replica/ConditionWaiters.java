package com.finchpost.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Futures that complete once their conditions hold. Thread-safe. */
final class ConditionWaiters {
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

    private record Waiter(BooleanSupplier condition, CompletableFuture<Boolean> result) {}

    /** Completes with true if {@code condition} holds now or at a later {@link #checkConditions}, or false on timeout. */
    CompletableFuture<Boolean> waitUntil(BooleanSupplier condition, Duration timeout) {
        Waiter waiter = new Waiter(condition, new CompletableFuture<>());
        waiters.add(waiter);
        if (condition.getAsBoolean()) {
            waiter.result().complete(true);
        }
        return waiter.result()
                .completeOnTimeout(false, timeout.toNanos(), NANOSECONDS)
                .whenComplete((_, _) -> waiters.remove(waiter));
    }

    void checkConditions() {
        for (Waiter waiter : waiters) {
            if (waiter.condition().getAsBoolean()) {
                waiter.result().complete(true);
            }
        }
    }
}
