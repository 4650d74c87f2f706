package com.finchpost.benchmark.network;

/** The default size of a fleet and its load. A larger one would measure the wait for a processor. */
public record FleetScale(
        int originCount,
        int mirrorCount,
        int regionCount,
        double mirrorCoverage,
        long recordCount,
        double lookupsPerSecond,
        int editsPerSecond) {
    /**
     * Each of the 20 running mirrors gets its share of the peak, 134 lookups/s, which needs 32 processors. With more
     * regions, the running mirrors of one could not hold every shard.
     */
    public static final FleetScale PEAK = new FleetScale(3, 25, 2, 0.25, 200_000, 2680, 300);

    /** Small enough for one generator to offer eight times its capacity, which replaces the rate. */
    public static final FleetScale OVERLOAD = new FleetScale(3, 8, 2, 1, 30_000, 1, 15);

    public static FleetScale selectScale(int processorCount) {
        if (processorCount >= 24) {
            return new FleetScale(5, 160, 8, 0.25, 30_000, 1000, 300);
        }
        if (processorCount >= 12) {
            return new FleetScale(5, 80, 8, 0.5, 20_000, 400, 150);
        }
        return processorCount >= 4
                ? new FleetScale(5, 32, 8, 1, 5_000, 100, 20)
                : new FleetScale(1, 24, 8, 1, 5_000, 60, 10);
    }
}
