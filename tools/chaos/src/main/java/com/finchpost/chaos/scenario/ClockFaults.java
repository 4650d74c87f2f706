package com.finchpost.chaos.scenario;

import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.origin.OriginStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Wrong clocks of nodes, and jumps of the true time, which save a schedule from waiting for an expiry. */
final class ClockFaults {
    /** Just longer than a root is fresh, so that a clock that is a minute slow hides the expiry. */
    static final Duration PAST_EXPIRY = Duration.ofSeconds(310);

    /** Longer than a client's interval between checks of the key epoch. */
    static final Duration PAST_EPOCH_CHECK = Duration.ofMinutes(65);

    private ClockFaults() {}

    static Fault skewClock(String node) {
        return (run, inner) -> {
            Duration error = Duration.ofMinutes(run.selectOne(List.of(-10, 10)));
            run.describeFault("origin clock", node + " " + error);
            run.injector.setClockError(node, error);
            inner.runAction();
            run.injector.setClockError(node, Duration.ZERO);
        };
    }

    static Fault jumpTime(Duration duration) {
        return (run, inner) -> {
            advanceTime(run, duration);
            run.waiter.awaitVersion(
                    "honest mirrors serve a new write", run.listHonestMirrors(), run.waiter.awaitWrite());
            inner.runAction();
        };
    }

    /** Advances every wall clock while no lookup runs. Either all origin nodes run with a majority, or none runs. */
    static void advanceTime(ScenarioRun run, Duration duration) throws IOException, InterruptedException {
        run.describeFault("time jump", duration);
        if (duration.toHours() > 0) {
            // The origin keeps an outcome for 24 hours, which the jumps of a long run exceed.
            run.waiter.awaitResolvedWrites();
        }
        try (var _ = run.workload.suspendClients(duration)) {
            run.history.appendEvent(new Event.TimeJump(HistoryWriter.readTime(), duration.toMillis() * 1000));
            run.injector.advanceAllClocks(duration);
            for (String origin : run.injector.listOrigins()) {
                run.waiter.awaitCondition(
                        "cluster time follows the clocks",
                        () -> !run.cluster.isRunning(origin) || hasTrueClusterTime(run, origin)
                                ? null
                                : origin + " is behind");
            }
            if (run.injector.listOrigins().stream().noneMatch(run::isFaulty)) {
                run.waiter.awaitSigningShields();
            }
        }
    }

    private static boolean hasTrueClusterTime(ScenarioRun run, String origin) {
        return run.injector
                .fetchStatus(origin)
                .map(OriginStatus::clockOffsetMillis)
                .filter(offsetMillis -> Math.abs(offsetMillis) < 10_000)
                .isPresent();
    }
}
