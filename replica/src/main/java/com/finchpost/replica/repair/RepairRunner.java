package com.finchpost.replica.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.protocol.VerificationException;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the steps of a {@link RepairJob} in parallel, each against the source that a selector chooses. Thread-safe. */
public final class RepairRunner {
    /** A step takes about a second on a long, lossy link, and carries 4 Mbit. See journal/bulk-transfers.md. */
    public static final int BASE_PARALLEL_STEPS = 12;

    /** The upper bound of the {@link StepWindow}. */
    public static final int MAX_PARALLEL_STEPS = 24;

    /** How often a free worker looks for a source while other steps are running. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    private final HttpTransport transport;
    private final Metrics metrics;
    private final LongAdder transferredBytes;
    private final StepWindow window = new StepWindow();

    /** A job with its sources. {@code endListener} runs once the job has no running step and gets no further one. */
    public record Task(RepairJob job, RepairSource.Selector sources, Runnable endListener) {}

    private record FinishedStep(Task task, PeerOutcome outcome, Duration duration) {}

    public RepairRunner(HttpTransport transport, Metrics metrics) {
        this.transport = transport;
        this.metrics = metrics;
        transferredBytes = metrics.registerCounter(
                "finchpost_repair_transferred_bytes_total",
                "Body bytes of this node's repair requests and their responses.");
    }

    public long getTransferredBytes() {
        return transferredBytes.sum();
    }

    /** Runs {@code job} and starts no step after {@code timeSlice}. */
    public boolean runJob(RepairJob job, RepairSource.Selector sources, Duration timeSlice)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeSlice.toNanos();
        return runJob(job, sources, () -> System.nanoTime() - deadlineNanos >= 0);
    }

    /**
     * Runs {@code job} until it has no more steps, no source is available, or {@code stopCondition} holds. No step is
     * running when this method returns or throws.
     *
     * @return whether the job is complete
     */
    public boolean runJob(RepairJob job, RepairSource.Selector sources, BooleanSupplier stopCondition)
            throws InterruptedException {
        Queue<Task> tasks = new ArrayDeque<>(List.of(new Task(job, sources, () -> {})));
        runTasks(tasks::poll, stopCondition);
        return job.isComplete();
    }

    /**
     * Runs each task as {@link #runJob} does, until {@code tasks} returns null. The next one starts as soon as every step of
     * the earlier ones has, so that small jobs keep a long link full.
     */
    public void runTasks(Supplier<@Nullable Task> tasks, BooleanSupplier stopCondition) throws InterruptedException {
        // Steps write to the store, whose native calls would pin the carrier of a virtual thread.
        ExecutorService workers = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().daemon().name("repair-step").factory());
        CompletionService<FinishedStep> completions = new ExecutorCompletionService<>(workers);
        List<Task> activeTasks = new ArrayList<>();
        Multiset<Task> runningSteps = HashMultiset.create();
        try {
            while (true) {
                boolean mayStart = runningSteps.size() < window.getSize() && !stopCondition.getAsBoolean();
                Task waiting = activeTasks.stream()
                        .filter(task -> task.job().hasPendingStep())
                        .findFirst()
                        .orElse(null);
                RepairSource source =
                        mayStart && waiting != null ? waiting.sources().acquireSource() : null;
                if (waiting != null && source != null) {
                    RepairJob.Step step = takeStep(waiting.job(), source);
                    Stopwatch stepTime = Stopwatch.createStarted();
                    var _ = completions.submit(
                            () -> new FinishedStep(waiting, runStep(step, source), stepTime.elapsed()));
                    runningSteps.add(waiting);
                    continue;
                }
                if (endIdleTask(activeTasks, runningSteps, waiting)) {
                    continue;
                }
                Task next = mayStart && waiting == null ? tasks.get() : null;
                if (next != null) {
                    activeTasks.add(next);
                } else if (runningSteps.isEmpty()) {
                    return;
                } else {
                    Future<FinishedStep> finished = completions.poll(POLL_INTERVAL_MILLIS, MILLISECONDS);
                    if (finished != null) {
                        window.recordStep(
                                finished.get().duration(),
                                finished.get().outcome() == PeerOutcome.VERIFIED,
                                runningSteps.size());
                        runningSteps.remove(finished.get().task());
                        metrics.registerCounter(
                                        "finchpost_repair_steps_total",
                                        "Repair steps, by outcome.",
                                        "outcome",
                                        finished.get().outcome().getLabel())
                                .increment();
                    }
                }
            }
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException("repair step failed", e);
        } finally {
            workers.shutdownNow();
            workers.close();
        }
    }

    /** Ends the first task without a running step that has no more steps, or that is {@code waiting} while no step can release a source. */
    private static boolean endIdleTask(List<Task> activeTasks, Multiset<Task> runningSteps, @Nullable Task waiting) {
        for (Task task : activeTasks) {
            if (!runningSteps.contains(task)
                    && (task.equals(waiting)
                            ? runningSteps.isEmpty()
                            : !task.job().hasPendingStep())) {
                activeTasks.remove(task);
                task.endListener().run();
                return true;
            }
        }
        return false;
    }

    private static RepairJob.Step takeStep(RepairJob job, RepairSource source) {
        try {
            return job.takeStep(source);
        } catch (RuntimeException e) {
            source.release().accept(new RepairSource.StepResult(PeerOutcome.BUSY, 0, e.toString()));
            throw e;
        }
    }

    private PeerOutcome runStep(RepairJob.Step step, RepairSource source) throws InterruptedException {
        // A local failure is not the source's fault, and BUSY carries no penalty.
        PeerOutcome outcome = PeerOutcome.BUSY;
        String detail = "";
        RepairClient client = new RepairClient(transport, source.url());
        try {
            step.run(client);
            outcome = PeerOutcome.VERIFIED;
        } catch (RepairException e) {
            detail = String.valueOf(e.getMessage());
            outcome = e.getOutcome();
        } catch (VerificationException e) {
            detail = e.getMessage();
            outcome = PeerOutcome.INVALID;
        } finally {
            transferredBytes.add(client.getTransferredBytes());
            source.release().accept(new RepairSource.StepResult(outcome, client.getTransferredBytes(), detail));
        }
        return outcome;
    }
}
