package com.finchpost.replica.cache;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Segments in a temporary file. Thread-safe.
 *
 * <p>{@link #tryRead} succeeds only from the page cache ({@code RWF_NOWAIT}), so an event loop can do it. A mapping or a
 * {@code FileChannel} would block the loop on the disk.
 */
final class FileStorage implements SegmentStorage, Closeable {
    /** The limit of {@link #tryRead}. */
    static final int MAX_READ_BYTES = 64 * 1024;

    private static final Logger LOG = LoggerFactory.getLogger(FileStorage.class);

    private static final int O_NOATIME = 0x40000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int RWF_NOWAIT = 8;

    private static final MethodHandle OPEN = linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle PREADV2 =
            linkFunction("preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

    private static final ThreadLocal<ReadBuffer> BUFFERS = ThreadLocal.withInitial(ReadBuffer::new);

    private final Path file;
    private final FileChannel channel;
    private final int descriptor;

    private static final class ReadBuffer {
        final MemorySegment bytes = Arena.ofAuto().allocate(MAX_READ_BYTES);

        /** A {@code struct iovec}: address and length. */
        final MemorySegment vector = Arena.ofAuto().allocateFrom(JAVA_LONG, bytes.address(), 0);
    }

    FileStorage(Path file) throws IOException {
        this.file = file;
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        int result;
        try (Arena arena = Arena.ofConfined()) {
            result = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_NOATIME | O_CLOEXEC);
        } catch (Throwable e) {
            throw new LinkageError("cannot call open", e);
        }
        if (result < 0) {
            channel.close();
            throw new IOException("cannot open " + file + " for reading");
        }
        descriptor = result;
    }

    @Override
    public @Nullable ByteBuffer tryRead(long position, int length) {
        // A read that races with close() may get a reused descriptor. It moves no file position, fails on a socket, and
        // another file's bytes fail the caller's checksum.
        ReadBuffer buffer = BUFFERS.get();
        MemorySegment target = buffer.bytes.asSlice(0, length);
        buffer.vector.setAtIndex(JAVA_LONG, 1, length);
        try {
            long readBytes = (long) PREADV2.invokeExact(descriptor, buffer.vector, 1, position, RWF_NOWAIT);
            return readBytes == length ? target.asByteBuffer() : null;
        } catch (Throwable e) {
            throw new LinkageError("cannot call preadv2", e);
        }
    }

    @Override
    public void readBytes(long position, byte[] target, int length) {
        try {
            channel.read(ByteBuffer.wrap(target, 0, length), position);
        } catch (IOException e) {
            LOG.debug("Cannot read {}", file, e);
        }
    }

    @Override
    public void writeBytes(long position, byte[] source, int length) {
        try {
            channel.write(ByteBuffer.wrap(source, 0, length), position);
        } catch (IOException e) {
            LOG.debug("Cannot write to {}", file, e);
        }
    }

    void truncateFile(long length) throws IOException {
        channel.truncate(length);
    }

    /** Deletes the file. Call it once. */
    @Override
    public void close() throws IOException {
        try {
            int _ = (int) CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new LinkageError("cannot call close", e);
        }
        try (channel) {
            Files.deleteIfExists(file);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
