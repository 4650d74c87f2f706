package com.finchpost.origin.archive;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the bases that {@link BaseRetention} no longer keeps, or that the disk cannot hold. It has its own thread, because
 * the log and the next base can both be waiting for space. Thread-safe.
 */
final class BaseCleaner {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseCleaner.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** This fraction of a base's size stays free for the log. */
    private static final int RESERVE_DIVISOR = 4;

    private final Path directory;
    private final ArchiveWriter writer;
    private volatile long purgedVersion;

    /** Guarded by this object's lock. */
    private @Nullable Base oldestKept;

    BaseCleaner(Path directory, ArchiveWriter writer) {
        this.directory = directory;
        this.writer = writer;
    }

    long getPurgedVersion() {
        return purgedVersion;
    }

    /** Does what is due, and then waits briefly. */
    void deleteOldBases(OriginGroup group) throws IOException, InterruptedException {
        List<Base> bases = BaseRetention.listBases(writer.listTimelines());
        if (!bases.isEmpty()) {
            var _ = freeSpace(computeReserve(bases.getLast().byteCount()));
            OriginGroup.Majority majority = group.findMajority().orElse(null);
            if (majority != null) {
                deleteExpiredBases(majority);
            }
        }
        writer.repairCatalogCopy();
        Thread.sleep(POLL_INTERVAL);
    }

    /** Makes space for a new base of {@code byteCount} bytes and the log, or throws. */
    void requireSpaceForBase(long byteCount) throws IOException {
        if (!freeSpace(byteCount + computeReserve(byteCount))) {
            throw new IOException("%s lacks the space for a base backup of %d bytes".formatted(directory, byteCount));
        }
    }

    private static long computeReserve(long baseByteCount) {
        return Math.max(baseByteCount / RESERVE_DIVISOR, LogBatch.TARGET_BYTES);
    }

    private synchronized void deleteExpiredBases(OriginGroup.Majority majority) throws IOException {
        List<Timeline> timelines = writer.listTimelines();
        if (!timelines.getLast().historyId().equals(majority.historyId()) || !writer.isComplete(timelines.getLast())) {
            return;
        }
        Base oldest = BaseRetention.findOldestKept(timelines, majority.purgeVersion(), majority.signedMillis())
                .orElse(null);
        if (oldest == null || oldest.equals(oldestKept)) {
            return;
        }
        if (!oldest.equals(BaseRetention.listBases(timelines).getFirst())) {
            LOGGER.info(
                    "Deleting the history before version {}: the signed time is {}, and the purge version {}",
                    oldest.version(),
                    Instant.ofEpochMilli(majority.signedMillis()),
                    majority.purgeVersion());
        }
        writer.deleteBefore(oldest);
        oldestKept = oldest;
        purgedVersion = BaseRetention.listBases(writer.listTimelines()).stream()
                .mapToLong(base -> base.cutoff().version())
                .min()
                .orElseThrow();
    }

    /** Deletes the oldest bases, but never the newest, until {@code byteCount} bytes are free. Returns whether they are. */
    private synchronized boolean freeSpace(long byteCount) throws IOException {
        FileStore disk = Files.getFileStore(directory);
        List<Base> bases = BaseRetention.listBases(writer.listTimelines());
        for (int index = 1; index < bases.size() && disk.getUsableSpace() < byteCount; index++) {
            Base next = bases.get(index);
            // Only a later base that can be restored replaces one.
            if (writer.listTimelines().stream()
                    .dropWhile(timeline -> !timeline.bases().contains(next))
                    .anyMatch(writer::isComplete)) {
                LOGGER.warn("{} is nearly full; deleting the history before version {}", directory, next.version());
                writer.deleteBefore(next);
            }
        }
        return disk.getUsableSpace() >= byteCount;
    }
}
