package com.finchpost.origin.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.state.OriginStateMachine;
import com.finchpost.origin.state.ReplicatedState;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBatcherTest {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isAtThreadLimit;

    @Test
    void submissionCompletesAfterAFailedThreadStart(@TempDir Path directory) throws IOException {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        try (OriginStateMachine machine = new OriginStateMachine(
                directory.resolve("absent"),
                ClusterSecret.generate(),
                createStub(OriginStateMachine.Listener.class, ""))) {
            WriteBatcher batcher = new WriteBatcher(
                    new ReplicatedState(machine, createStub(ReplicatedLog.class, reply)), this::queueTask);
            CompletableFuture<?> outcomes = batcher.submitTransactions("token", List.of());
            tasks.remove().run();

            isAtThreadLimit = true;
            reply.complete(new byte[0]);
            isAtThreadLimit = false;
            tasks.remove().run();

            assertThat(outcomes).isCompleted();
        }
    }

    /** Like a {@code ForkJoinPool}, which queues {@code task} before it starts a worker. */
    private void queueTask(Runnable task) {
        tasks.add(task);
        if (isAtThreadLimit) {
            throw new OutOfMemoryError("unable to create native thread");
        }
    }

    private static <T> T createStub(Class<T> type, Object returnValue) {
        return Reflection.newProxy(type, (_, _, _) -> returnValue);
    }
}
