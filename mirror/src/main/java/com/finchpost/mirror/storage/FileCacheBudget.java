package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.DiskUsage;
import com.finchpost.store.DiskQuota;
import org.jspecify.annotations.Nullable;

/** Sizes the section cache's file so that it never displaces a shard. */
public final class FileCacheBudget {
    public static final String FILE_NAME = "section-cache";

    /** Under edits the store takes about 0.66 of its raw values, and both together stay below 0.8. */
    private static final double DEFAULT_STORE_FRACTION = 0.2;

    /** Far below the fill at which {@link QuotaPolicy} drops a shard. */
    private static final double MAX_QUOTA_FILL = 0.7;

    private static final long MAX_DEFAULT_BYTES = 1L << 30;

    private FileCacheBudget() {}

    public static long computeBytes(long storeBytes, @Nullable Long configuredBytes, @Nullable DiskQuota quota) {
        long bytes = requireNonNullElse(
                configuredBytes, Math.min((long) (DEFAULT_STORE_FRACTION * storeBytes), MAX_DEFAULT_BYTES));
        if (quota == null) {
            return bytes;
        }
        long otherBytes = DiskUsage.measureBytes(quota.directory())
                - quota.directory().resolve(FILE_NAME).toFile().length();
        return Math.clamp((long) (MAX_QUOTA_FILL * quota.maxBytes()) - otherBytes, 0, bytes);
    }
}
