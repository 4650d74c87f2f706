package com.finchpost.origin.archive;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step on its own thread until it is closed. It backs off after failures, and logs each new one once. */
final class RetryLoop implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetryLoop.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

    private final Thread thread;
    private volatile boolean isClosed;

    interface Step {
        /** Must block while there is nothing to do. */
        void run() throws IOException, InterruptedException;
    }

    /** {@code activity} completes the phrase "the archiver cannot". */
    RetryLoop(String activity, Duration maxRetryDelay, Step step) {
        thread = Thread.ofPlatform().daemon().name("archiver: " + activity).start(() -> {
            try {
                repeatStep(activity, maxRetryDelay, step);
            } catch (InterruptedException _) {
                // Interrupted by close.
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void repeatStep(String activity, Duration maxRetryDelay, Step step) throws InterruptedException {
        String lastFailure = null;
        Duration delay = MIN_RETRY_DELAY;
        while (!isClosed) {
            try {
                step.run();
                if (lastFailure != null) {
                    LOGGER.info("The archiver can {} again", activity);
                }
                lastFailure = null;
                delay = MIN_RETRY_DELAY;
            } catch (IOException | RuntimeException e) {
                if (!isClosed && !e.toString().equals(lastFailure)) {
                    LOGGER.warn("The archiver cannot {}, and retries: {}", activity, e.toString());
                }
                lastFailure = e.toString();
                Thread.sleep(delay);
                delay = Comparators.min(delay.multipliedBy(2), maxRetryDelay);
            }
        }
    }
}
