package com.finchpost.replica.cache;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.codec.Hash;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log of {@link PageRecord}s in a directory of {@link Segment}s, and its index. It is never synced, and an I/O error
 * only loses records. Thread-safe; the synchronized methods block.
 */
final class PageFile implements Closeable {
    /** A record is written at most minutes after its values were removed, so they leave the disk within a day. */
    static final long MAX_AGE_MILLIS = HOURS.toMillis(23);

    private static final Logger LOG = LoggerFactory.getLogger(PageFile.class);

    /** A segment that was created further in the future has an unknown age. */
    private static final long MAX_CLOCK_STEP_MILLIS = MINUTES.toMillis(30);

    private static final int SEGMENT_COUNT = 64;
    private static final int MIN_SEGMENT_BYTES = 128 * 1024;

    private final Path directory;
    private final PageIndex index;
    private final InstantSource clock;
    private final LongSupplier oldestVersion;
    private final long salt;
    private final Map<Integer, Segment> segmentsBySequence = new ConcurrentHashMap<>();
    private final LongAdder writtenBytes = new LongAdder();

    // Guarded by this.
    private @Nullable Segment writableSegment;
    private int lastSequence;
    private long capacityBytes;
    private boolean hasUnknownFiles;
    private boolean failing;
    private boolean closed;

    private volatile Summary summary = new Summary(0, false, Long.MAX_VALUE, 0, 0);

    /**
     * The state of the segments.
     *
     * @param full whether a new segment displaces the oldest
     * @param retainedLocation records before it are in the last third of their lifetime, by age or by position
     * @param purgedVersion no value that this or an earlier version removed is in a segment
     */
    record Summary(long byteCount, boolean full, long firstLocation, long retainedLocation, long purgedVersion) {}

    record LocatedRecord(long location, PageRecord record) {}

    /**
     * Opens the segments in {@code directory}, and deletes everything else there. Their records are found after
     * {@link #scanSegments}, and new ones are accepted after {@link #enforceLimits}.
     *
     * @param oldestVersion returns the oldest version that the node serves, or -1
     */
    PageFile(Path directory, PageIndex index, InstantSource clock, LongSupplier oldestVersion) {
        this.directory = directory;
        this.index = index;
        this.clock = clock;
        this.oldestVersion = oldestVersion;
        try {
            for (Path path : MoreFiles.listFiles(Files.createDirectories(directory))) {
                openOrDelete(path);
            }
        } catch (IOException e) {
            hasUnknownFiles = true;
            reportFailure(e);
        }
        List<Segment> segments = listSegments();
        salt = segments.isEmpty()
                ? new SecureRandom().nextLong() | 1
                : segments.getLast().getHeader().salt();
        lastSequence = segments.isEmpty() ? 0 : segments.getLast().getHeader().sequence();
        updateSummary();
    }

    long getSalt() {
        return salt;
    }

    Summary getSummary() {
        return summary;
    }

    long getWrittenBytes() {
        return writtenBytes.sum();
    }

    /** Indexes the stored records, newest first. Blocks. */
    void scanSegments() {
        for (Segment segment : listSegments().reversed()) {
            segment.scanRecords(
                    (record, location) -> index.putLocation(record.key().id(), location));
        }
    }

    /** Returns the location of the newest record of {@code id}, or 0. */
    long findLocation(long id) {
        long location = index.findLocation(id);
        return location < summary.firstLocation() ? 0 : location;
    }

    LongStream listIds(long minId, long maxId) {
        return index.listIds(minId, maxId, summary.firstLocation());
    }

    /**
     * Returns the first of up to {@code maxCount} records, from {@code startLocation} backward, whose source hash
     * {@code filter} accepts. Without {@code mayBlock}, it reads only from the page cache.
     */
    @Nullable
    LocatedRecord findRecord(long startLocation, int maxCount, Predicate<Hash> filter, boolean mayBlock) {
        long location = startLocation;
        for (int count = 0; count < maxCount; count++) {
            Segment segment = segmentsBySequence.get(Segment.getSequence(location));
            if (segment == null) {
                return null;
            }
            PageRecord.ByteSource source = mayBlock ? segment::readBytes : segment::readResidentBytes;
            byte[] prefix = source.readBytes(location, PageRecord.PREFIX_BYTES);
            if (prefix == null) {
                return null;
            }
            if (filter.test(PageRecord.readSourceHash(prefix))) {
                PageRecord record = PageRecord.readRecord(source, location, prefix, salt);
                return record == null ? null : new LocatedRecord(location, record);
            }
            location = PageRecord.readPreviousLocation(prefix);
        }
        return null;
    }

    boolean containsLocation(long location) {
        return segmentsBySequence.containsKey(Segment.getSequence(location));
    }

    /**
     * Returns whether {@code record} was appended.
     *
     * @param isServed whether the record is valid at a version that the node serves. It is evaluated after the segment
     *     has its {@code oldestVersion}, so a slow load cannot bring back a purged value
     */
    synchronized boolean appendRecord(PageRecord record, BooleanSupplier isServed) {
        int segmentBytes = computeSegmentBytes();
        if (closed
                || segmentBytes > capacityBytes
                || record.getLength() > Math.min(PageRecord.MAX_BYTES, segmentBytes - SegmentHeader.BYTES)) {
            return false;
        }
        try {
            Segment segment = writableSegment;
            if (segment == null || !segment.hasSpace(record.getLength())) {
                segment = addSegment(segmentBytes);
            }
            if (!isServed.getAsBoolean()) {
                return false;
            }
            index.putLocation(record.key().id(), segment.appendRecord(record));
            writtenBytes.add(record.getLength());
            failing = false;
            return true;
        } catch (IOException e) {
            // The next call of enforceLimits resumes the writes.
            capacityBytes = 0;
            writableSegment = null;
            reportFailure(e);
            return false;
        }
    }

    /** Deletes the segments that have expired, exceed the capacity, or precede {@code requestedPurgeVersion}. */
    synchronized void enforceLimits(long newCapacityBytes, long requestedPurgeVersion) {
        if (closed) {
            return;
        }
        capacityBytes = newCapacityBytes;
        long nowMillis = clock.millis();
        long servedVersion = oldestVersion.getAsLong();
        try {
            for (Segment segment : listSegments()) {
                SegmentHeader header = segment.getHeader();
                boolean expired = segment.getAgeMillis(nowMillis) >= MAX_AGE_MILLIS
                        || header.createdMillis() > nowMillis + MAX_CLOCK_STEP_MILLIS;
                // While an earlier version is served, a new segment would have to be deleted again.
                boolean purged =
                        header.oldestVersion() < requestedPurgeVersion && requestedPurgeVersion <= servedVersion;
                // After a key recovery, the numbers of a forged history are used again.
                boolean foreign =
                        header.salt() != salt || (servedVersion >= 0 && header.oldestVersion() > servedVersion);
                if (expired || purged || foreign) {
                    deleteSegment(segment);
                }
            }
            shrinkTo(capacityBytes);
        } catch (IOException e) {
            reportFailure(e);
        }
        // On an idle node, a record would otherwise expire with a segment that is much older.
        if (writableSegment != null && writableSegment.getAgeMillis(nowMillis) > MAX_AGE_MILLIS / 3) {
            writableSegment = null;
        }
        updateSummary();
    }

    /** Makes non-blocking reads check again that their pages are in the page cache. */
    void resetResidency() {
        segmentsBySequence.values().forEach(Segment::resetResidency);
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        for (Segment segment : segmentsBySequence.values()) {
            segment.closeFile();
        }
    }

    private void openOrDelete(Path path) throws IOException {
        try {
            Segment segment = Segment.openSegment(path, clock.millis());
            segmentsBySequence.put(segment.getHeader().sequence(), segment);
        } catch (IOException e) {
            LOG.info("Deleting {} from the page file: {}", path, e.getMessage());
            DurableFiles.deleteRecursively(path);
        }
    }

    private Segment addSegment(int segmentBytes) throws IOException {
        shrinkTo(capacityBytes - segmentBytes);
        var header = new SegmentHeader(++lastSequence, salt, clock.millis(), Math.max(0, oldestVersion.getAsLong()));
        Segment segment = Segment.createSegment(directory, header, segmentBytes);
        segmentsBySequence.put(header.sequence(), segment);
        writableSegment = segment;
        updateSummary();
        return segment;
    }

    private void shrinkTo(long maxBytes) throws IOException {
        long byteCount = 0;
        for (Segment segment : listSegments().reversed()) {
            byteCount += segment.getByteCount();
            if (byteCount > maxBytes) {
                deleteSegment(segment);
            }
        }
    }

    /** The segment limits the purged version until its deletion is durable. */
    private void deleteSegment(Segment segment) throws IOException {
        if (segment.equals(writableSegment)) {
            writableSegment = null;
        }
        segment.deleteFile();
        DurableFiles.syncPath(Files.createDirectories(directory));
        segmentsBySequence.remove(segment.getHeader().sequence());
    }

    private void updateSummary() {
        long nowMillis = clock.millis();
        long byteCount = 0;
        long firstLocation = Long.MAX_VALUE;
        long retainedLocation = Long.MAX_VALUE;
        long purgedVersion = hasUnknownFiles ? 0 : Long.MAX_VALUE;
        for (Segment segment : listSegments().reversed()) {
            firstLocation = segment.getStartLocation();
            if (byteCount <= capacityBytes / 3 * 2 && segment.getAgeMillis(nowMillis) <= MAX_AGE_MILLIS / 3 * 2) {
                retainedLocation = firstLocation;
            }
            byteCount += segment.getByteCount();
            purgedVersion = Math.min(purgedVersion, segment.getHeader().oldestVersion());
        }
        boolean full = byteCount + computeSegmentBytes() > capacityBytes;
        summary = new Summary(byteCount, full, firstLocation, retainedLocation, purgedVersion);
    }

    private int computeSegmentBytes() {
        return Math.clamp(capacityBytes / SEGMENT_COUNT, MIN_SEGMENT_BYTES, Segment.MAX_BYTES);
    }

    /** Returns the segments, oldest first. */
    private List<Segment> listSegments() {
        return segmentsBySequence.values().stream()
                .sorted(Comparator.comparingLong(Segment::getStartLocation))
                .toList();
    }

    private void reportFailure(IOException error) {
        if (!failing) {
            LOG.warn("Cannot update the page file in {}, so lookups may be slower: {}", directory, error.toString());
        }
        failing = true;
    }
}
