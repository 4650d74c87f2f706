package com.finchpost.replica.cache;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The bytes of a {@link LogCache}. No access crosses a segment. A read that overlaps a write yields undefined bytes. */
interface SegmentStorage {
    /** Returns a view that is valid until this thread's next read, or null if the read fails or would block. */
    @Nullable
    ByteBuffer tryRead(long position, int length);

    /** Fills the start of {@code target}. May block. A failure is not reported: it leaves undefined bytes. */
    void readBytes(long position, byte[] target, int length);

    /** Writes the start of {@code source}. May block. A failure is not reported: it leaves undefined bytes. */
    void writeBytes(long position, byte[] source, int length);
}
