package com.finchpost.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;

/** Decides when to compact the log and how much of it to keep, by entry count, size and age. Not thread-safe. */
public final class LogRetention {
    private static final long BYTES_PER_RETAINED_ENTRY = 10_000;

    /** Entries that the archive lacks are kept up to this multiple of the count and size limits, but to no greater age. */
    private static final int UNARCHIVED_RETENTION_FACTOR = 4;

    private static final long MAX_SEGMENT_AGE_MILLIS = Duration.ofHours(24).toMillis();
    private static final long MAX_COMPACTION_INTERVAL_MILLIS =
            Duration.ofHours(1).toMillis();

    private final Path segmentDirectory;
    private final int maxEntryCount;
    private final long maxByteCount;
    private final InstantSource clock;
    private long lastCompactionMillis;
    private long entriesSinceCompaction;
    private long bytesSinceCompaction;

    public LogRetention(Path segmentDirectory, int retainedEntryCount) {
        this(segmentDirectory, retainedEntryCount, InstantSource.system());
    }

    /** {@code clock} must be the one that dates the segment files. */
    LogRetention(Path segmentDirectory, int retainedEntryCount, InstantSource clock) {
        this.clock = clock;
        this.segmentDirectory = segmentDirectory;
        maxEntryCount = retainedEntryCount;
        maxByteCount = retainedEntryCount * BYTES_PER_RETAINED_ENTRY;
        // Due at once, or a node that restarts often would never compact.
        entriesSinceCompaction = retainedEntryCount;
    }

    /** Counts an applied entry and returns whether a compaction is due. */
    public boolean countEntry(int byteCount) {
        entriesSinceCompaction++;
        bytesSinceCompaction += byteCount;
        return entriesSinceCompaction >= maxEntryCount
                || bytesSinceCompaction >= maxByteCount
                || Math.abs(clock.millis() - lastCompactionMillis) >= MAX_COMPACTION_INTERVAL_MILLIS;
    }

    /** Returns the last index that need not be kept, and starts the next interval. */
    public long computePurgeIndex(long appliedIndex, long archivedIndex) throws IOException {
        entriesSinceCompaction = 0;
        bytesSinceCompaction = 0;
        lastCompactionMillis = clock.millis();
        return Math.max(
                Math.min(archivedIndex, findLastExcessIndex(appliedIndex, 1)),
                findLastExcessIndex(appliedIndex, UNARCHIVED_RETENTION_FACTOR));
    }

    /** Returns the last index that is expired, or beyond {@code factor} times the count or size limit. */
    private long findLastExcessIndex(long appliedIndex, long factor) throws IOException {
        long indexByCount = appliedIndex - factor * maxEntryCount;
        long retainedBytes = 0;
        for (SegmentFile segment : SegmentFile.listSegments(segmentDirectory).reversed()) {
            Long lastIndex = segment.lastIndex();
            if (lastIndex != null && isExpired(segment)) {
                return Math.max(indexByCount, lastIndex);
            }
            // File.length() is 0 for a segment that was renamed since the listing, which only retains more.
            retainedBytes += segment.path().toFile().length();
            if (retainedBytes >= factor * maxByteCount) {
                return Math.max(indexByCount, segment.firstIndex() - 1);
            }
        }
        return indexByCount;
    }

    private boolean isExpired(SegmentFile segment) {
        // File.lastModified() is 0 for a segment that was renamed or deleted since the listing.
        long modifiedMillis = segment.path().toFile().lastModified();
        return modifiedMillis > 0 && clock.millis() - modifiedMillis >= MAX_SEGMENT_AGE_MILLIS;
    }
}
