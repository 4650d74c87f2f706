package com.finchpost.origin.write;

import static com.finchpost.origin.write.ProposalQueueTest.createTransactions;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.AppendException;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.server.HttpException;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WriteBatcherTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    /** One outcome: applied, in version 0. */
    private static final byte[] REPLY = new byte[1 + Long.BYTES];

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<CompletableFuture<byte[]>> appends = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> barrier = new CompletableFuture<>();
    private boolean isAtThreadLimit;
    private WriteBatcher batcher;

    @BeforeEach
    void createBatcher(@TempDir Path directory) throws IOException {
        ReplicatedLog log = Reflection.newProxy(ReplicatedLog.class, (_, method, _) -> {
            if (method.getName().equals("awaitCommittedEntries")) {
                return barrier.join();
            }
            appends.add(new CompletableFuture<>());
            return appends.getLast();
        });
        // Without a store, the state machine holds no resource.
        var machine = new OriginStateMachine(
                directory.resolve("absent"),
                ClusterSecret.generate(),
                Reflection.newProxy(OriginStateMachine.Listener.class, (_, _, _) -> ""));
        batcher = new WriteBatcher(new ReplicatedState(machine, log), this::queueTask, () -> false);
    }

    @Test
    void submissionCompletesAfterAFailedThreadStart() {
        CompletableFuture<?> outcomes = submitTransaction("id", 1, LONG_TIMEOUT);

        isAtThreadLimit = true;
        appends.getFirst().complete(REPLY);
        isAtThreadLimit = false;
        runTasks();

        assertThat(outcomes).isCompleted();
    }

    @Test
    void excessIsRefusedWithoutAnAppend() throws InterruptedException {
        CompletableFuture<?> admitted = submitTransaction("admitted", CommitWindow.INITIAL_BYTES, Duration.ZERO);
        CompletableFuture<?> excess = submitTransaction("excess", CommitWindow.INITIAL_BYTES, Duration.ZERO);
        while (!excess.isDone()) {
            tasks.take().run();
        }
        appends.getFirst().complete(REPLY);
        runTasks();

        assertThat(excess.exceptionNow())
                .isInstanceOfSatisfying(
                        HttpException.class,
                        refusal -> assertThat(refusal.getStatus()).isEqualTo(429));
        assertThat(admitted).isCompleted();
        assertThat(appends).hasSize(1);
    }

    @Test
    void idOfATimedOutAppendIsProposedAgainOnlyAfterABarrier() throws InterruptedException {
        CompletableFuture<?> first = submitTransaction("id", 1, LONG_TIMEOUT);
        appends.getFirst().completeExceptionally(new AppendException.OutcomeUnknown("timeout", null));
        runTasks();
        var _ = submitTransaction("id", 1, LONG_TIMEOUT);
        assertThat(first).isCompletedExceptionally();
        assertThat(appends).hasSize(1);

        barrier.complete(null);
        tasks.take().run();
        runTasks();

        assertThat(appends).hasSize(2);
    }

    @Test
    void idOfARefusedAppendIsProposedAgainAtOnce() {
        var _ = submitTransaction("id", 1, LONG_TIMEOUT);
        appends.getFirst().completeExceptionally(new AppendException.Refused("no leader"));
        runTasks();

        var _ = submitTransaction("id", 1, LONG_TIMEOUT);

        assertThat(appends).hasSize(2);
    }

    private CompletableFuture<List<Outcome>> submitTransaction(String id, int valueBytes, Duration queueTimeout) {
        var outcomes = batcher.submitTransactions("token", createTransactions(id, 1, valueBytes), queueTimeout);
        runTasks();
        return outcomes;
    }

    private void runTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    /** Like a {@code ForkJoinPool}, which queues {@code task} before it starts a worker. */
    private void queueTask(Runnable task) {
        tasks.add(task);
        if (isAtThreadLimit) {
            throw new OutOfMemoryError("unable to create native thread");
        }
    }
}
