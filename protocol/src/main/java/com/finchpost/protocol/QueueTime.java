package com.finchpost.protocol;

import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/**
 * The response header in which a node reports how long a lookup waits for its uplink or processor. It is an unsigned
 * hint. See docs/formats/protocol.md.
 */
public final class QueueTime {
    public static final String HEADER_NAME = "finchpost-queue-ms";

    /** Shorter times are reported as 0. */
    public static final int MIN_MILLIS = 8;

    public static final int MAX_MILLIS = 8192;

    private QueueTime() {}

    /** Returns 0 for a header that is absent or malformed. */
    public static int parseMillis(@Nullable String header) {
        Integer millis = header == null ? null : Ints.tryParse(header);
        return millis == null ? 0 : Math.clamp(millis, 0, MAX_MILLIS);
    }

    /** Rounds down to a power of two, so that the few values stay in a connection's HPACK table. */
    public static int roundToMillis(long nanos) {
        int millis = Math.clamp(nanos / 1_000_000, 0, MAX_MILLIS);
        return millis < MIN_MILLIS ? 0 : Integer.highestOneBit(millis);
    }
}
