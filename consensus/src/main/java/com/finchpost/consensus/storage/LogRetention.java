package com.finchpost.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Decides when to compact the log and how much of it to keep, by entry count and by size. Not thread-safe. */
public final class LogRetention {
    private static final long BYTES_PER_RETAINED_ENTRY = 10_000;

    private final Path segmentDirectory;
    private final int maxEntryCount;
    private final long maxByteCount;
    private long entriesSinceCompaction;
    private long bytesSinceCompaction;

    public LogRetention(Path segmentDirectory, int retainedEntryCount) {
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
        return entriesSinceCompaction >= maxEntryCount || bytesSinceCompaction >= maxByteCount;
    }

    /** Returns the last index that need not be kept, and starts the next interval. */
    public long computePurgeIndex(long appliedIndex) throws IOException {
        entriesSinceCompaction = 0;
        bytesSinceCompaction = 0;
        long retainedBytes = 0;
        for (SegmentFile segment : SegmentFile.listSegments(segmentDirectory).reversed()) {
            // File.length() is 0 for a segment that was renamed since the listing, which only retains more.
            retainedBytes += segment.path().toFile().length();
            if (retainedBytes >= maxByteCount) {
                return Math.max(appliedIndex - maxEntryCount, segment.firstIndex() - 1);
            }
        }
        return appliedIndex - maxEntryCount;
    }
}
