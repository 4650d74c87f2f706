package com.finchpost.replica.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.protocol.VerificationException;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** Runs the steps of a {@link RepairJob} in parallel, each against the source that a selector chooses. Thread-safe. */
public final class RepairRunner {
    /** A step takes about a second on a long, lossy link, and carries 4 Mbit. See journal/bulk-transfers.md. */
    public static final int MAX_PARALLEL_STEPS = 12;

    /** How often a free worker looks for a source while other steps are running. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    private final HttpTransport transport;
    private final Metrics metrics;
    private final LongAdder transferredBytes;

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
        // Steps write to the store, whose native calls would pin the carrier of a virtual thread.
        ExecutorService workers = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().daemon().name("repair-step").factory());
        CompletionService<PeerOutcome> completions = new ExecutorCompletionService<>(workers);
        try {
            int runningCount = 0;
            while (true) {
                boolean mayStart =
                        runningCount < MAX_PARALLEL_STEPS && !stopCondition.getAsBoolean() && job.hasPendingStep();
                RepairSource source = mayStart ? sources.acquireSource() : null;
                if (source != null) {
                    RepairJob.Step step = takeStep(job, source);
                    var _ = completions.submit(() -> runStep(step, source));
                    runningCount++;
                } else if (runningCount == 0) {
                    return job.isComplete();
                } else {
                    Future<PeerOutcome> finished = completions.poll(POLL_INTERVAL_MILLIS, MILLISECONDS);
                    if (finished != null) {
                        runningCount--;
                        metrics.registerCounter(
                                        "finchpost_repair_steps_total",
                                        "Repair steps, by outcome.",
                                        "outcome",
                                        finished.get().getLabel())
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
