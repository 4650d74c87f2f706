package com.finchpost.store;

import java.nio.file.Path;

/** A limit on the size of all files under {@code directory}, which contains the store. */
public record DiskQuota(Path directory, long maxBytes) {
    /** A commit was refused before it wrote anything. The store stays usable. */
    public static final class ExceededException extends StoreException {
        private static final long serialVersionUID = 1;

        public ExceededException(DiskQuota quota, String cause) {
            super(quota.directory + " " + cause + "; its disk quota is " + quota.maxBytes);
        }
    }
}
