package com.finchpost.chaos.workload;

import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Waits for conditions that the network must reach unaided, and records the results. The timeout is the same for all and
 * far above any normal recovery time, so that it separates a stuck network from a slow machine.
 */
public record Expectations(HistoryWriter history) {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    public interface Check {
        /** Returns why the condition is not met, or null if it is. */
        @Nullable
        String findProblem() throws IOException, InterruptedException;
    }

    /** Returns whether the condition was met in time. */
    public boolean awaitCondition(String name, Check check) throws IOException, InterruptedException {
        long start = HistoryWriter.readTime();
        String problem = pollCheck(check, TIMEOUT, POLL_INTERVAL);
        history.appendEvent(new Event.Expectation(name, start, HistoryWriter.readTime(), problem));
        return problem == null;
    }

    /** Returns null once {@code check} passes, or its last problem after {@code timeout}. */
    public static @Nullable String pollCheck(Check check, Duration timeout, Duration interval)
            throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        String problem = check.findProblem();
        while (problem != null && stopwatch.elapsed().compareTo(timeout) < 0) {
            Thread.sleep(interval);
            problem = check.findProblem();
        }
        return problem;
    }

    public void recordFailure(String name, String failure) {
        long time = HistoryWriter.readTime();
        history.appendEvent(new Event.Expectation(name, time, time, failure));
    }
}
