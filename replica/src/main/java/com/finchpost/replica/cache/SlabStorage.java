package com.finchpost.replica.cache;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The bytes of a {@link SlabCache}. No access crosses a slab. Concurrent accesses may overlap, with undefined bytes. */
interface SlabStorage {
    /** Returns a view that is valid until this thread's next read, or null if the read fails or would block. */
    @Nullable
    ByteBuffer tryRead(long offset, int length);

    /** May block. A failure is not reported: it leaves undefined bytes. */
    void writeBytes(long offset, byte[] bytes);
}
