package com.finchpost.client.time;

import com.finchpost.client.selection.DeviceClock;
import org.jspecify.annotations.Nullable;

/** The device's clocks at one instant. {@code rawMillis} is null if {@link DeviceClock#readRawMillis} is empty. */
record ClockReading(
        long wallMillis, long monotonicMillis, @Nullable Long rawMillis) {
    static final long MAX_DIVERGENCE_MILLIS = 2_000;

    /** 500 ppm, the largest frequency error that NTP corrects. A raw clock that gains less does not indicate a slew. */
    private static final long RAW_MILLIS_PER_TOLERANCE_MILLI = 2_000;

    /** Reads again if the thread paused between the two clocks, which would look like a step of the wall clock. */
    static ClockReading of(DeviceClock clock) {
        while (true) {
            long startMillis = clock.readMonotonicMillis();
            Long rawMillis = clock.readRawMillis().orElse(null);
            var reading = new ClockReading(clock.readWallMillis(), clock.readMonotonicMillis(), rawMillis);
            if (reading.monotonicMillis - startMillis <= MAX_DIVERGENCE_MILLIS / 2) {
                return reading;
            }
        }
    }

    /** Takes the largest difference: the monotonic clock can pause, the wall clock can be set back, and a slew slows both. */
    long measureMillisSince(ClockReading earlier) {
        long elapsedMillis = Math.max(wallMillis - earlier.wallMillis, monotonicMillis - earlier.monotonicMillis);
        if (rawMillis == null || earlier.rawMillis == null) {
            return elapsedMillis;
        }
        long rawElapsedMillis = rawMillis - earlier.rawMillis;
        return Math.max(elapsedMillis, rawElapsedMillis - rawElapsedMillis / RAW_MILLIS_PER_TOLERANCE_MILLI);
    }

    /** Returns whether the device has slept, or its wall clock has been stepped, since {@code earlier}. */
    boolean hasDivergedSince(ClockReading earlier) {
        return Math.abs((wallMillis - earlier.wallMillis) - (monotonicMillis - earlier.monotonicMillis))
                > MAX_DIVERGENCE_MILLIS;
    }
}
