package com.finchpost.origin.setup;

import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.archive.ArchiveDamageException;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.state.SealedVersion;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of replaying an archive into a store.
 *
 * @param version the version that the store holds
 * @param control the state after every readable command of that timeline, also those after {@code version}
 * @param gap names what is damaged or missing after the last readable entry; null if that entry is the archive's last
 */
public record ArchiveReplay(
        long version, ControlState control, @Nullable String gap) {
    /** Receives the numbers of the applied and of all entries after the base. */
    public interface ProgressListener {
        void handleProgress(long appliedCount, long totalCount);
    }

    /**
     * Creates, in the empty {@code storeDirectory}, the newest version up to {@code maxVersion} that the archive has
     * without a gap. It starts from the newest intact base that permits this.
     *
     * @param versionListener receives each version after the base
     */
    public static ArchiveReplay replayArchive(
            ArchiveReader archive,
            long maxVersion,
            Path storeDirectory,
            Consumer<SealedVersion> versionListener,
            ProgressListener progressListener)
            throws IOException {
        List<Timeline> timelines = archive.listTimelines();
        Timeline timeline = selectTimeline(archive, maxVersion);
        ArchiveDamageException baseDamage = extractNewestBase(archive, timeline, maxVersion, storeDirectory);
        int nextIndex = timelines.indexOf(timeline) + 1;
        String gap =
                nextIndex < timelines.size() ? ArchiveReader.describeGap(timeline, timelines.get(nextIndex)) : null;
        try (LogReplay replay = new LogReplay(storeDirectory, maxVersion, versionListener)) {
            long baseIndex = replay.getLastIndex();
            try {
                archive.readEntries(timeline, baseIndex, (index, entry) -> {
                    replay.applyEntry(index, entry);
                    progressListener.handleProgress(index - baseIndex, timeline.getLastIndex() - baseIndex);
                });
            } catch (ArchiveDamageException e) {
                gap = e.getMessage();
            }
            // A base can be ahead of the log, which then does not make up for its loss.
            if (gap == null
                    && baseDamage != null
                    && replay.getLastIndex() < timeline.bases().getLast().index()) {
                gap = baseDamage.getMessage();
            }
            replay.commitVersions();
            return new ArchiveReplay(replay.getVersion(), replay.getControl(), gap);
        }
    }

    private static Timeline selectTimeline(ArchiveReader archive, long maxVersion) throws IOException {
        for (Timeline timeline : archive.listTimelines().reversed()) {
            if (timeline.bases().stream().anyMatch(base -> base.version() <= maxVersion)) {
                return timeline;
            }
        }
        throw new IOException(archive.listTimelines().stream()
                .flatMap(timeline -> timeline.bases().stream())
                .findFirst()
                .map(oldest ->
                        "the archive starts at version %d, after version %d".formatted(oldest.version(), maxVersion))
                .orElse("the archive has no base backup yet"));
    }

    /** Returns the damage of the newest base if an older one was extracted instead, and throws it if none is intact. */
    public static @Nullable ArchiveDamageException extractNewestBase(
            ArchiveReader archive, Timeline timeline, long maxVersion, Path storeDirectory) throws IOException {
        ArchiveDamageException newestDamage = null;
        for (Base base : timeline.bases().reversed()) {
            try {
                if (base.version() <= maxVersion) {
                    archive.extractBase(timeline, base, storeDirectory);
                    return newestDamage;
                }
            } catch (ArchiveDamageException e) {
                newestDamage = newestDamage == null ? e : newestDamage;
                for (Path file : MoreFiles.listFiles(storeDirectory)) {
                    DurableFiles.deleteRecursively(file);
                }
            }
        }
        throw requireNonNull(newestDamage);
    }
}
