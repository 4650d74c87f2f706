package com.finchpost.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventLoopDelayTest {
    private final Queue<Runnable> probes = new ArrayDeque<>();
    private long nowNanos;
    private final EventLoopDelay delay = new EventLoopDelay(probes::add, () -> nowNanos);

    @Test
    void occasionalPausesAreNotOverload() {
        for (int iteration = 0; iteration < 200; iteration++) {
            assertThat(runIteration(iteration % 20 < 2 ? 3000 : 20)).isZero();
        }
    }

    @Test
    void standingQueueSurvivesAPunctualProbeAndEndsWhenIdle() {
        createStandingQueue();
        runIteration(20);
        assertThat(runIteration(80)).isEqualTo(0.2);
        runIteration(20);
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(runIteration(80)).isZero();
    }

    @Test
    void standingQueueLimitsHandshakesButAdmitsSomeFromEachKindOfClient() {
        assertThat(countAdmittedConnections(false)).isEqualTo(100);
        createStandingQueue();
        assertThat(countAdmittedConnections(false)).isEqualTo(1);
        assertThat(countAdmittedConnections(true)).isEqualTo(1);
        runIteration(20);
        assertThat(countAdmittedConnections(false)).isEqualTo(2);
    }

    private void createStandingQueue() {
        for (int iteration = 0; iteration < 8; iteration++) {
            runIteration(200);
        }
    }

    private long countAdmittedConnections(boolean infrequentClient) {
        return IntStream.range(0, 100)
                .filter(_ -> delay.tryAdmitConnection(infrequentClient, nowNanos))
                .count();
    }

    /** Returns the load level of the last request before the probe runs. The first is always admitted. */
    private double runIteration(long millis) {
        assertThat(delay.measureLoad(nowNanos)).isZero();
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        double load = delay.measureLoad(nowNanos);
        probes.remove().run();
        return load;
    }
}
