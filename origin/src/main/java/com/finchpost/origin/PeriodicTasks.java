package com.finchpost.origin;

import com.finchpost.server.HttpException;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each task on its own platform thread, which a flood of lookups on the shared executor cannot delay. */
final class PeriodicTasks implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);

    private final List<Thread> threads = new ArrayList<>();
    private final CountDownLatch closed = new CountDownLatch(1);

    @FunctionalInterface
    interface Task {
        void run() throws IOException, InterruptedException;
    }

    /** Runs {@code task} once per {@code period}. Runs that a slow one displaces are skipped. */
    void startTask(String name, Duration period, Task task) {
        threads.add(Thread.ofPlatform().daemon().name("origin-" + name).start(() -> {
            try {
                long startNanos;
                do {
                    startNanos = System.nanoTime();
                    runOnce(name, task);
                } while (!closed.await(startNanos + period.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS));
            } catch (InterruptedException _) {
                // Interrupted by close.
            }
        }));
    }

    @Override
    public void close() {
        closed.countDown();
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private static void runOnce(String name, Task task) throws InterruptedException {
        try {
            task.run();
        } catch (HttpException e) {
            // No quorum, no cluster time or no state: the status endpoint reports it, and the next run retries.
            LOGGER.debug("Task {} skipped a run: {}", name, e.getMessage());
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Task {} failed", name, e);
        }
    }
}
