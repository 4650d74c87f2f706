package com.finchpost.consensus.storage;

import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Adds the fsyncs that Ratis omits after it creates, renames, truncates or deletes a file. Thread-safe. */
public final class DirectorySync {
    private final Path directory;
    private final AtomicLong syncedTerm = new AtomicLong();
    private final AtomicBoolean truncated = new AtomicBoolean();
    private volatile @Nullable Path syncedOpenSegment;

    public DirectorySync(Path directory) {
        this.directory = directory;
    }

    /** Makes the replacement of the term file and of the membership file durable. */
    public void syncRenames() throws IOException {
        DurableFiles.syncPath(directory);
    }

    /** Call after Ratis has stored {@code term}. */
    public void syncTerm(long term) throws IOException {
        if (term > syncedTerm.get()) {
            syncVote(term);
        }
    }

    /** Call after Ratis has stored a vote in {@code term}. The winner's first heartbeat then needs no fsync. */
    public void syncVote(long term) throws IOException {
        syncRenames();
        syncedTerm.accumulateAndGet(term, Math::max);
    }

    /** Call on the log writer's thread before each flush. Fsyncs only when another segment has been opened. */
    public void syncOpenSegment() throws IOException {
        Path known = syncedOpenSegment;
        if (known == null || truncated.get() || !Files.exists(known)) {
            DurableFiles.syncPath(directory);
            syncedOpenSegment = SegmentFile.listSegments(directory).stream()
                    .filter(segment -> segment.lastIndex() == null)
                    .map(SegmentFile::path)
                    .findAny()
                    .orElse(null);
        }
    }

    public void noteTruncation() {
        truncated.set(true);
    }

    /** Call after an append has been flushed, before the next append begins. */
    public void syncTruncation() throws IOException {
        if (truncated.getAndSet(false)) {
            for (SegmentFile segment : SegmentFile.listSegments(directory)) {
                try {
                    DurableFiles.syncPath(segment.path());
                } catch (NoSuchFileException _) {
                    // Purged since it was listed.
                }
            }
            DurableFiles.syncPath(directory);
        }
    }
}
