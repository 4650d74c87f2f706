package com.finchpost.store;

import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Spreads a transaction's work over the common pool. */
final class ParallelTasks {
    private ParallelTasks() {}

    /**
     * Runs {@code action} on each item, in parallel if there are at least {@code minParallelCount}. Throws a failure only
     * after all actions have ended, because the caller then closes the snapshot that they read.
     */
    static <T> void processItems(Collection<T> items, int minParallelCount, Consumer<T> action) {
        if (items.size() < minParallelCount || Runtime.getRuntime().availableProcessors() == 1) {
            items.forEach(action);
            return;
        }
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        items.parallelStream().forEach(item -> {
            try {
                action.accept(item);
            } catch (RuntimeException e) {
                failures.add(e);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.remove();
        }
    }
}
