package com.finchpost.origin.setup;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.archive.ArchiveDamageException;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.control.ControlState;
import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operator's own evidence, which a restore trusts: working copies of the backup, of the archive, or of both. */
final class LocalSources implements AutoCloseable {
    private final Closer resources = Closer.create();
    private final List<WorkingCopy> copies = new ArrayList<>();
    private final List<SourceState> endStates = new ArrayList<>();
    private final List<Timeline> timelines;
    private final long maxVersion;
    private @Nullable WorkingCopy backup;
    private @Nullable WorkingCopy archived;
    private @Nullable ArchiveReplay archiveReplay;
    private @Nullable String archiveGap;

    /** Copies the backup and replays the archive up to {@code maxVersion}, each into a new directory under {@code parent}. */
    LocalSources(RestoreOptions options, long maxVersion, Path parent, ArchiveReplay.ProgressListener progressListener)
            throws IOException {
        ArchiveReader archive = options.archive();
        timelines = archive == null ? List.of() : archive.listTimelines();
        this.maxVersion = maxVersion;
        try {
            if (options.backupDirectory() != null) {
                backup = addCopy(WorkingCopy.copyBackup(options.backupDirectory(), parent), options);
                endStates.add(new SourceState(
                        backup.getVersion(),
                        backup.getSigningTime().toEpochMilli(),
                        backup.getStore().readControlState()));
            }
            if (archive != null) {
                addArchive(archive, options, parent, progressListener);
            }
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    List<WorkingCopy> listCopies() {
        return copies;
    }

    @Nullable
    WorkingCopy getBackup() {
        return backup;
    }

    @Nullable
    String getArchiveGap() {
        return archiveGap;
    }

    List<SourceState> listEndStates() {
        return endStates;
    }

    boolean isArchiveCopy(WorkingCopy copy) {
        return copy.equals(archived);
    }

    /** Whether the backup or a base of the archive has {@code version} or an earlier one. */
    boolean hasVersionUpTo(long version) {
        return hasBackupUpTo(version)
                || timelines.stream().anyMatch(timeline -> ArchiveReplay.hasBase(timeline, version));
    }

    /** Whether there is a backup, and {@code maxVersion} does not exclude it. */
    boolean hasUsableBackup() {
        return hasBackupUpTo(maxVersion);
    }

    /** Returns the copy of the later version, and the archive's if they are equal or the backup is not usable. */
    WorkingCopy selectNewestCopy() {
        return archived == null || (hasUsableBackup() && requireNonNull(backup).isLaterThan(archived))
                ? requireNonNull(backup)
                : archived;
    }

    /** Returns the state after the last command that is known in the history of {@code copy}. */
    ControlState getLatestControl(WorkingCopy copy) {
        return isArchiveCopy(copy)
                ? requireNonNull(archiveReplay).endState().control()
                : copy.getStore().readControlState();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private boolean hasBackupUpTo(long version) {
        return backup != null && backup.getInitialVersion() <= version;
    }

    private void addArchive(
            ArchiveReader archive, RestoreOptions options, Path parent, ArchiveReplay.ProgressListener progressListener)
            throws IOException {
        List<Timeline> laterTimelines = timelines;
        try {
            WorkingCopy.StoreSource source = directory ->
                    archiveReplay = ArchiveReplay.replayArchive(archive, maxVersion, directory, progressListener);
            archived = addCopy(new WorkingCopy(source, parent), options);
            ArchiveReplay replay = requireNonNull(archiveReplay);
            archiveGap = replay.gap();
            endStates.add(replay.endState());
            laterTimelines = timelines.subList(timelines.indexOf(replay.timeline()) + 1, timelines.size());
        } catch (ArchiveDamageException e) {
            if (!hasUsableBackup()) {
                throw e;
            }
            archiveGap = e.getMessage();
        }
        ArchiveReplay.readEndState(archive, laterTimelines, parent).ifPresent(endStates::add);
    }

    private WorkingCopy addCopy(WorkingCopy copy, RestoreOptions options) {
        copies.add(resources.register(copy));
        copy.checkNetwork(options.spec());
        return copy;
    }
}
