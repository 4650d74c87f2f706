package com.finchpost.replica.cache;

/**
 * The state of a key after a whole record, its base, and the differences up to {@code location}.
 *
 * @param entry has an uncompressed block if there are differences
 */
public record RecordChain(
        CacheKey key, CacheEntry entry, long location, long baseLocation, int baseBytes, int differenceCount) {
    static final int MAX_DIFFERENCE_COUNT = 32;
}
