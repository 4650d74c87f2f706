package com.finchpost.replica.cache;

import static com.finchpost.replica.cache.SlabAllocator.SLAB_BYTES;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Slabs as arrays that are allocated on first use and then overwritten in place. An array per entry would live long enough
 * to reach the old generation, and cause full collections.
 */
final class HeapStorage implements SlabStorage {
    private final AtomicReferenceArray<byte[]> slabs;

    HeapStorage(long maxBytes) {
        slabs = new AtomicReferenceArray<>(Math.toIntExact(maxBytes / SLAB_BYTES));
    }

    @Override
    public ByteBuffer tryRead(long offset, int length) {
        return ByteBuffer.wrap(slabs.get((int) (offset / SLAB_BYTES)), (int) (offset % SLAB_BYTES), length);
    }

    @Override
    public void writeBytes(long offset, byte[] bytes) {
        byte[] slab = slabs.updateAndGet(
                (int) (offset / SLAB_BYTES), current -> current != null ? current : new byte[SLAB_BYTES]);
        System.arraycopy(bytes, 0, slab, (int) (offset % SLAB_BYTES), bytes.length);
    }
}
