package com.finchpost.store;

import com.finchpost.store.engine.EngineBatch;
import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Spreads a transaction's work over the common pool. */
public final class ParallelTasks {
    private static final int MIN_GROUP_COUNT = 32;

    private ParallelTasks() {}

    /**
     * Runs {@code action} on each item, in parallel if there are at least {@code minParallelCount}. Throws a failure only
     * after all actions have ended, because the caller then closes the snapshot that they read.
     */
    public static <T> void processItems(Collection<T> items, int minParallelCount, Consumer<T> action) {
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

    /** Adds to {@code batch} what {@code writer} writes for each item. Groups of items are written and sorted in parallel. */
    static <T> void writeItems(
            List<T> items, int minParallelCount, EngineBatch batch, BiConsumer<T, EngineBatch> writer) {
        List<Map.Entry<List<T>, EngineBatch>> groups =
                Lists.partition(items, minParallelCount / MIN_GROUP_COUNT).stream()
                        .map(group -> Map.entry(group, new EngineBatch()))
                        .toList();
        processItems(groups, MIN_GROUP_COUNT, group -> {
            group.getKey().forEach(item -> writer.accept(item, group.getValue()));
            group.getValue().sortChanges();
        });
        groups.forEach(group -> batch.addAll(group.getValue()));
    }
}
