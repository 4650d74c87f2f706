package com.finchpost.mirror.storage;

import org.jspecify.annotations.Nullable;

/** Sizes the section cache's file so that it never displaces a shard. */
public final class FileCacheBudget {
    /** Under edits the store takes about 0.66 of its raw values, and both together stay below 0.8. */
    private static final double MAX_STORE_FRACTION = 0.2;

    /** Far below the fill at which {@link QuotaPolicy} drops a shard. */
    private static final double MAX_QUOTA_FILL = 0.7;

    private static final long MAX_BYTES = 1L << 30;

    private FileCacheBudget() {}

    public static long computeBytes(long storeBytes, @Nullable Long quotaBytes) {
        double freeBytes = quotaBytes == null ? MAX_BYTES : MAX_QUOTA_FILL * quotaBytes - storeBytes;
        return Math.clamp((long) Math.min(MAX_STORE_FRACTION * storeBytes, freeBytes), 0, MAX_BYTES);
    }
}
