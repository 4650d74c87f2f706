package com.finchpost.server.connection;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.InstantSource;
import java.util.Date;

/** The value of the {@code Date} header, formatted once per second. Thread-safe. */
final class DateHeader {
    private record Formatted(long epochSecond, AsciiString value) {}

    private final InstantSource clock;
    private volatile Formatted latest = new Formatted(Long.MIN_VALUE, AsciiString.EMPTY_STRING);

    DateHeader(InstantSource clock) {
        this.clock = clock;
    }

    @SuppressWarnings("JavaUtilDate")
    AsciiString getValue() {
        long millis = clock.millis();
        Formatted formatted = latest;
        if (formatted.epochSecond() != millis / 1000) {
            formatted = new Formatted(millis / 1000, AsciiString.of(DateFormatter.format(new Date(millis))));
            latest = formatted;
        }
        return formatted.value();
    }
}
