package com.finchpost.client.time;

import com.google.common.math.LongMath;

/** When a key-epoch check was made, by the device's clocks and by the proven time {@code timestampMillis}. */
record CheckTimer(ClockReading checkedAt, long timestampMillis) {
    /**
     * A wall clock that was set back to before the check ends the interval. A smaller set-back shows as a difference
     * from the proven time. Either sign counts as elapsed, because a thief can also sign a time that stands still.
     */
    long computeOverdueMillis(long intervalMillis, ClockReading now, long nowTimestampMillis) {
        if (now.wallMillis() < checkedAt.wallMillis()) {
            return Long.MAX_VALUE;
        }
        long elapsedMillis = now.measureMillisSince(checkedAt);
        long differenceMillis = Math.abs(nowTimestampMillis - timestampMillis - elapsedMillis);
        return LongMath.saturatedAdd(differenceMillis, elapsedMillis - intervalMillis);
    }
}
