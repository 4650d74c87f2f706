package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.protocol.version.SignedRoot;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the operator supplies and states for a restore.
 *
 * @param backupDirectory a backup, or the store of a surviving node
 * @param archive at least one of it and {@code backupDirectory} is not null
 * @param extraMirrorUrls sources besides the mirrors that the directory lists
 * @param rollForward false takes nothing from mirrors, and so loses the writes that only they have, takedowns included
 * @param minVersion the oldest version to accept; null requires an offer from every mirror, and a confirmation
 * @param discardAfterVersion the version to recover although later writes exist
 * @param minKeyEpoch the oldest key epoch to continue from; null requires an offer from every mirror
 * @param supersedeRunningOrigin whether to proceed although the old origin runs or signs
 * @param originRoot a root that the operator took from their own origin node, up to which a recovery rolls forward
 */
public record RestoreOptions(
        @Nullable Path backupDirectory,
        @Nullable ArchiveReader archive,
        NetworkSpec spec,
        List<String> extraMirrorUrls,
        boolean rollForward,
        @Nullable Long minVersion,
        @Nullable Long discardAfterVersion,
        @Nullable Long minKeyEpoch,
        boolean supersedeRunningOrigin,
        @Nullable SignedRoot originRoot) {
    public RestoreOptions {
        checkArgument(backupDirectory != null || archive != null, "pass --archive, --backup or both");
        checkArgument(rollForward || minVersion == null, "--min-version and --accept-data-loss exclude each other");
    }

    /** Whether the options say which version is acceptable, so that the operator is not asked. */
    boolean isVersionStated() {
        return !rollForward || minVersion != null || discardAfterVersion != null;
    }
}
