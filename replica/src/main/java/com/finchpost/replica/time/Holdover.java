package com.finchpost.replica.time;

import com.google.common.primitives.Longs;
import java.util.OptionalLong;

/**
 * A cluster time and the readings of this machine's clocks at or before it, from which a signer continues without the
 * origin's majority. It is never stored, so a restart ends it.
 *
 * @param rawMillis the reading of a monotonic clock that no time daemon slews
 */
public record Holdover(long timeMillis, long monotonicMillis, long wallMillis, long rawMillis) {
    /** Twice the lifetime of a root, so that clients also learn reliably that the last one has expired. */
    public static final long MAX_MILLIS = 600_000;

    /** Two clocks that differ by more than this disagree. */
    public static final long TOLERANCE_MILLIS = 2_000;

    /** To correct an offset, the kernel changes the rate of the wall and the monotonic clock by up to 10%. */
    public static final long ELAPSED_MILLIS_PER_SLEW_MILLI = 9;

    /** 500 ppm, the largest frequency error that NTP corrects. */
    private static final long ELAPSED_MILLIS_PER_DRIFT_MILLI = 2_000;

    /**
     * Returns a time that is not before the present, at which the clocks have the given readings. Empty after {@link
     * #MAX_MILLIS}, or if the wall and the monotonic clock disagree; the caller must then discard this holdover.
     */
    public OptionalLong computeUpperBound(long nowMonotonicMillis, long nowWallMillis, long nowRawMillis) {
        long monotonicElapsedMillis = nowMonotonicMillis - monotonicMillis;
        long wallElapsedMillis = nowWallMillis - wallMillis;
        long elapsedMillis = Longs.max(monotonicElapsedMillis, wallElapsedMillis, nowRawMillis - rawMillis);
        if (elapsedMillis > MAX_MILLIS || Math.abs(wallElapsedMillis - monotonicElapsedMillis) > TOLERANCE_MILLIS) {
            return OptionalLong.empty();
        }
        // A clock that was ahead may be running slow until it is correct. A slew by a virtual machine's host can reach
        // the raw clock.
        long slewMillis = Math.clamp(wallMillis - timeMillis, 0, elapsedMillis / ELAPSED_MILLIS_PER_SLEW_MILLI);
        return OptionalLong.of(
                timeMillis + elapsedMillis + elapsedMillis / ELAPSED_MILLIS_PER_DRIFT_MILLI + slewMillis);
    }
}
