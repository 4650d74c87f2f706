package com.finchpost.replica.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A read-only mapping from which an event loop can copy without a system call or a wait for the disk. Thread-safe. */
final class FileMapping {
    private static final Logger LOG = LoggerFactory.getLogger(FileMapping.class);
    private static final AtomicBoolean HAS_LOGGED_FAILURE = new AtomicBoolean();
    private static final int PAGE_BYTES = 4096;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment memory;

    /**
     * One bit for each page that {@code mincore} has found in the page cache since {@link #resetResidency}. A race can
     * lose a bit, which only repeats that call.
     */
    private final long[] residentPages;

    /**
     * {@link #copyBytes}, in a form that the compiler cannot inline. The JVM turns a SIGBUS, as from a truncated file,
     * into an {@link InternalError} at the next method return, which must be inside the {@code try} that catches it.
     */
    private final MethodHandle copier;

    /** Extends a writable file to {@code byteCount}. */
    FileMapping(FileChannel channel, int byteCount) throws IOException {
        memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, arena);
        residentPages = new long[Math.ceilDiv(byteCount, PAGE_BYTES * Long.SIZE)];
        try {
            copier = MethodHandles.lookup()
                    .findVirtual(
                            FileMapping.class, "copyBytes", MethodType.methodType(byte[].class, int.class, int.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot find copyBytes", e);
        }
    }

    /** Returns null if the range is not in the page cache, cannot be read, or is unmapped. */
    byte @Nullable [] readResidentBytes(int offset, int length) {
        try {
            return isResident(offset, length) ? (byte[]) copier.invokeExact(this, offset, length) : null;
        } catch (InternalError | IllegalStateException _) {
            resetResidency();
            return null;
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            if (!HAS_LOGGED_FAILURE.getAndSet(true)) {
                LOG.warn(
                        "mincore failed, so every cached lookup waits for a disk thread; allow that system call, as with"
                                + " SystemCallFilter=mincore in a systemd unit: {}",
                        e.toString());
            }
            return null;
        }
    }

    void resetResidency() {
        Arrays.fill(residentPages, 0);
    }

    synchronized void unmapFile() {
        if (arena.scope().isAlive()) {
            arena.close();
        }
    }

    byte[] copyBytes(int offset, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(memory, JAVA_BYTE, offset, bytes, 0, length);
        return bytes;
    }

    private boolean isResident(int offset, int length) {
        boolean checked = false;
        for (int page = offset / PAGE_BYTES; page * PAGE_BYTES < offset + length; page++) {
            long pageBit = 1L << (page % Long.SIZE);
            if ((residentPages[page / Long.SIZE] & pageBit) == 0) {
                if (!checked && !memory.asSlice(offset, length).isLoaded()) {
                    return false;
                }
                checked = true;
                residentPages[page / Long.SIZE] |= pageBit;
            }
        }
        return true;
    }
}
