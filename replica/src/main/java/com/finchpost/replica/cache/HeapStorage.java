package com.finchpost.replica.cache;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Segments as arrays that are allocated on first use and then overwritten in place. An array per entry would live long
 * enough to reach the old generation, and cause full collections.
 */
final class HeapStorage implements SegmentStorage {
    private final int segmentBytes;
    private final AtomicReferenceArray<byte[]> segments;

    HeapStorage(SegmentLayout layout) {
        segmentBytes = layout.segmentBytes();
        segments = new AtomicReferenceArray<>(layout.segmentCount());
    }

    @Override
    public ByteBuffer tryRead(long position, int length) {
        return ByteBuffer.wrap(getSegment(position)).slice((int) (position % segmentBytes), length);
    }

    @Override
    public void readBytes(long position, byte[] target, int length) {
        tryRead(position, length).get(target, 0, length);
    }

    @Override
    public void writeBytes(long position, byte[] source, int length) {
        if (getSegment(position) == null) {
            segments.set((int) (position / segmentBytes), new byte[segmentBytes]);
        }
        tryRead(position, length).put(source, 0, length);
    }

    private byte[] getSegment(long position) {
        return segments.get((int) (position / segmentBytes));
    }
}
