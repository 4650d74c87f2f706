package com.finchpost.replica.cache;

/** How a {@link LogCache} divides its storage. A segment is the unit of eviction, and limits the size of an entry. */
record SegmentLayout(int segmentCount, int segmentBytes) {
    /** Holds any page of 20 reviews. It is a multiple of 4 KiB, and below the size of a humongous object in G1. */
    static final int MAX_SEGMENT_BYTES = 500 * 1024;

    private static final int MIN_SEGMENT_COUNT = 8;

    static SegmentLayout ofCapacity(long maxBytes) {
        long capacityBytes = Math.min(maxBytes, CacheIndex.MAX_STORAGE_BYTES);
        int unalignedBytes = Math.clamp(capacityBytes / MIN_SEGMENT_COUNT, EntryCodec.ALIGNMENT, MAX_SEGMENT_BYTES);
        int segmentBytes = unalignedBytes - unalignedBytes % EntryCodec.ALIGNMENT;
        return new SegmentLayout((int) (capacityBytes / segmentBytes), segmentBytes);
    }

    long getCapacityBytes() {
        return (long) segmentCount * segmentBytes;
    }
}
