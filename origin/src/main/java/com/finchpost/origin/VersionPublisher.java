package com.finchpost.origin;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.archive.ArchiveApi;
import com.finchpost.origin.archive.ArchiveTracker;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.feed.OriginFeed;
import com.finchpost.origin.state.OnlineSigner;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StoredVersion;
import com.finchpost.origin.write.SignedVersionWatch;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.Replica;
import com.finchpost.server.HttpException;
import com.finchpost.store.StoreSnapshot;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Publishes each sealed version's data at once and its root after a delay, so that no client can be shown a version that
 * honest mirrors or the archive lack. Runs on its own thread, because compressing deltas would slow the apply thread.
 */
final class VersionPublisher implements AutoCloseable {
    private static final int MAX_QUEUED_VERSIONS = 4;
    private static final long POLL_MILLIS = 50;

    /** At a high version rate the delay shortens, because a root is useless once its version has left the window. */
    private static final int MAX_DELAYED_ROOTS = Replica.WINDOW_SIZE * 3 / 4;

    private final Replica replica;
    private final OriginFeed feed;
    private final ArchiveTracker archive;
    private final long rootDelayNanos;

    /** A root is released this much early or late to share an announcement with a version. */
    private final long slackNanos;

    private final SignedVersionWatch signedVersions = new SignedVersionWatch();
    private final BlockingQueue<QueuedVersion> queue = new ArrayBlockingQueue<>(MAX_QUEUED_VERSIONS);
    private volatile long lastSealNanos = System.nanoTime();
    private volatile long lastSealTimestampMillis;
    private volatile @Nullable DelayedRoot released;

    // Used only by the thread that calls publishNext.
    private final Deque<DelayedRoot> delayedRoots = new ArrayDeque<>();
    private ControlState publishedControl = ControlState.EMPTY;

    private record QueuedVersion(SealedVersion version, StoreSnapshot snapshot) {}

    /** The archive must reach {@code position} first, which is the initial one in a network without an archive. */
    private record DelayedRoot(SignedRoot root, OnlineSigner signer, LogPosition position, long publishedNanos) {}

    VersionPublisher(Replica replica, OriginFeed feed, ArchiveTracker archive, OriginSettings settings) {
        this.archive = archive;
        this.replica = replica;
        this.feed = feed;
        rootDelayNanos = TimeUnit.MILLISECONDS.toNanos(settings.rootDelayMillis());
        slackNanos =
                TimeUnit.MILLISECONDS.toNanos(Math.min(settings.versionIntervalMillis(), settings.rootDelayMillis()))
                        / 4;
    }

    /** Accepts a version from the apply thread, and blocks it while publication lags. */
    void enqueueVersion(SealedVersion version, StoreSnapshot snapshot) {
        lastSealNanos = System.nanoTime();
        lastSealTimestampMillis = version.root().header().timestampMillis();
        if (version.control().hasArchiver()) {
            archive.recordSeal(ArchiveApi.Seal.of(version.root(), StateHead.read(snapshot)));
        }
        Uninterruptibles.putUninterruptibly(queue, new QueuedVersion(version, snapshot));
        signedVersions.advanceTo(version.root().getVersion());
    }

    /** Waits briefly for a version, and releases due roots. */
    void publishNext(boolean caughtUp) throws InterruptedException {
        QueuedVersion next = queue.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
        try {
            if (caughtUp) {
                // Without a next version, as after the loss of the quorum, acknowledged writes still become visible.
                releaseRoots(next == null ? rootDelayNanos + slackNanos : rootDelayNanos - slackNanos);
            }
            if (next != null) {
                publishVersion(next.version(), next.snapshot(), caughtUp);
            }
        } catch (VerificationException e) {
            throw new IllegalStateException(
                    "trust_root in origin.json does not lead to the signing key: " + e.getMessage(), e);
        }
    }

    /** Serves the version of {@code snapshot} at once, if it is newer. Call on the thread of {@link #publishNext}. */
    void publishStoredVersion(StoreSnapshot snapshot) throws VerificationException {
        StoredVersion stored = StoredVersion.read(snapshot).orElse(null);
        if (stored != null && stored.root().getVersion() > replica.getLatestVersion()) {
            // The isolation that precedes this call has outlasted the archive's timeout.
            var _ = archive.tryRelease(readRequiredPosition(stored.control(), snapshot), /* isOverdue= */ true);
            publishControl(stored.control());
            replica.publish(stored.root().header(), snapshot.getTopTree(TreeId.DATA), snapshot.retain());
            replica.activate(stored.root());
            if (stored.checkpoint() != null) {
                feed.offerCheckpoint(stored.checkpoint());
            }
            feed.offerRoot(stored.root());
        }
    }

    SignedVersionWatch getSignedVersions() {
        return signedVersions;
    }

    long getSigningAgeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastSealNanos);
    }

    /** Returns the cluster time of the newest version that this node has applied, or 0. */
    long getLastSealTimestampMillis() {
        return lastSealTimestampMillis;
    }

    Optional<VersionHeader> getServedHeader() {
        return Optional.ofNullable(replica.getActiveRoot()).map(SignedRoot::header);
    }

    /** Returns the key for time proofs. A client adopts a key epoch only with a root, so it follows the released root. */
    OnlineSigner requireTimeSigner() {
        DelayedRoot current = released;
        if (current == null) {
            throw new HttpException(503, "this origin node is catching up");
        }
        return current.signer();
    }

    @Override
    public void close() {
        queue.stream().map(QueuedVersion::snapshot).forEach(StoreSnapshot::close);
        replica.close();
    }

    /**
     * A replayed version goes to the feed, so that mirrors find no gap after a restart of all nodes. It stays out of the
     * replica, where a client could activate it by supplying its root.
     */
    private void publishVersion(SealedVersion version, StoreSnapshot snapshot, boolean caughtUp)
            throws VerificationException {
        try (snapshot) {
            if (!version.control().equals(publishedControl)) {
                publishControl(version.control());
            }
            // publishStoredVersion can have overtaken the queue.
            if (caughtUp && version.root().getVersion() > replica.getLatestVersion()) {
                replica.publish(version.root().header(), snapshot.getTopTree(TreeId.DATA), snapshot.retain());
                delayedRoots.add(new DelayedRoot(
                        version.root(),
                        version.signer(),
                        readRequiredPosition(version.control(), snapshot),
                        System.nanoTime()));
            }
        }
        feed.offerVersion(
                version.manifest(),
                version.summary(),
                shard -> CompressedBlock.encode(version.deltas().get(shard).array()));
    }

    private void publishControl(ControlState control) throws VerificationException {
        TrustChain added = new TrustChain(control.listTrustRoots())
                .skipThrough(replica.getTrustRoot().getKeyEpoch());
        for (TrustRoot trustRoot : added.roots()) {
            replica.addTrustRoot(trustRoot);
        }
        if (added.containsRecovery()) {
            delayedRoots.clear();
        }
        feed.setDirectory(
                control.listMirrorEntries(), List.copyOf(control.origins().values()));
        publishedControl = control;
    }

    private static LogPosition readRequiredPosition(ControlState control, StoreSnapshot snapshot) {
        return control.hasArchiver() ? StateHead.read(snapshot).position() : LogPosition.INITIAL;
    }

    private boolean tryReleaseRoot(DelayedRoot oldest, long minAgeNanos) {
        boolean isWindowFull = delayedRoots.size() >= MAX_DELAYED_ROOTS;
        long ageNanos = System.nanoTime() - oldest.publishedNanos();
        return (isWindowFull || ageNanos >= minAgeNanos)
                && archive.tryRelease(
                        oldest.position(),
                        isWindowFull || ageNanos >= rootDelayNanos + ArchiveTracker.TIMEOUT.toNanos());
    }

    private void releaseRoots(long minAgeNanos) throws VerificationException {
        while (!delayedRoots.isEmpty() && tryReleaseRoot(delayedRoots.getFirst(), minAgeNanos)) {
            DelayedRoot due = delayedRoots.removeFirst();
            replica.activate(due.root());
            released = due;
            feed.offerRoot(due.root());
        }
    }
}
