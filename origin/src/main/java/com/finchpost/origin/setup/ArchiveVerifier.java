package com.finchpost.origin.setup;

import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.integrity.StoreVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Reads all of an archive, and rehearses a restore of its newest base and log in a temporary copy. It needs no network. */
public final class ArchiveVerifier {
    private ArchiveVerifier() {}

    /** The newest base's {@code recordCount}, and the version that the log after it reaches. */
    public record Result(long baseVersion, long recordCount, long version, long keyEpoch, Instant signingTime) {}

    /**
     * Returns what a restore would recover.
     *
     * @throws IOException with one line for each damaged file, or for the gap that prevents a complete restore
     */
    public static Result verifyArchive(ArchiveReader archive, Path workDirectory) throws IOException {
        return archive.readWithRetry(reader -> verifyFiles(reader, workDirectory));
    }

    private static Result verifyFiles(ArchiveReader archive, Path workDirectory) throws IOException {
        List<String> problems = archive.listDamage();
        if (!problems.isEmpty()) {
            throw new IOException(String.join("\n", problems));
        }
        Timeline timeline = archive.requireLatestTimeline();
        Base base = timeline.bases().getLast();
        try (StagingDirectory staging = new StagingDirectory(workDirectory)) {
            archive.extractBase(timeline, base, staging.getPath());
            long recordCount = StoreVerifier.verifyDirectory(staging.getPath(), (_, _) -> {})
                    .recordCount();
            AtomicLong signingMillis = new AtomicLong(base.timestampMillis());
            try (LogReplay replay = new LogReplay(
                    staging.getPath(),
                    Long.MAX_VALUE,
                    version -> signingMillis.set(version.root().header().timestampMillis()))) {
                archive.readEntries(timeline, base.index(), replay::applyEntry);
                replay.commitVersions();
                return new Result(
                        base.version(),
                        recordCount,
                        replay.getVersion(),
                        archive.extendTrustChain(replay.getControl().listTrustRoots())
                                .getLast()
                                .getKeyEpoch(),
                        Instant.ofEpochMilli(signingMillis.get()));
            }
        }
    }
}
