package com.finchpost.client.time;

import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** A response's {@code Date} header, and the device's clocks before the request and after the response. */
record ServerDate(long dateMillis, ClockReading sent, ClockReading received) {
    private static final long MAX_DIFFERENCE_MILLIS = 5_000;
    private static final long RESOLUTION_MILLIS = 1_000;

    /** Returns null if {@code header} is absent or invalid. */
    static @Nullable ServerDate parseHeader(@Nullable String header, ClockReading sent, ClockReading received) {
        try {
            return header == null
                    ? null
                    : new ServerDate(
                            ZonedDateTime.parse(header, DateTimeFormatter.RFC_1123_DATE_TIME)
                                    .toInstant()
                                    .toEpochMilli(),
                            sent,
                            received);
        } catch (DateTimeParseException _) {
            return null;
        }
    }

    /** Returns by how much the device clock is at least ahead of the header, which is negative if it is behind. */
    long computeLeadMillis() {
        long leadMillis = sent.wallMillis() - (dateMillis + RESOLUTION_MILLIS);
        long lagMillis = dateMillis - received.wallMillis();
        return leadMillis > lagMillis ? Math.max(0, leadMillis) : -Math.max(0, lagMillis);
    }

    boolean confirmsDeviceClock() {
        return Math.abs(computeLeadMillis()) <= MAX_DIFFERENCE_MILLIS;
    }

    TimeSample toSample(long keyEpoch) {
        return new TimeSample(keyEpoch, dateMillis + RESOLUTION_MILLIS, sent);
    }
}
