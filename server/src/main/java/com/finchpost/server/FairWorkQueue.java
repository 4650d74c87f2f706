package com.finchpost.server;

import static java.util.Comparator.comparingInt;

import com.finchpost.server.admission.ClientKey;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the work that a request without a credential causes off the event loop: one task at a time, and the clients in
 * turn. A full queue refuses the newest task of the client that has the most, with status 429. A task must not wait for
 * the network. Thread-safe.
 */
public final class FairWorkQueue {
    static final int CAPACITY = 1024;

    private final ClientKey clientKeys = new ClientKey();
    private final Executor executor;

    /** In the order of the clients' next turns. No deque is empty. */
    @GuardedBy("this")
    private final SequencedMap<Integer, Deque<Task<?>>> tasksByClient = new LinkedHashMap<>();

    /** Equals the number of calls of {@link #runNextTask} that have not taken their task. */
    @GuardedBy("this")
    private int taskCount;

    private record Task<T>(Callable<T> callable, CompletableFuture<T> result) {
        void run() {
            try {
                result.complete(callable.call());
            } catch (Throwable e) {
                result.completeExceptionally(e);
            }
        }
    }

    /** Occupies at most one thread of {@code executor}. */
    public FairWorkQueue(Executor executor) {
        this.executor = MoreExecutors.newSequentialExecutor(executor);
    }

    /** Uses a platform thread, which ends when it is idle. A busy virtual thread would never yield its carrier. */
    public static FairWorkQueue createWithThread(String threadName) {
        return new FairWorkQueue(new ThreadPoolExecutor(
                0, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), new DefaultThreadFactory(threadName, true)));
    }

    public Handler createHandler(Handler.Synchronous handler) {
        return request -> submitTask(request, () -> handler.handle(request));
    }

    /** Queues {@code callable} for the client of {@code request}. */
    public <T> CompletableFuture<T> submitTask(Request request, Callable<T> callable) {
        var task = new Task<>(callable, new CompletableFuture<T>());
        int clientKey = clientKeys.computeKey(request.clientAddress());
        Task<?> refused = null;
        synchronized (this) {
            tasksByClient.computeIfAbsent(clientKey, _ -> new ArrayDeque<>()).addLast(task);
            if (taskCount == CAPACITY) {
                refused = removeExcessTask();
            } else {
                taskCount++;
            }
        }
        if (refused == null) {
            executor.execute(this::runNextTask);
        } else {
            refused.result().completeExceptionally(new HttpException(429, "overloaded: too many requests are queued"));
        }
        return task.result();
    }

    /** Of clients with equally many tasks, selects the last in turn, so that a waiting client is eventually served. */
    @GuardedBy("this")
    private Task<?> removeExcessTask() {
        Map.Entry<Integer, Deque<Task<?>>> longest = Collections.max(
                tasksByClient.reversed().entrySet(),
                comparingInt(entry -> entry.getValue().size()));
        Task<?> task = longest.getValue().removeLast();
        if (longest.getValue().isEmpty()) {
            tasksByClient.remove(longest.getKey());
        }
        return task;
    }

    private void runNextTask() {
        Task<?> task;
        synchronized (this) {
            Map.Entry<Integer, Deque<Task<?>>> first = tasksByClient.pollFirstEntry();
            task = first.getValue().removeFirst();
            if (!first.getValue().isEmpty()) {
                tasksByClient.putLast(first.getKey(), first.getValue());
            }
            taskCount--;
        }
        task.run();
    }
}
