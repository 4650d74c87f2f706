package com.finchpost.server.admission;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
    private long nowNanos;

    @Test
    void overloadIsReportedUntilAMinuteAfterItsEnd() {
        var detector = new OverloadDetector(() -> nowNanos);
        IntStream.range(0, 100).forEach(_ -> detector.recordRefusal());
        assertThat(detector.isOverloaded()).isFalse();
        IntStream.range(0, 100_000).forEach(_ -> detector.recordRefusal());
        nowNanos += SECONDS.toNanos(59);
        assertThat(detector.isOverloaded()).isTrue();
        nowNanos += SECONDS.toNanos(2);
        detector.recordRefusal();
        assertThat(detector.isOverloaded()).isFalse();
    }
}
