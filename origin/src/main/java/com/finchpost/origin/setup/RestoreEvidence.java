package com.finchpost.origin.setup;

import com.finchpost.origin.control.ControlState;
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
 * @param localControl the state after the last command that they have
 * @param archiveGap names the damage or the gap at which the archive's replay stopped
 * @param version the version that the working copy holds
 * @param trustRoots every known key epoch, oldest first
 * @param offers the authentic versions that mirrors offer, newest first
 * @param missingMirrorUrls the mirrors that offer no version
 * @param rollForwardFailure not null if the mirrors cannot complete their newest version
 * @param untrustedOffer in a recovery, an offer with writes that {@code version} lacks
 * @param laterLog not null if a survivor's log has writes that {@code version} lacks
 */
record RestoreEvidence(
        boolean isRecovery,
        long localVersion,
        ControlState localControl,
        @Nullable String archiveGap,
        long version,
        Instant signingTime,
        List<TrustRoot> trustRoots,
        List<VersionHeader> offers,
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
