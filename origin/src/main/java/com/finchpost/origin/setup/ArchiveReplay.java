package com.finchpost.origin.setup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.DurableFiles;
import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.archive.ArchiveDamageException;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.Timeline;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of replaying an archive into a store.
 *
 * @param timeline the timeline that the store's version is in
 * @param endState the state after its last readable entry, also if the store has an earlier version
 * @param gap names what is damaged or missing after the last readable entry; null if that entry is the archive's last
 */
public record ArchiveReplay(
        Timeline timeline, SourceState endState, @Nullable String gap) {
    /** Receives the numbers of the applied and of all entries after the base. */
    public interface ProgressListener {
        void handleProgress(long appliedCount, long totalCount);
    }

    /**
     * Creates, in the empty {@code storeDirectory}, the newest version up to {@code maxVersion} that the archive has
     * without a gap. It starts from the newest intact base that permits this, in any timeline.
     *
     * @throws ArchiveDamageException if there is no such base
     */
    static ArchiveReplay replayArchive(
            ArchiveReader archive, long maxVersion, Path storeDirectory, ProgressListener progressListener)
            throws IOException {
        ArchiveDamageException newestDamage = null;
        for (Timeline timeline : archive.listTimelines().reversed()) {
            try {
                if (hasBase(timeline, maxVersion)) {
                    ArchiveReplay replay =
                            replayTimeline(archive, timeline, maxVersion, maxVersion, storeDirectory, progressListener);
                    return newestDamage == null
                            ? replay
                            : new ArchiveReplay(timeline, replay.endState(), newestDamage.getMessage());
                }
            } catch (ArchiveDamageException e) {
                newestDamage = requireNonNullElse(newestDamage, e);
            }
        }
        throw newestDamage != null
                ? newestDamage
                : new ArchiveDamageException(archive.listTimelines().stream()
                        .flatMap(timeline -> timeline.bases().stream())
                        .findFirst()
                        .map(oldest -> "the archive starts at version %d, after version %d"
                                .formatted(oldest.version(), maxVersion))
                        .orElse("the archive has no base backup yet"));
    }

    static boolean hasBase(Timeline timeline, long maxVersion) {
        return timeline.bases().stream().anyMatch(base -> base.version() <= maxVersion);
    }

    /** Returns where the newest of {@code timelines} with an intact base ends. It replays only commands. */
    static Optional<SourceState> readEndState(ArchiveReader archive, List<Timeline> timelines, Path parent)
            throws IOException {
        for (Timeline timeline : timelines.reversed()) {
            try (StagingDirectory staging = new StagingDirectory(parent)) {
                if (hasBase(timeline, Long.MAX_VALUE)) {
                    return Optional.of(
                            replayTimeline(archive, timeline, Long.MAX_VALUE, 0, staging.getPath(), (_, _) -> {})
                                    .endState());
                }
            } catch (ArchiveDamageException _) {
                // An earlier timeline shows fewer of the later commands.
            }
        }
        return Optional.empty();
    }

    /** Throws {@link ArchiveDamageException}, and leaves {@code storeDirectory} empty, if no base is intact. */
    private static ArchiveReplay replayTimeline(
            ArchiveReader archive,
            Timeline timeline,
            long maxBaseVersion,
            long maxVersion,
            Path storeDirectory,
            ProgressListener progressListener)
            throws IOException {
        List<Timeline> timelines = archive.listTimelines();
        ArchiveDamageException baseDamage = extractNewestBase(archive, timeline, maxBaseVersion, storeDirectory);
        int nextIndex = timelines.indexOf(timeline) + 1;
        String gap =
                nextIndex < timelines.size() ? ArchiveReader.describeGap(timeline, timelines.get(nextIndex)) : null;
        try (LogReplay replay = new LogReplay(storeDirectory, maxVersion, _ -> {})) {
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
            return new ArchiveReplay(timeline, replay.getEndState(), gap);
        }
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
