package com.finchpost.replica;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.store.StoreReader;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an origin node or mirror can serve: a window of recent versions, recent store snapshots and the trust chain.
 *
 * <p>Versions and snapshots are matched by bucket hash, never by position. A version's top tree names the hash that a
 * bucket must have, and any snapshot in which the bucket has that hash may supply the data. So an incomplete, outdated
 * or damaged store causes misses but no wrong answer.
 *
 * <p>The window is bounded in versions and, by a {@link WindowBudget}, in heap bytes.
 *
 * <p>Thread-safe. Reads take no lock and do no I/O; writers replace immutable lists.
 */
public final class Replica implements AutoCloseable {
    /** Covers the lag of peers that ask by bucket hash, and the duration of a top-tree transfer. */
    public static final int WINDOW_SIZE = 32;

    /** How long a version may replace a newer active one. With the root delay, a removal shows within half a minute. */
    public static final Duration MAX_FALLBACK_DURATION = Duration.ofSeconds(25);

    private final InstantSource clock;
    private final Ticker ticker;
    private final WindowBudget budget;
    private final SnapshotWindow snapshots = new SnapshotWindow();

    private final ForkDetector forkDetector = new ForkDetector();
    private final RestoreVersions restoreVersions;
    private final ConditionWaiters waiters = new ConditionWaiters();

    /** Verified roots whose versions are not published yet. */
    @GuardedBy("this")
    private final NavigableMap<Long, SignedRoot> pendingRoots = new TreeMap<>();

    /** The highest version of the current key epoch whose root was seen. An earlier version without a root no longer awaits one. */
    @GuardedBy("this")
    private long releasedVersion;

    @GuardedBy("this")
    private boolean closed;

    @GuardedBy("this")
    private boolean holdsAllShards;

    // Written under the lock. The versions are ordered from newest to oldest.
    private volatile List<PublishedVersion> versions = List.of();
    private volatile @Nullable PublishedVersion active;
    private volatile @Nullable PublishedVersion newestComplete;
    /** Like {@link #newestComplete}, but of any age. It stays in the window, with its snapshot, while it is fresh. */
    private volatile @Nullable PublishedVersion lastComplete;

    private volatile TrustHistory trustHistory;
    private volatile CorruptionListener corruptionListener = (_, _) -> {};

    /** Reverts one data bucket of a snapshot in memory. Thread-safe. */
    @FunctionalInterface
    public interface BucketRollback {
        /**
         * Passes {@code reader} an unverified view that it must not retain, and returns its result, or false after a
         * failure. May wait for another call's {@code reader}.
         */
        boolean rollBackBucket(StoreSnapshot snapshot, int bucketIndex, Predicate<StoreReader> reader);
    }

    /** Receives the buckets whose stored data could not be read or did not match its hash. Must not block. */
    @FunctionalInterface
    public interface CorruptionListener {
        void onCorruptBucket(TreeId tree, int bucketIndex);
    }

    /**
     * Creates a replica without versions.
     *
     * @param trustRoots already verified roots of consecutive key epochs
     * @param clock decides when a root is too old to serve; cluster time on an origin node
     */
    public Replica(List<TrustRoot> trustRoots, InstantSource clock) {
        this(trustRoots, clock, Ticker.systemTicker(), Runtime.getRuntime().maxMemory());
    }

    /** Creates a replica with the monotonic clock {@code ticker}, whose window is sized for a heap of {@code heapBytes}. */
    public Replica(List<TrustRoot> trustRoots, InstantSource clock, Ticker ticker, long heapBytes) {
        this.ticker = ticker;
        this.budget = new WindowBudget(heapBytes);
        this.trustHistory = new TrustHistory(trustRoots);
        this.clock = clock;
        this.restoreVersions = new RestoreVersions(snapshots, ticker);
    }

    /**
     * Adds the newest version and takes ownership of {@code snapshot}. Versions may be skipped. Published versions with
     * the same or a higher number are replaced. The caller has authenticated {@code header}.
     */
    public void publish(VersionHeader header, TopTree topTree, StoreSnapshot snapshot) {
        checkArgument(
                topTree.getRootHash().equals(header.dataRoot()),
                "topTree has root %s; version %s has %s",
                topTree.getRootHash(),
                header.version(),
                header.dataRoot());
        forkDetector.recordHeader(header, null);

        synchronized (this) {
            if (closed) {
                snapshot.close();
                return;
            }
            PublishedVersion replaced = findVersion(header.version());
            SignedRoot root = replaced != null ? replaced.root() : pendingRoots.get(header.version());
            pendingRoots.headMap(header.version(), true).clear();
            List<PublishedVersion> window = new ArrayList<>();
            window.add(new PublishedVersion(
                    header, topTree, root != null && root.header().equals(header) ? root : null, ticker.read(), null));
            boolean hasRoot = window.getFirst().root() != null;
            PublishedVersion complete = getLastComplete();
            for (PublishedVersion version : versions) {
                // The active version outlives the window, so that missing roots alone do not stop lookups.
                boolean retained =
                        window.size() < WINDOW_SIZE || (!hasRoot && version.root() != null) || version.equals(complete);
                if (retained && version.getVersion() < header.version()) {
                    window.add(version);
                    hasRoot |= version.root() != null;
                }
            }
            snapshots.addSnapshot(snapshot, header.version());
            setVersions(window);
            trimWindow(topTree, snapshot.getTopTree(TreeId.DATA));
        }
        waiters.checkConditions();
    }

    /**
     * Evicts the versions and snapshots that exceed the heap budget beside two trees that the caller holds. The caller
     * repeats this while it builds a large change, for which even the active version is evicted if nothing else suffices.
     */
    public synchronized void trimWindow(TopTree newestTree, TopTree storedTree) {
        long released = releasedVersion;
        // An outdated version yields to those that await roots. Otherwise it could evict each of its successors.
        Predicate<PublishedVersion> isRecent = version -> version.getVersion() >= released
                || ticker.read() - version.publishedNanos() < MAX_FALLBACK_DURATION.toNanos();
        List<PublishedVersion> served = Stream.concat(
                        Stream.ofNullable(active),
                        Stream.ofNullable(newestComplete).filter(this::isServable))
                .toList();
        List<PublishedVersion> required = Stream.of(
                        served.stream().filter(isRecent),
                        versions.reversed().stream().filter(version -> version.getVersion() > released),
                        served.stream(),
                        versions.stream().limit(1),
                        Stream.ofNullable(getLastComplete()))
                .flatMap(Function.identity())
                .toList();
        Set<TopTree> retained = budget.selectTrees(
                List.of(newestTree, storedTree),
                required,
                Lists.newArrayList(getRepairVersions()),
                snapshots.getEntries());
        restoreVersions.retainTrees(retained);
        snapshots.retainEntries(entry -> retained.contains(entry.getTopTree()));
        setVersions(versions.stream()
                .filter(version -> retained.contains(version.topTree()))
                .toList());
    }

    /**
     * Takes ownership of the {@code snapshot} after a store write between versions. It replaces the newest one, unless
     * that holds a whole version.
     */
    public synchronized void replaceLatestSnapshot(StoreSnapshot snapshot) {
        if (versions.isEmpty()) {
            snapshot.close();
        } else if (versions.stream()
                .anyMatch(
                        version -> snapshots.hasLatestDataRoot(version.header().dataRoot()))) {
            snapshots.addSnapshot(snapshot, getLatestVersion());
        } else {
            snapshots.replaceLatest(snapshot, getLatestVersion());
        }
        setVersions(versions);
    }

    /** Sets whether the store is meant to hold whole versions, which {@link #selectVersion} then prefers. */
    public synchronized void setHoldsAllShards(boolean holdsAllShards) {
        this.holdsAllShards = holdsAllShards;
        setVersions(versions);
    }

    /**
     * Verifies {@code root} and lets clients read its version, now or when it is published. Accepts every key epoch
     * since the last recovery.
     */
    public void activate(SignedRoot root) throws VerificationException {
        TrustHistory verifiedBy = trustHistory;
        verifiedBy.verifyRoot(root);
        forkDetector.recordHeader(root.header(), root.getEncoded());

        synchronized (this) {
            if (verifiedBy.roots().size() != trustHistory.roots().size()) {
                trustHistory.verifyRoot(root);
            }
            if (root.header().keyEpoch() == getTrustRoot().getKeyEpoch()) {
                releasedVersion = Math.max(releasedVersion, root.getVersion());
            }
            if (versions.isEmpty() || root.getVersion() > versions.getFirst().getVersion()) {
                pendingRoots.put(root.getVersion(), root);
                if (pendingRoots.size() > WINDOW_SIZE) {
                    pendingRoots.pollFirstEntry();
                }
                return;
            }
            setVersions(versions.stream()
                    .map(version -> version.root() == null && version.header().equals(root.header())
                            ? version.withRoot(root)
                            : version)
                    .toList());
        }
        waiters.checkConditions();
    }

    /** Compares a root that will not be activated with the known ones. Only a conflict costs a signature check. */
    public void checkForFork(SignedRoot unverifiedRoot) throws VerificationException {
        if (forkDetector.isConflicting(unverifiedRoot.header())) {
            trustHistory.verifyRoot(unverifiedRoot);
            forkDetector.recordHeader(unverifiedRoot.header(), unverifiedRoot.getEncoded());
        }
    }

    /** Raises the fork alert if another node's {@code unverifiedEvidence} proves a fork, and throws otherwise. */
    public synchronized void checkForFork(ForkEvidence unverifiedEvidence) throws VerificationException {
        forkDetector.recordEvidence(unverifiedEvidence.verifyConflict(trustHistory), unverifiedEvidence);
    }

    /** Offers the authenticated manifest of a published version to a restore. */
    public synchronized void offerManifest(VersionManifest manifest) {
        forkDetector.recordHeader(manifest.header(), manifest.getEncoded());
        restoreVersions.offerManifest(manifest, versions, holdsAllShards);
    }

    public ManifestChain getManifestChain() {
        return restoreVersions.getManifestChain();
    }

    /** Lets the next publication close the snapshot of the last complete version, if it has left the window. */
    public synchronized void releaseRestorePoint() {
        restoreVersions.releaseRestorePoint();
    }

    /** Returns the manifest of a full mirror's last complete version, if that has {@code dataRoot}. */
    public synchronized @Nullable VersionManifest findCompleteManifest(Hash dataRoot) {
        return holdsAllShards ? restoreVersions.findRestorePointManifest(dataRoot) : null;
    }

    /** Offers the version of the authenticated {@code manifest} to repair and restore. It is not published. */
    public synchronized void offerUndoVersion(VersionManifest manifest, TopTree topTree, BucketRollback rollback) {
        restoreVersions.offerUndoVersion(manifest, topTree, rollback);
    }

    public synchronized void releaseUndoVersion() {
        restoreVersions.releaseUndoVersion();
    }

    /**
     * Passes a data bucket of the {@link #offerUndoVersion offered version} to {@code reader}, or returns false if that does
     * not yield {@code bucketHash}. Reads the disk. Only repair may call it, because the bucket can have removed records.
     */
    public boolean readUndoBucket(int bucketIndex, Hash bucketHash, Consumer<StoreReader> reader) {
        return restoreVersions.readUndoBucket(bucketIndex, bucketHash, reader);
    }

    public @Nullable VersionManifest getNewestManifest() {
        return restoreVersions.getNewestManifest();
    }

    /** Returns the newest offered manifest up to {@code maxVersion}, whether or not clients may still read its version. */
    public @Nullable VersionManifest findManifest(long maxVersion) {
        return restoreVersions.findManifest(maxVersion, versions);
    }

    public ForkDetector getForkDetector() {
        return forkDetector;
    }

    /** Appends the next key epoch; ignores a known one. A recovery discards the versions of earlier epochs. */
    public synchronized void addTrustRoot(TrustRoot next) throws VerificationException {
        if (next.getKeyEpoch() <= getTrustRoot().getKeyEpoch()) {
            return;
        }
        trustHistory = trustHistory.withSuccessor(next);
        releasedVersion = 0;
        if (next.policy().recovery()) {
            forkDetector.recordRecovery(next.getKeyEpoch());
            pendingRoots.clear();
            releaseUndoVersion();
            releaseRestorePoint();
            setVersions(versions.stream()
                    .filter(version -> version.header().keyEpoch() >= next.getKeyEpoch())
                    .toList());
        }
    }

    public TrustRoot getTrustRoot() {
        return trustHistory.roots().getLast();
    }

    /** Returns the trust root that verifies notes of {@code keyEpoch}, or rejects them if it is unknown or voided. */
    public TrustRoot selectTrustRoot(long keyEpoch) {
        return trustHistory.selectRoot(keyEpoch);
    }

    public TrustChain getTrustChain() {
        return new TrustChain(trustHistory.roots());
    }

    /** Returns the window, newest first. */
    public List<PublishedVersion> getVersions() {
        return versions;
    }

    /** Returns the window, followed by the restore point and the undo version. */
    public Iterable<PublishedVersion> getRepairVersions() {
        return restoreVersions.appendTo(versions);
    }

    public @Nullable PublishedVersion getLatest() {
        List<PublishedVersion> window = versions;
        return window.isEmpty() ? null : window.getFirst();
    }

    /** Returns the newest published version's number, or -1 if there is none. */
    public long getLatestVersion() {
        PublishedVersion latest = getLatest();
        return latest == null ? -1 : latest.getVersion();
    }

    /** Like {@link #getLatestVersion}, but returns -1 if a later key epoch is known, whose numbers may be lower. */
    public long getLatestVersionOfCurrentEpoch() {
        PublishedVersion latest = getLatest();
        return latest == null || latest.header().keyEpoch() < getTrustRoot().getKeyEpoch() ? -1 : latest.getVersion();
    }

    public @Nullable PublishedVersion findVersion(long versionNumber) {
        for (PublishedVersion version : versions) {
            if (version.getVersion() == versionNumber) {
                return version;
            }
        }
        return null;
    }

    /** Returns the newest version that has a signed root, fresh or not. */
    public @Nullable PublishedVersion getActive() {
        return active;
    }

    /**
     * Returns the version at which to answer a client. A full mirror prefers the newest one that it holds whole, because
     * an answer at a later one would raise the client's floor above every version that needs no other node.
     */
    public @Nullable PublishedVersion selectVersion(long minVersion) {
        PublishedVersion complete = newestComplete;
        return complete != null && complete.getVersion() >= minVersion && isServable(complete) ? complete : active;
    }

    /**
     * Returns a full mirror's newest complete version until it expires. Beyond {@link #MAX_FALLBACK_DURATION}, it may
     * answer only a lookup for which no later version has a source.
     */
    public @Nullable PublishedVersion getLastComplete() {
        PublishedVersion complete = lastComplete;
        return complete != null && isFresh(complete) ? complete : null;
    }

    /** Returns the root that a client without a version floor gets. */
    public @Nullable SignedRoot getServedRoot() {
        PublishedVersion version = selectVersion(0);
        return version == null ? null : version.root();
    }

    public @Nullable SignedRoot getActiveRoot() {
        PublishedVersion version = active;
        return version == null ? null : version.root();
    }

    /** Returns whether a client can still accept {@code version}. The monotonic clock covers a slow wall clock. */
    public boolean isFresh(PublishedVersion version) {
        long ageMillis = Math.max(
                clock.millis() - version.header().timestampMillis(),
                NANOSECONDS.toMillis(ticker.read() - version.publishedNanos()));
        return ageMillis < Limits.MAX_ROOT_AGE_MILLIS;
    }

    /** Returns whether {@code version} is fresh, and was not superseded more than {@link #MAX_FALLBACK_DURATION} ago. */
    public boolean isServable(PublishedVersion version) {
        Long supersededNanos = version.supersededNanos();
        return isFresh(version)
                && (supersededNanos == null || ticker.read() - supersededNanos < MAX_FALLBACK_DURATION.toNanos());
    }

    /** Returns the newest hash that a bucket has in the window and that {@code filter} accepts. */
    public @Nullable Hash findBucketHash(TreeId tree, int bucketIndex, Predicate<Hash> filter) {
        return searchBucketHashes(versions, tree, bucketIndex, filter);
    }

    /** Like {@link #findBucketHash}, but searches {@link #getRepairVersions}. */
    public @Nullable Hash findRepairBucketHash(TreeId tree, int bucketIndex, Predicate<Hash> filter) {
        return searchBucketHashes(getRepairVersions(), tree, bucketIndex, filter);
    }

    private static @Nullable Hash searchBucketHashes(
            Iterable<PublishedVersion> candidates, TreeId tree, int bucketIndex, Predicate<Hash> filter) {
        for (PublishedVersion version : candidates) {
            if (bucketIndex >>> version.header().getBucketBits(tree) == 0) {
                Hash hash = version.getBucketHash(tree, bucketIndex);
                if (filter.test(hash)) {
                    return hash;
                }
            }
        }
        return null;
    }

    /** Returns the newest snapshot in which a bucket has {@code bucketHash}. The caller closes it. */
    public @Nullable StoreSnapshot acquireSnapshot(TreeId tree, int bucketIndex, Hash bucketHash) {
        return snapshots.acquireFirst(
                snapshot -> snapshot.getBucketHash(tree, bucketIndex).equals(bucketHash));
    }

    /** Returns the newest snapshot, or null before the first version. The caller closes it. */
    public @Nullable StoreSnapshot acquireLatestSnapshot() {
        return snapshots.acquireFirst(_ -> true);
    }

    /** Completes with true once a publication or activation makes {@code condition} hold, or false on timeout. */
    public CompletableFuture<Boolean> waitUntil(BooleanSupplier condition, Duration timeout) {
        return waiters.waitUntil(condition, timeout);
    }

    public void setCorruptionListener(CorruptionListener listener) {
        corruptionListener = listener;
    }

    public void reportCorruption(TreeId tree, int bucketIndex) {
        corruptionListener.onCorruptBucket(tree, bucketIndex);
    }

    @Override
    public synchronized void close() {
        closed = true;
        setVersions(List.of());
        releaseRestorePoint();
        snapshots.retainEntries(_ -> false);
    }

    @GuardedBy("this")
    private void setVersions(List<PublishedVersion> window) {
        List<PublishedVersion> updated = new ArrayList<>();
        VersionHeader activeHeader = null;
        for (PublishedVersion version : window) {
            if (activeHeader == null) {
                updated.add(version);
                activeHeader = version.root() == null ? null : version.header();
            } else {
                updated.add(version.withSupersession(updated.getLast().header(), activeHeader, ticker.read()));
            }
        }
        versions = List.copyOf(updated);
        List<PublishedVersion> released =
                updated.stream().filter(version -> version.root() != null).toList();
        PublishedVersion complete = holdsAllShards ? findNewestComplete(released) : null;
        lastComplete = complete;
        snapshots.setServedDataRoot(
                complete != null && isFresh(complete) ? complete.header().dataRoot() : null);
        newestComplete =
                complete != null && complete.getVersion() > released.getFirst().getVersion() - WINDOW_SIZE
                        ? complete
                        : null;
        active = released.isEmpty() ? null : released.getFirst();
        restoreVersions.updateRestorePoint(versions, holdsAllShards);
    }

    /** Ignores the versions before a new key epoch. */
    private @Nullable PublishedVersion findNewestComplete(List<PublishedVersion> released) {
        return released.stream()
                .takeWhile(version -> version.header().keyEpoch()
                        == released.getFirst().header().keyEpoch())
                .filter(version -> snapshots.containsDataRoot(version.header().dataRoot()))
                .findFirst()
                .orElse(null);
    }
}
