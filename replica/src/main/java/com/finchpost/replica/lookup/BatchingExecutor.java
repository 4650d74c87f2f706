package com.finchpost.replica.lookup;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Collects the tasks of one event loop iteration and runs them in batches, so that a store read finds its code in the
 * CPU's caches. Tasks must not throw. Thread-safe.
 */
public final class BatchingExecutor implements Executor {
    /** Bounds the delay of a task whose predecessors wait for the disk. */
    static final int MAX_BATCH_SIZE = 8;

    private final Executor eventLoops;
    private final Executor target;
    private final List<Runnable> pendingTasks = new ArrayList<>();

    public BatchingExecutor(Executor eventLoops, Executor target) {
        this.eventLoops = eventLoops;
        this.target = target;
    }

    @Override
    public synchronized void execute(Runnable task) {
        pendingTasks.add(task);
        if (pendingTasks.size() == 1) {
            eventLoops.execute(this::submitBatches);
        }
    }

    private void submitBatches() {
        for (List<Runnable> batch : Lists.partition(takePendingTasks(), MAX_BATCH_SIZE)) {
            target.execute(() -> batch.forEach(Runnable::run));
        }
    }

    private synchronized List<Runnable> takePendingTasks() {
        List<Runnable> tasks = List.copyOf(pendingTasks);
        pendingTasks.clear();
        return tasks;
    }
}
