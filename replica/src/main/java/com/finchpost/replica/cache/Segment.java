package com.finchpost.replica.cache;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link PageFile}: a {@link SegmentHeader}, {@link PageRecord}s, and a hole up to a fixed size. A
 * <i>location</i> is a segment's sequence number in the high 32 bits and an offset in the low ones, so later records
 * have higher locations. Any thread may read; one at a time may append.
 */
final class Segment {
    static final int MAX_BYTES = 64 << 20;

    private final Path path;
    private final FileChannel channel;
    private final SegmentHeader header;
    private final int byteCount;
    private final FileMapping mapping;
    private final long openedNanos = System.nanoTime();
    private final long openedMillis;
    private int appendOffset = SegmentHeader.BYTES;

    private Segment(Path path, FileChannel channel, SegmentHeader header, int byteCount, long nowMillis)
            throws IOException {
        this.path = path;
        this.channel = channel;
        this.header = header;
        this.byteCount = byteCount;
        mapping = new FileMapping(channel, byteCount);
        openedMillis = nowMillis;
    }

    static Segment createSegment(Path directory, SegmentHeader header, int byteCount) throws IOException {
        Path path = Files.createDirectories(directory).resolve(header.getFileName());
        FileChannel channel = FileChannel.open(path, CREATE_NEW, READ, WRITE);
        try {
            writeFully(channel, header.encodeHeader(), 0);
            return new Segment(path, channel, header, byteCount, header.createdMillis());
        } catch (IOException e) {
            channel.close();
            Files.delete(path);
            throw e;
        }
    }

    /** Opens a segment for reading. Throws if {@code path} is anything else. */
    static Segment openSegment(Path path, long nowMillis) throws IOException {
        if (!Files.isRegularFile(path) || Files.size(path) > MAX_BYTES) {
            throw new IOException("not a regular file of up to " + MAX_BYTES + " bytes");
        }
        FileChannel channel = FileChannel.open(path, READ);
        try {
            ByteBuffer encoded = ByteBuffer.allocate(SegmentHeader.BYTES);
            channel.read(encoded, 0);
            SegmentHeader header = SegmentHeader.decodeHeader(encoded.clear());
            if (!path.endsWith(header.getFileName())) {
                throw new IOException("its header belongs to " + header.getFileName());
            }
            return new Segment(path, channel, header, (int) channel.size(), nowMillis);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    static int getSequence(long location) {
        return (int) (location >>> Integer.SIZE);
    }

    SegmentHeader getHeader() {
        return header;
    }

    int getByteCount() {
        return byteCount;
    }

    long getStartLocation() {
        return (long) header.sequence() << Integer.SIZE;
    }

    /** Returns the age by the wall clock or the monotonic one, whichever is higher. */
    long getAgeMillis(long nowMillis) {
        return Math.max(nowMillis, openedMillis + NANOSECONDS.toMillis(System.nanoTime() - openedNanos))
                - header.createdMillis();
    }

    boolean hasSpace(int length) {
        return length <= byteCount - appendOffset;
    }

    /** Returns the record's location. Does not write through the mapping, where a full disk would raise a signal. */
    long appendRecord(PageRecord record) throws IOException {
        long location = getStartLocation() + appendOffset;
        writeFully(channel, record.encodeRecord(location, header.salt()), appendOffset);
        appendOffset += record.getLength();
        return location;
    }

    /** Passes each record before the first damaged one, with its location. Blocks. */
    void scanRecords(ObjLongConsumer<PageRecord> consumer) {
        long location = getStartLocation() + SegmentHeader.BYTES;
        while (true) {
            byte[] prefix = readBytes(location, PageRecord.PREFIX_BYTES);
            PageRecord record =
                    prefix == null ? null : PageRecord.readRecord(this::readBytes, location, prefix, header.salt());
            if (record == null) {
                return;
            }
            consumer.accept(record, location);
            location += record.getLength();
        }
    }

    /** Waits for the disk in a system call, because a thread that waits in a page fault delays every safepoint. */
    byte @Nullable [] readBytes(long location, int length) {
        byte[] resident = readResidentBytes(location, length);
        if (resident != null || !containsRange(location, length)) {
            return resident;
        }
        try {
            ByteBuffer bytes = ByteBuffer.allocate(length);
            return channel.read(bytes, location - getStartLocation()) == length ? bytes.array() : null;
        } catch (IOException _) {
            return null;
        }
    }

    /** Returns null instead of waiting for the disk. */
    byte @Nullable [] readResidentBytes(long location, int length) {
        return containsRange(location, length) ? mapping.readResidentBytes((int) location, length) : null;
    }

    void resetResidency() {
        mapping.resetResidency();
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(path);
        closeFile();
    }

    /** Later reads return null. Idempotent. */
    void closeFile() throws IOException {
        mapping.unmapFile();
        channel.close();
    }

    private boolean containsRange(long location, int length) {
        return (int) location >= 0 && length <= byteCount - (int) location;
    }

    private static void writeFully(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, offset + bytes.position());
        }
    }
}
