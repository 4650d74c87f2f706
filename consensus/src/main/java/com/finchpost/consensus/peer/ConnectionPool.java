package com.finchpost.consensus.peer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the calls that carry data to one member over many connections, because one CUBIC connection carries only
 * 0.9 Mbit/s at 150 ms and 1% loss. Calls start by {@link Priority} and then in the order of their submission, within a {@link TransferWindow}, each on
 * the least loaded connection. Connections are opened as concurrent calls need them.
 *
 * <p>A call's timeout counts only time in which no call of the pool completes, so a slow link fails none. An idempotent
 * call that is late is repeated on another connection. Thread-safe; futures complete outside the lock.
 */
final class ConnectionPool {
    private static final int MAX_CONNECTION_COUNT = 32;
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Ends an attempt that another one has overtaken, and so reveals a dead connection. */
    private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

    /** After this long without a connection, calls use the heartbeats'. Those would keep a leader that replicates nothing. */
    private static final long FALLBACK_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** @param options has no deadline */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Call(String methodName, byte[] request, CallOptions options, Duration timeout, boolean isIdempotent) {}

    enum Priority {
        NORMAL,
        /** For a large transfer that nothing else waits for. */
        LOW
    }

    private static final class Slot {
        final PeerConnection connection;
        int attemptCount;

        Slot(PeerConnection connection) {
            this.connection = connection;
        }
    }

    private static final class Task {
        final Call call;
        final Priority priority;
        final long sequence;
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        final long submittedNanos = System.nanoTime();
        /** Those with a pending attempt. */
        final List<Slot> slots = new ArrayList<>();

        int attemptCount;
        int windowSizeAtStart;
        long firstAttemptNanos;
        long lastAttemptNanos;

        Task(Call call, Priority priority, long sequence) {
            this.priority = priority;
            this.sequence = sequence;
            this.call = call;
        }
    }

    private final List<Slot> slots;
    private final Slot fallback;
    private final Executor pollExecutor;
    private final TransferWindow window = new TransferWindow();
    private final AtomicLong nextSequence = new AtomicLong();
    private final SortedSet<Task> queuedTasks =
            new TreeSet<>(Comparator.comparing((Task task) -> task.priority).thenComparingLong(task -> task.sequence));
    private final Deque<Task> lateTasks = new ArrayDeque<>();
    private final Set<Task> startedTasks = new LinkedHashSet<>();

    /** The pending attempts of {@link #startedTasks}. */
    private int attemptCount;

    private long lastProgressNanos = System.nanoTime();
    private @Nullable Long disconnectedSinceNanos;
    private boolean polling;

    ConnectionPool(Supplier<PeerConnection> connectionFactory, PeerConnection fallback, Executor executor) {
        slots = Stream.generate(connectionFactory)
                .limit(MAX_CONNECTION_COUNT)
                .map(Slot::new)
                .toList();
        this.fallback = new Slot(fallback);
        pollExecutor = CompletableFuture.delayedExecutor(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, executor);
    }

    /** A future fails with DEADLINE_EXCEEDED after its timeout. Cancelling it withdraws a call that has not started. */
    List<CompletableFuture<byte[]>> submitCalls(List<Call> calls, Priority priority) {
        List<Task> tasks = calls.stream()
                .map(call -> new Task(call, priority, nextSequence.getAndIncrement()))
                .toList();
        synchronized (this) {
            queuedTasks.addAll(tasks);
            if (!polling) {
                polling = true;
                pollExecutor.execute(this::pollTasks);
            }
        }
        startAttempts();
        return tasks.stream().map(task -> task.reply).toList();
    }

    /** Creating a channel is slow, so this runs outside the lock, and not on the thread that submits a call. */
    void openConnections(int count) {
        slots.stream().limit(count).forEach(slot -> slot.connection.ensureConnected());
        synchronized (this) {
            if (slots.stream().anyMatch(slot -> slot.connection.isConnected())) {
                disconnectedSinceNanos = null;
            } else if (disconnectedSinceNanos == null) {
                disconnectedSinceNanos = System.nanoTime();
            }
        }
    }

    private void startAttempts() {
        for (Runnable attempt = takeAttempt(); attempt != null; attempt = takeAttempt()) {
            attempt.run();
        }
    }

    private synchronized @Nullable Runnable takeAttempt() {
        if (attemptCount >= window.getSize()) {
            return null;
        }
        Runnable repetition = takeAttempt(lateTasks);
        return repetition != null ? repetition : takeAttempt(queuedTasks);
    }

    private @Nullable Runnable takeAttempt(SequencedCollection<Task> tasks) {
        while (!tasks.isEmpty() && tasks.getFirst().reply.isDone()) {
            tasks.removeFirst();
        }
        Slot slot = tasks.isEmpty() ? null : selectSlot(tasks.getFirst()).orElse(null);
        if (slot == null) {
            return null;
        }
        Task task = tasks.removeFirst();
        long startNanos = System.nanoTime();
        if (task.attemptCount > 0 && !startedTasks.contains(task)) {
            // It has finished, and its future is about to complete.
            return () -> {};
        }
        startedTasks.add(task);
        task.slots.add(slot);
        if (task.attemptCount++ == 0) {
            task.firstAttemptNanos = startNanos;
            task.windowSizeAtStart = window.getSize();
        }
        task.lastAttemptNanos = startNanos;
        slot.attemptCount++;
        attemptCount++;
        Call call = task.call;
        Duration timeout = call.timeout().compareTo(MIN_ATTEMPT_TIMEOUT) > 0 ? call.timeout() : MIN_ATTEMPT_TIMEOUT;
        return () -> {
            var _ = slot.connection
                    .call(call.methodName(), call.request(), call.options().withDeadlineAfter(timeout))
                    .whenComplete((reply, failure) -> {
                        if (finishAttempt(task, slot, failure)) {
                            var _ = failure == null
                                    ? task.reply.complete(reply)
                                    : task.reply.completeExceptionally(failure);
                        }
                        if (failure == null) {
                            startAttempts();
                        }
                    });
        };
    }

    private Optional<Slot> selectSlot(Task task) {
        boolean usesFallback =
                disconnectedSinceNanos != null && System.nanoTime() - disconnectedSinceNanos > FALLBACK_DELAY_NANOS;
        return (usesFallback ? Stream.of(fallback) : slots.stream())
                .filter(slot -> !task.slots.contains(slot) && slot.connection.isConnected())
                .min(Comparator.comparingInt(slot -> slot.attemptCount));
    }

    /** Returns whether the attempt decides its task. */
    private synchronized boolean finishAttempt(Task task, Slot slot, @Nullable Throwable failure) {
        slot.attemptCount--;
        if (failure == null) {
            lastProgressNanos = System.nanoTime();
        }
        if (!startedTasks.contains(task)) {
            return false;
        }
        // The latency of another call includes its execution.
        if (failure == null && task.call.isIdempotent()) {
            window.recordLatency(lastProgressNanos - task.firstAttemptNanos, task.windowSizeAtStart, attemptCount);
        }
        task.slots.remove(slot);
        attemptCount--;
        if (failure != null && isRepeatable(task) && PeerClient.isLinkFailure(failure)) {
            return false;
        }
        removeTask(task);
        return true;
    }

    private static boolean isRepeatable(Task task) {
        return task.call.isIdempotent() && task.attemptCount < MAX_ATTEMPT_COUNT;
    }

    private void removeTask(Task task) {
        if (startedTasks.remove(task)) {
            attemptCount -= task.slots.size();
        }
    }

    private void pollTasks() {
        List<Task> expired = takeExpiredTasks();
        if (recordStall(expired)) {
            slots.forEach(slot -> slot.connection.disconnect());
        }
        for (Task task : expired) {
            task.reply.completeExceptionally(Status.DEADLINE_EXCEEDED
                    .withDescription("%s made no progress for %d ms"
                            .formatted(
                                    task.call.methodName(), task.call.timeout().toMillis()))
                    .asRuntimeException());
        }
        int connectionCount;
        synchronized (this) {
            int taskCount = queuedTasks.size() + startedTasks.size();
            polling = taskCount > 0;
            if (!polling) {
                return;
            }
            // One more than the calls need, for a repetition.
            connectionCount = Math.min(window.getSize(), taskCount) + 1;
        }
        openConnections(connectionCount);
        startAttempts();
        pollExecutor.execute(this::pollTasks);
    }

    /** Also finds the late tasks. */
    private synchronized List<Task> takeExpiredTasks() {
        long nowNanos = System.nanoTime();
        queuedTasks.removeIf(task -> task.reply.isDone());
        // A cancelled task stays until its attempts end, because they occupy the link.
        startedTasks.removeIf(task -> task.reply.isDone() && task.slots.isEmpty());
        List<Task> expired = Stream.concat(startedTasks.stream(), queuedTasks.stream())
                .filter(task -> isExpired(task, nowNanos))
                .toList();
        expired.forEach(this::removeTask);
        queuedTasks.removeAll(Set.copyOf(expired));
        lateTasks.clear();
        startedTasks.stream().filter(task -> isLate(task, nowNanos)).forEach(lateTasks::add);
        return expired;
    }

    /** Returns whether the whole pool has stalled, and not only the {@code expired} tasks. */
    private synchronized boolean recordStall(List<Task> expired) {
        boolean hasStalled = expired.stream().anyMatch(task -> hasTimedOut(task, lastProgressNanos, System.nanoTime()));
        if (hasStalled) {
            window.recordStall();
        }
        return hasStalled;
    }

    private boolean isExpired(Task task, long nowNanos) {
        return (hasTimedOut(task, task.submittedNanos, nowNanos) && hasTimedOut(task, lastProgressNanos, nowNanos))
                || (task.attemptCount == MAX_ATTEMPT_COUNT && hasTimedOut(task, task.lastAttemptNanos, nowNanos));
    }

    private static boolean hasTimedOut(Task task, long sinceNanos, long nowNanos) {
        return nowNanos - sinceNanos > task.call.timeout().toNanos();
    }

    private boolean isLate(Task task, long nowNanos) {
        return isRepeatable(task)
                && (task.slots.isEmpty()
                        || nowNanos - task.lastAttemptNanos > window.getTargetLatencyNanos() << task.attemptCount);
    }

    void close() {
        slots.forEach(slot -> slot.connection.close());
        List<Task> tasks;
        synchronized (this) {
            tasks = Stream.concat(startedTasks.stream(), queuedTasks.stream()).toList();
        }
        tasks.forEach(task -> task.reply.completeExceptionally(new IllegalStateException("the log is closed")));
    }
}
