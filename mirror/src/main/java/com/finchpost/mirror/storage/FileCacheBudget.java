package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.DiskUsage;
import com.finchpost.replica.Replica;
import com.finchpost.store.DiskQuota;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import org.jspecify.annotations.Nullable;

/** Sizes the section cache's file so that it never displaces a shard. */
public final class FileCacheBudget {
    public static final String FILE_NAME = "section-cache";

    /** Store and file together, against the raw values. The margin below 0.8 covers overwritten values in the estimate. */
    private static final double DEFAULT_DISK_RATIO = 0.78;

    /** Far below the fill at which {@link QuotaPolicy} drops a shard. */
    private static final double MAX_QUOTA_FILL = 0.7;

    private static final long MAX_DEFAULT_BYTES = 1L << 30;

    private FileCacheBudget() {}

    /** Reads the file system. */
    public static long computeBytes(
            Replica replica, long storeBytes, @Nullable Long configuredBytes, @Nullable DiskQuota quota) {
        try (StoreSnapshot snapshot = replica.acquireLatestSnapshot()) {
            return snapshot == null
                    ? 0
                    : computeBytes(snapshot.estimateValueBytes(), storeBytes, configuredBytes, quota);
        } catch (StoreException _) {
            // The store is being reopened, perhaps after a full disk.
            return 0;
        }
    }

    static long computeBytes(
            long valueBytes, long storeBytes, @Nullable Long configuredBytes, @Nullable DiskQuota quota) {
        long bytes = requireNonNullElse(
                configuredBytes,
                Math.clamp((long) (DEFAULT_DISK_RATIO * valueBytes) - storeBytes, 0, MAX_DEFAULT_BYTES));
        if (quota == null) {
            return bytes;
        }
        long otherBytes = DiskUsage.measureBytes(quota.directory())
                - quota.directory().resolve(FILE_NAME).toFile().length();
        return Math.clamp((long) (MAX_QUOTA_FILL * quota.maxBytes()) - otherBytes, 0, bytes);
    }
}
