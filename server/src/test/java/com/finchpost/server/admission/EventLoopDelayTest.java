package com.finchpost.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopDelayTest {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowNanos;
    private final EventLoopDelay delay = new EventLoopDelay(tasks::add, () -> nowNanos);

    @Test
    void singlePauseIsNotOverload() {
        assertThat(runIteration(3000)).isZero();
        assertThat(runIteration(200)).isZero();
    }

    @Test
    void standingQueueIsOverloadUntilAShortIteration() {
        for (int iteration = 0; iteration < 7; iteration++) {
            assertThat(runIteration(80)).isZero();
        }
        assertThat(runIteration(80)).isEqualTo(0.8);
        assertThat(runIteration(1)).isEqualTo(0.01);
        assertThat(runIteration(80)).isZero();
    }

    /** Returns the load level of the iteration's last request. */
    private double runIteration(long millis) {
        assertThat(delay.measureLoad(nowNanos)).isZero();
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        double load = delay.measureLoad(nowNanos);
        tasks.remove().run();
        return load;
    }
}
