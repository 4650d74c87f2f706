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
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a newer version while the feed is stalled. A mirror that restarted without the origin announces its saved root,
 * and can supply that version's top tree and records, but has no payload to offer.
 */
final class SavedRootDetector {
    /** Exceeds the delay after which a mirror publishes its own saved version, and that of an origin failover. */
    private static final long MIN_STALL_MILLIS = 15_000;

    /** Exceeds one failed resynchronisation, so that the applier tries each target. */
    private static final long TARGET_TIMEOUT_MILLIS = 20_000;

    private final VersionSink sink;
    private final TrustChainStore trustStore;
    private @Nullable VersionHeader previousHead;
    private long stallStartMillis;
    private @Nullable VersionHeader newestVerified;

    /** The verified versions beyond this mirror's that upstreams announced at the last call. */
    private NavigableSet<VersionHeader> candidates = new TreeSet<>(VERSION_ORDER);

    private @Nullable VersionHeader target;
    private long targetStartMillis;

    SavedRootDetector(VersionSink sink, TrustChainStore trustStore) {
        this.sink = sink;
        this.trustStore = trustStore;
    }

    /**
     * Returns a verified version after {@code head}, {@code reachedTarget} and the saved ones, or null if there is none or
     * the feed advances.
     */
    @Nullable
    VersionHeader findTargetHeader(
            List<Upstream> upstreams, @Nullable VersionHeader head, @Nullable VersionHeader reachedTarget, long now) {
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
        VersionHeader current = Stream.of(head, reachedTarget, saved == null ? null : saved.applied())
                .filter(Objects::nonNull)
                .max(VERSION_ORDER)
                .orElse(null);
        NavigableSet<VersionHeader> announced = new TreeSet<>(VERSION_ORDER);
        for (Upstream upstream : upstreams) {
            VersionHeader header = verifySavedRoot(upstream, current);
            if (header != null && isNewerVersion(header, current)) {
                announced.add(header);
            }
        }
        // A later upstream in the loop may have superseded the key epoch.
        announced.removeIf(header -> header.keyEpoch() < trustStore.getKeyEpoch());
        candidates = announced;
        updateTarget(current, now);
        return target;
    }

    /** Prefers the newest candidate. After a timeout, the choice is random, so that a faulty upstream cannot control it. */
    private void updateTarget(@Nullable VersionHeader current, long now) {
        if (target == null || target.keyEpoch() < trustStore.getKeyEpoch() || !isNewerVersion(target, current)) {
            target = candidates.isEmpty() ? null : candidates.last();
            targetStartMillis = now;
        } else if (now - targetStartMillis >= TARGET_TIMEOUT_MILLIS) {
            List<VersionHeader> alternatives =
                    candidates.stream().filter(header -> !header.equals(target)).toList();
            if (!alternatives.isEmpty()) {
                target = alternatives.get(ThreadLocalRandom.current().nextInt(alternatives.size()));
                targetStartMillis = now;
            }
        }
    }

    /** Returns null if {@code upstream} announces no valid root without payloads, or one that is obsolete. */
    private @Nullable VersionHeader verifySavedRoot(Upstream upstream, @Nullable VersionHeader current) {
        Announcement announcement = upstream.getAnnouncement();
        SignedRoot root = announcement == null ? null : announcement.root();
        VersionRange range = upstream.getRange(Topics.GLOBAL);
        if (announcement == null || root == null) {
            return null;
        }
        VersionHeader header = root.header();
        boolean offersPayloads =
                range != null && announcement.keyEpoch() >= header.keyEpoch() && range.last() >= header.version();
        if (offersPayloads || header.keyEpoch() < trustStore.getKeyEpoch()) {
            return null;
        }
        boolean isNewest = isNewerVersion(header, newestVerified);
        if (!isNewest && !isNewerVersion(header, current)) {
            return null;
        }
        try {
            if (header.keyEpoch() > trustStore.getKeyEpoch()) {
                trustStore.adoptSuccessors(trustStore.verifyRoot(root, upstream.getCandidateTrustRoots()));
            }
            if (!header.equals(candidates.floor(header))) {
                sink.activateRoot(root);
            }
        } catch (VerificationException e) {
            upstream.close(e.getReason().provesMisbehavior() ? DropReason.INVALID : DropReason.LAGGING, e.getMessage());
            return null;
        }
        if (isNewest) {
            newestVerified = header;
        }
        return header;
    }

    private static boolean isNewerVersion(VersionHeader header, @Nullable VersionHeader other) {
        return other == null || VERSION_ORDER.compare(header, other) > 0;
    }
}
