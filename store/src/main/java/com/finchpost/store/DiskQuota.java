package com.finchpost.store;

import java.nio.file.Path;

/** A limit on the size of all files under {@code directory}, which contains the store. */
public record DiskQuota(Path directory, long maxBytes) {
    /** A commit was refused before it wrote anything. The store stays usable. */
    public static final class ExceededException extends StoreException {
        private static final long serialVersionUID = 1;

        public ExceededException(DiskQuota quota, long requiredBytes) {
            super("%s would need %d bytes, with space for compaction; its disk quota is %d"
                    .formatted(quota.directory, requiredBytes, quota.maxBytes));
        }
    }
}
