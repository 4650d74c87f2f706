package com.finchpost.mirror.sync;

import static com.finchpost.replica.feed.FeedServer.VERSION_ORDER;

import com.finchpost.mirror.storage.SavedVersions;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a newer version while the feed is stalled. A mirror that restarted without the origin announces its saved root,
 * and can supply that version's top tree and records, but has no payload to offer.
 */
final class SavedRootDetector {
    /** Exceeds the delay after which a mirror publishes its own saved version, and that of an origin failover. */
    private static final long MIN_STALL_MILLIS = 15_000;

    private final VersionSink sink;
    private final TrustChainStore trustStore;
    private @Nullable VersionHeader previousHead;
    private long stallStartMillis;
    private @Nullable VersionHeader newestVerified;

    SavedRootDetector(VersionSink sink, TrustChainStore trustStore) {
        this.sink = sink;
        this.trustStore = trustStore;
    }

    /** Returns a verified version after {@code head} and the saved ones, or null if there is none or the feed advances. */
    @Nullable
    VersionHeader findTargetHeader(List<Upstream> upstreams, @Nullable VersionHeader head, long now) {
        if (!Objects.equals(head, previousHead)) {
            previousHead = head;
            stallStartMillis = now;
        }
        SavedVersions saved = sink.getSavedVersions();
        // A resynchronisation, even a failed one, would prevent the publication of the saved version.
        boolean awaitsSavedVersion = head == null && saved != null && sink.getActiveRoot() == null;
        if (now - stallStartMillis < MIN_STALL_MILLIS || awaitsSavedVersion) {
            return null;
        }
        upstreams.forEach(this::verifySavedRoot);
        return newestVerified != null
                        && isNewerVersion(newestVerified, head)
                        && isNewerVersion(newestVerified, saved == null ? null : saved.applied())
                ? newestVerified
                : null;
    }

    private void verifySavedRoot(Upstream upstream) {
        Announcement announcement = upstream.getAnnouncement();
        SignedRoot root = announcement == null ? null : announcement.root();
        VersionRange range = upstream.getRange(Topics.GLOBAL);
        if (root == null
                || (range != null && range.last() >= root.getVersion())
                || root.header().keyEpoch() != trustStore.getKeyEpoch()
                || !isNewerVersion(root.header(), newestVerified)) {
            return;
        }
        try {
            sink.activateRoot(root);
            newestVerified = root.header();
        } catch (VerificationException e) {
            upstream.close(e.getReason().provesMisbehavior() ? DropReason.INVALID : DropReason.LAGGING, e.getMessage());
        }
    }

    private static boolean isNewerVersion(VersionHeader header, @Nullable VersionHeader other) {
        return other == null || VERSION_ORDER.compare(header, other) > 0;
    }
}
