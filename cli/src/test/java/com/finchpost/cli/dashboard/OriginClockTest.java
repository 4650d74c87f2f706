package com.finchpost.cli.dashboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class OriginClockTest {
    private static final long START_MILLIS = 1_000_000;

    private long elapsedMillis;
    private final OriginClock clock =
            new OriginClock(() -> Instant.ofEpochMilli(START_MILLIS + elapsedMillis), new Ticker() {
                @Override
                public long read() {
                    return MILLISECONDS.toNanos(elapsedMillis);
                }
            });

    @Test
    void rootAgesFromItsArrivalOnASlowClock() {
        long timestampMillis = START_MILLIS + 600_000;
        clock.recordTimestamp(timestampMillis);
        elapsedMillis = 40_000;

        assertThat(clock.estimateMillis() - timestampMillis).isEqualTo(40_000);
        assertThat(clock.getLagMillis()).isEqualTo(600_000);
    }

    @Test
    void oldRootHasItsFullAgeOnACorrectClock() {
        clock.recordTimestamp(START_MILLIS - 90_000);

        assertThat(clock.estimateMillis()).isEqualTo(START_MILLIS);
        assertThat(clock.getLagMillis()).isZero();
    }
}
