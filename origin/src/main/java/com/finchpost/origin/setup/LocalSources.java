package com.finchpost.origin.setup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.origin.archive.ArchiveReader;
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
    private @Nullable WorkingCopy backup;
    private @Nullable WorkingCopy archived;
    private @Nullable ArchiveReplay archiveReplay;

    /** Copies the backup and replays the archive, each into a new directory under {@code parent}. */
    LocalSources(RestoreOptions options, Path parent, ArchiveReplay.ProgressListener progressListener)
            throws IOException {
        try {
            if (options.backupDirectory() != null) {
                backup = addCopy(WorkingCopy.copyBackup(options.backupDirectory(), parent), options);
            }
            ArchiveReader archive = options.archive();
            if (archive != null) {
                long maxVersion = requireNonNullElse(options.discardAfterVersion(), Long.MAX_VALUE);
                WorkingCopy.StoreSource source = directory -> archiveReplay =
                        ArchiveReplay.replayArchive(archive, maxVersion, directory, _ -> {}, progressListener);
                archived = addCopy(new WorkingCopy(source, parent), options);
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
    ArchiveReplay getArchiveReplay() {
        return archiveReplay;
    }

    /** Returns the copy of the later version, and the archive's if they are equal. */
    WorkingCopy selectNewestCopy() {
        return archived == null || (backup != null && backup.isLaterThan(archived)) ? requireNonNull(backup) : archived;
    }

    /** Returns the state after the last command that is known in the history of {@code copy}. */
    ControlState getLatestControl(WorkingCopy copy) {
        return copy.equals(archived)
                ? requireNonNull(archiveReplay).control()
                : copy.getStore().readControlState();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private WorkingCopy addCopy(WorkingCopy copy, RestoreOptions options) {
        copies.add(resources.register(copy));
        copy.checkNetwork(options.spec());
        return copy;
    }
}
