package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/** Sizes the section cache's file so that it never displaces a shard. */
public final class FileCacheBudget {
    /** Under edits the store takes about 0.66 of its raw values, and both together stay below 0.8. */
    private static final double DEFAULT_STORE_FRACTION = 0.2;

    /** Far below the fill at which {@link QuotaPolicy} drops a shard. */
    private static final double MAX_QUOTA_FILL = 0.7;

    private static final long MAX_DEFAULT_BYTES = 1L << 30;

    private FileCacheBudget() {}

    public static long computeBytes(long storeBytes, @Nullable Long configuredBytes, @Nullable Long quotaBytes) {
        long bytes = requireNonNullElse(
                configuredBytes, Math.min((long) (DEFAULT_STORE_FRACTION * storeBytes), MAX_DEFAULT_BYTES));
        return quotaBytes == null ? bytes : Math.clamp((long) (MAX_QUOTA_FILL * quotaBytes) - storeBytes, 0, bytes);
    }
}
