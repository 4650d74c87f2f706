package com.finchpost.replica.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchingExecutorTest {
    @Test
    void tasksOfEachIterationRunOnceInBoundedBatches() {
        Queue<Runnable> eventLoopTasks = new ArrayDeque<>();
        List<Runnable> batches = new ArrayList<>();
        BatchingExecutor executor = new BatchingExecutor(eventLoopTasks::add, batches::add);

        for (int taskCount : new int[] {2 * BatchingExecutor.MAX_BATCH_SIZE + 1, 1}) {
            List<Integer> expected = IntStream.range(0, taskCount).boxed().toList();
            List<Integer> completed = new ArrayList<>();
            expected.forEach(index -> executor.execute(() -> completed.add(index)));
            eventLoopTasks.remove().run();
            batches.forEach(Runnable::run);

            assertThat(eventLoopTasks).isEmpty();
            assertThat(batches).hasSize(Math.ceilDiv(taskCount, BatchingExecutor.MAX_BATCH_SIZE));
            assertThat(completed).isEqualTo(expected);
            batches.clear();
        }
    }
}
