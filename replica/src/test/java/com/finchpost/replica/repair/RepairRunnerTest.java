package com.finchpost.replica.repair;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.server.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class RepairRunnerTest {
    private static final RepairSource.Selector ANY_SOURCE = () -> new RepairSource("https://source.example", _ -> {});

    private final RepairRunner runner = new RepairRunner(null, new Metrics());
    private final Queue<RepairRunner.Task> tasks = new ArrayDeque<>();
    private final List<Boolean> completions = new ArrayList<>();

    @Test
    void smallJobsRunAtTheSameTime() throws InterruptedException {
        var started = new CountDownLatch(3);
        for (int index = 0; index < 3; index++) {
            addTask(started, ANY_SOURCE);
        }

        runner.runTasks(tasks::poll, () -> false);

        assertThat(completions).containsExactly(true, true, true);
    }

    @Test
    void jobWithoutASourceEndsAndTheNextOneRuns() throws InterruptedException {
        addTask(new CountDownLatch(1), () -> null);
        addTask(new CountDownLatch(1), ANY_SOURCE);

        runner.runTasks(tasks::poll, () -> false);

        assertThat(completions).containsExactly(false, true);
    }

    /** Adds a job whose only step succeeds once {@code started} has counted all its steps. */
    private void addTask(CountDownLatch started, RepairSource.Selector sources) {
        var job = new RepairJob() {
            private boolean pending = true;
            private volatile boolean complete;

            @Override
            public boolean isComplete() {
                return complete;
            }

            @Override
            public boolean hasPendingStep() {
                return pending;
            }

            @Override
            public Step takeStep(RepairSource source) {
                pending = false;
                return _ -> {
                    started.countDown();
                    complete = started.await(30, SECONDS);
                };
            }
        };
        tasks.add(new RepairRunner.Task(job, sources, () -> completions.add(job.isComplete())));
    }
}
