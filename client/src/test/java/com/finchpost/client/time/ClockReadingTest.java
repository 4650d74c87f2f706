package com.finchpost.client.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.transport.RawClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ClockReadingTest {
    @Test
    void pauseBetweenTheTwoClocksIsNoClockStep() {
        DeviceClock pausingAfterFirstWallRead = new DeviceClock() {
            private long nowMillis;

            @Override
            public long readWallMillis() {
                long wallMillis = nowMillis;
                nowMillis = 20_000;
                return wallMillis;
            }

            @Override
            public long readMonotonicMillis() {
                return nowMillis;
            }
        };
        assertThat(ClockReading.of(pausingAfterFirstWallRead)).isEqualTo(new ClockReading(20_000, 20_000, null));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void systemReadingIncludesTheRawClock() {
        long startMillis = RawClock.readMillis();
        assertThat(ClockReading.of(DeviceClock.SYSTEM).rawMillis()).isBetween(startMillis, RawClock.readMillis());
    }
}
