package com.finchpost.origin.setup;

import com.finchpost.origin.control.ControlState;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore has found out, and all that {@link RestorePlanner} decides on.
 *
 * @param isRecovery whether the online key is stolen, so that no offer is trusted
 * @param localVersion the version that the archive or the backup supplied, with its audit trail and company names
 * @param archiveControl the state after the archive's last command; null if the backup supplied {@code localVersion}
 * @param archiveGap names the damage or the gap at which the archive's replay stopped
 * @param endStates where each of the operator's own sources ends
 * @param version the version that the working copy holds
 * @param mirrors the mirrors in its directory
 * @param trustRoots every known key epoch, oldest first
 * @param checkpoint the newest checkpoint of the logs of roots
 * @param offers the authentic versions that mirrors offer, newest first
 * @param offeredMirrors the mirrors in the directory of the newest offer, if that is trusted and discarded
 * @param missingMirrorUrls the mirrors that offer no version
 * @param rollForwardFailure not null if the mirrors cannot complete their newest version
 * @param untrustedOffer an offer of a stolen or replaced key, with writes that {@code version} lacks
 * @param laterLog not null if a survivor's log has writes that {@code version} lacks
 */
record RestoreEvidence(
        boolean isRecovery,
        long localVersion,
        @Nullable ControlState archiveControl,
        @Nullable String archiveGap,
        List<SourceState> endStates,
        long version,
        Instant signingTime,
        List<DirectoryEntry> mirrors,
        List<TrustRoot> trustRoots,
        @Nullable Checkpoint checkpoint,
        List<VersionHeader> offers,
        @Nullable List<DirectoryEntry> offeredMirrors,
        List<String> missingMirrorUrls,
        @Nullable RollForwardFailure rollForwardFailure,
        @Nullable VersionHeader untrustedOffer,
        @Nullable LaterLog laterLog,
        Instant currentTime) {
    /** {@code recoverableVersion} is the newest one that the mirrors can complete, or null if none offers a later one. */
    record RollForwardFailure(String message, @Nullable Long recoverableVersion) {}

    /**
     * What a restart of the survivor would sign.
     *
     * @param committedVersion the last version of the log that is known to be committed
     * @param replayedVersion a lower bound of its last version, committed or not
     * @param containsOffers whether every offer is one of its versions
     * @param replayFailure why {@code containsOffers} is unknown, or null
     */
    record LaterLog(
            boolean hasGap,
            long committedVersion,
            long replayedVersion,
            Instant replayedTime,
            boolean containsOffers,
            @Nullable String replayFailure) {}

    long getKeyEpoch() {
        return trustRoots.getLast().getKeyEpoch();
    }

    long getNewestOfferedVersion() {
        return offers.isEmpty() ? -1 : offers.getFirst().version();
    }
}
