package com.finchpost.harness.cluster;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The ratios that decide a small mirror's local share in the reference network: 60M records, 300 edits/s, and 150,000
 * lookups/s on 1,400 mirrors. A smaller cluster keeps them (journal/cache-scaling.md).
 */
public final class ReferenceScale {
    private static final long RECORD_COUNT = 60_000_000;
    private static final int EDITS_PER_SECOND = 300;

    /** Offline mirrors are included in the divisor. */
    private static final double LOOKUPS_PER_MIRROR_SECOND = 150_000.0 / 1_400;

    /** What a quota of 8 GiB leaves beside one shard. */
    private static final long PAGE_FILE_BYTES = 3L << 30;

    private static final long MIN_PAGE_FILE_BYTES = 1L << 20;

    private ReferenceScale() {}

    /** Returns the size of a page file with the reference's bytes per record, but at least 1 MiB. */
    public static long computePageFileBytes(long recordCount) {
        checkArgument(recordCount >= 1, "record count is %s; expected at least 1", recordCount);
        return Math.max(MIN_PAGE_FILE_BYTES, Math.round((double) PAGE_FILE_BYTES * recordCount / RECORD_COUNT));
    }

    /** Returns the edits/s, from 1 to 300, at which one mirror has the reference's reads per edit. */
    public static int computeEditsPerSecond(double lookupsPerSecond, int mirrorCount) {
        double peakShare = lookupsPerSecond / mirrorCount / LOOKUPS_PER_MIRROR_SECOND;
        return Math.clamp(Math.round(EDITS_PER_SECOND * peakShare), 1, EDITS_PER_SECOND);
    }
}
