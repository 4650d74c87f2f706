package com.finchpost.store;

import java.nio.file.Path;

/** A limit on the size of all files under {@code directory}, which contains the store. */
public record DiskQuota(Path directory, long maxBytes) {
    /** A commit was refused before it wrote anything. The store stays usable. */
    public static final class ExceededException extends StoreException {
        private static final long serialVersionUID = 1;

        private final long requiredBytes;

        public ExceededException(DiskQuota quota, long requiredBytes) {
            this(quota, "would need " + requiredBytes + " bytes, with space for compaction", requiredBytes);
        }

        public ExceededException(DiskQuota quota, String cause) {
            this(quota, cause, 0);
        }

        private ExceededException(DiskQuota quota, String cause, long requiredBytes) {
            super(quota.directory + " " + cause + "; its disk quota is " + quota.maxBytes);
            this.requiredBytes = requiredBytes;
        }

        /** Returns the quota that would have admitted the commit, or 0 if its size was not the cause. */
        public long getRequiredBytes() {
            return requiredBytes;
        }
    }
}
