package com.finchpost.replica;

import static com.finchpost.replica.feed.FeedServer.VERSION_ORDER;
import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.Replica.BucketRollback;
import com.finchpost.store.StoreReader;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Replica} offers to repair and restore but not to clients: manifests, and two versions that outlive its window.
 *
 * <p>Methods that change state need the replica's lock; the others take none. {@code versions} is always the replica's
 * window, newest first.
 */
final class RestoreVersions {
    private final SnapshotWindow snapshots;
    private final Ticker ticker;
    private final ManifestChain manifestChain = new ManifestChain();

    /** The offered manifests of the versions in the window. */
    private final Map<VersionHeader, VersionManifest> manifests = new ConcurrentHashMap<>();

    private volatile @Nullable VersionManifest newestManifest;
    private volatile @Nullable RestorePoint restorePoint;
    private volatile @Nullable UndoVersion undoVersion;

    /** A full mirror's last whole version, or that of a partial mirror's most outdated shard. It outlives the window, for repair only. */
    private record RestorePoint(PublishedVersion version, VersionManifest manifest) {}

    /** A full mirror's last whole version before its start, which no snapshot holds. For repair only. */
    private record UndoVersion(PublishedVersion version, VersionManifest manifest, BucketRollback rollback) {}

    RestoreVersions(SnapshotWindow snapshots, Ticker ticker) {
        this.snapshots = snapshots;
        this.ticker = ticker;
    }

    void offerManifest(VersionManifest manifest, List<PublishedVersion> versions, boolean holdsAllShards) {
        manifests.put(manifest.header(), manifest);
        manifests.keySet().retainAll(Lists.transform(versions, PublishedVersion::header));
        VersionManifest offered = newestManifest;
        if (offered == null || VERSION_ORDER.compare(manifest.header(), offered.header()) >= 0) {
            newestManifest = manifest;
            manifestChain.addManifest(manifest);
        }
        if (!holdsAllShards) {
            restorePoint =
                    findOldestStoredVersion(versions, manifest.shardDeltas().size());
        }
        updateRestorePoint(versions, holdsAllShards);
    }

    ManifestChain getManifestChain() {
        return manifestChain;
    }

    @Nullable
    VersionManifest getNewestManifest() {
        return newestManifest;
    }

    @Nullable
    VersionManifest findManifest(long maxVersion, List<PublishedVersion> versions) {
        return Streams.concat(
                        Stream.ofNullable(newestManifest),
                        versions.stream().map(version -> manifests.get(version.header())),
                        Stream.ofNullable(restorePoint).map(RestorePoint::manifest),
                        Stream.ofNullable(undoVersion).map(UndoVersion::manifest))
                .filter(manifest -> manifest != null && manifest.getVersion() <= maxVersion)
                .findFirst()
                .orElse(null);
    }

    @Nullable
    VersionManifest findRestorePointManifest(Hash dataRoot) {
        RestorePoint point = restorePoint;
        return point != null && point.manifest().header().dataRoot().equals(dataRoot) ? point.manifest() : null;
    }

    /** Returns {@code versions}, followed by the restore point and the undo version. */
    Iterable<PublishedVersion> appendTo(List<PublishedVersion> versions) {
        RestorePoint point = restorePoint;
        UndoVersion undo = undoVersion;
        Iterable<PublishedVersion> retained =
                point == null ? versions : Iterables.concat(versions, List.of(point.version()));
        return undo == null ? retained : Iterables.concat(retained, List.of(undo.version()));
    }

    /** Releases the restore point and the undo version unless their top trees are in {@code retained}. */
    void retainTrees(Set<TopTree> retained) {
        RestorePoint point = restorePoint;
        if (point != null && !retained.contains(point.version().topTree())) {
            releaseRestorePoint();
        }
        UndoVersion undo = undoVersion;
        if (undo != null && !retained.contains(undo.version().topTree())) {
            releaseUndoVersion();
        }
    }

    void releaseRestorePoint() {
        restorePoint = null;
        var _ = snapshots.pinSnapshot(null);
    }

    void offerUndoVersion(VersionManifest manifest, TopTree topTree, BucketRollback rollback) {
        undoVersion = new UndoVersion(
                new PublishedVersion(manifest.header(), topTree, null, ticker.read(), null), manifest, rollback);
    }

    void releaseUndoVersion() {
        undoVersion = null;
    }

    boolean readUndoBucket(int bucketIndex, Hash bucketHash, Consumer<StoreReader> reader) {
        UndoVersion undo = undoVersion;
        if (undo == null
                || !undo.version().getBucketHash(TreeId.DATA, bucketIndex).equals(bucketHash)) {
            return false;
        }
        try (StoreSnapshot snapshot = snapshots.acquireFirst(_ -> true)) {
            if (snapshot == null) {
                return false;
            }
            return undo.rollback().rollBackBucket(snapshot, bucketIndex, bucket -> {
                if (!bucket.getBucketHash(TreeId.DATA, bucketIndex).equals(bucketHash)) {
                    return false;
                }
                reader.accept(bucket);
                return true;
            });
        }
    }

    /** Finds for each non-empty shard the newest version that equals its stored state, and returns the oldest of these. */
    private @Nullable RestorePoint findOldestStoredVersion(List<PublishedVersion> versions, int shardCount) {
        if (snapshots.getEntries().isEmpty()) {
            return null;
        }
        TopTree stored = snapshots.getEntries().getFirst().getTopTree();
        List<RestorePoint> candidates = new ArrayList<>();
        for (PublishedVersion version : versions) {
            VersionManifest manifest = manifests.get(version.header());
            if (manifest != null) {
                candidates.add(new RestorePoint(version, manifest));
            }
        }
        Stream.ofNullable(restorePoint).forEach(candidates::add);
        int depth = Integer.numberOfTrailingZeros(shardCount);
        Hash emptyHash = TopTree.createEmpty(stored.getBucketBits()).getNodeHash(depth, 0);
        return IntStream.range(0, shardCount)
                .filter(shard -> !stored.getNodeHash(depth, shard).equals(emptyHash))
                .boxed()
                .flatMap(shard -> candidates.stream()
                        .filter(point -> point.version()
                                .topTree()
                                .getNodeHash(depth, shard)
                                .equals(stored.getNodeHash(depth, shard)))
                        .limit(1))
                .min(Comparator.comparing(point -> point.version().header(), VERSION_ORDER))
                .orElse(null);
    }

    /** Moves the restore point of a full mirror to its newest whole version, and pins that snapshot. */
    void updateRestorePoint(List<PublishedVersion> versions, boolean holdsAllShards) {
        if (!holdsAllShards) {
            // A late shard is in the newest snapshot. A pinned one would keep dropped shards on disk.
            var _ = snapshots.pinSnapshot(null);
            return;
        }
        VersionManifest complete = Stream.concat(
                        versions.stream().map(version -> manifests.get(version.header())),
                        Stream.ofNullable(restorePoint).map(RestorePoint::manifest))
                .filter(manifest -> manifest != null
                        && snapshots.containsDataRoot(manifest.header().dataRoot()))
                .findFirst()
                .orElse(null);
        if (complete == null) {
            releaseRestorePoint();
            return;
        }
        // The snapshot's tree, because the heap budget counts that one.
        TopTree topTree = requireNonNull(snapshots.pinSnapshot(complete.header().dataRoot()));
        restorePoint =
                new RestorePoint(new PublishedVersion(complete.header(), topTree, null, ticker.read(), null), complete);
    }
}
