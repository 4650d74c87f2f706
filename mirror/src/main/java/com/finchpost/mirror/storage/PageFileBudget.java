package com.finchpost.mirror.storage;

import com.finchpost.files.DiskUsage;
import com.finchpost.replica.NodeCache;
import com.finchpost.store.DiskQuota;
import com.finchpost.store.StoreException;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives the page file what the disk quota leaves, so that it never displaces a shard. Reads the file system. */
public final class PageFileBudget {
    /** The rest is for the store's growth until the file has shrunk, and for large compactions. */
    private static final double MAX_QUOTA_FILL = 0.85;

    private PageFileBudget() {}

    /** Returns the file's limit. {@code reservedBytes} is {@link MirrorStore#getReservedBytes}, which includes the file. */
    public static long computeBytes(@Nullable DiskQuota quota, LongSupplier reservedBytes) {
        if (quota == null) {
            return Long.MAX_VALUE;
        }
        long usedBytes = DiskUsage.measureBytes(quota.directory());
        try {
            usedBytes = Math.max(usedBytes, reservedBytes.getAsLong());
        } catch (StoreException _) {
            // The store is being reopened, so it runs no compaction.
        }
        return Math.max(
                0, (long) (MAX_QUOTA_FILL * quota.maxBytes()) - usedBytes + measureFileBytes(quota.directory()));
    }

    static long measureFileBytes(Path dataDirectory) {
        return DiskUsage.measureBytes(dataDirectory.resolve(NodeCache.DIRECTORY_NAME));
    }
}
