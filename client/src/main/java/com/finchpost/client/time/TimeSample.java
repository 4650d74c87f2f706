package com.finchpost.client.time;

/** A timestamp that a key of {@code keyEpoch} signed, tied to the device's clocks at {@code reading}. */
record TimeSample(long keyEpoch, long timestampMillis, ClockReading reading) {
    /** 100 ppm, twice the tolerance of a common quartz oscillator. */
    private static final long ELAPSED_MILLIS_PER_DRIFT_MILLI = 10_000;

    /** Without a limit, an old stored proof would make every root look stale on a correct clock. */
    private static final long MAX_DRIFT_MILLIS = 60_000;

    /** To correct an offset, a time daemon slows the wall and the monotonic clock by up to 10%. */
    private static final long ELAPSED_MILLIS_PER_SLEW_MILLI = 9;

    /** Valid if the timestamp was signed after {@link #reading}. */
    long computeUpperBound(ClockReading now) {
        long elapsedMillis = now.measureMillisSince(reading);
        return timestampMillis
                + elapsedMillis
                + Math.clamp(elapsedMillis / ELAPSED_MILLIS_PER_DRIFT_MILLI, 0, MAX_DRIFT_MILLIS);
    }

    /** Like {@link #computeUpperBound}, but also valid if a slew has slowed both clocks since {@link #reading}. */
    long computeSlewedUpperBound(ClockReading now) {
        long maxSlewMillis = Math.max(0, now.measureMillisSince(reading)) / ELAPSED_MILLIS_PER_SLEW_MILLI;
        return computeUpperBound(now) + maxSlewMillis;
    }

    /** Valid if the timestamp was signed before {@link #reading}. */
    long computeLowerBound(ClockReading now) {
        return timestampMillis + Math.max(0, now.monotonicMillis() - reading.monotonicMillis());
    }

    /** Returns the sample with the same bounds, apart from drift and slew, that is {@code millis} older. */
    TimeSample backdate(long millis) {
        Long rawMillis = reading.rawMillis();
        var earlier = new ClockReading(
                reading.wallMillis() - millis,
                reading.monotonicMillis() - millis,
                rawMillis == null ? null : rawMillis - millis);
        return new TimeSample(keyEpoch, timestampMillis - millis, earlier);
    }

    TimeState.RootTime toRootTime() {
        return new TimeState.RootTime(keyEpoch, timestampMillis);
    }

    boolean isContinuous(ClockReading now, long maxElapsedMillis) {
        return !now.hasDivergedSince(reading) && now.measureMillisSince(reading) <= maxElapsedMillis;
    }
}
