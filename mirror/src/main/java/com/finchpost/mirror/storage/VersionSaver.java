package com.finchpost.mirror.storage;

import static com.finchpost.replica.feed.FeedServer.VERSION_ORDER;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the served version, the newest applied one and those at which late shards are stored, and publishes them again
 * after a restart that finds no peer. Clients get the first only while it is fresh. A restore can read all at any age.
 */
final class VersionSaver implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(VersionSaver.class);

    /** Exceeds the search for a current peer at start-up, so a mirror that can catch up does so before it answers. */
    private static final Duration RESTORE_DELAY = Duration.ofSeconds(12);

    private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);

    @FunctionalInterface
    interface Publisher {
        /** Publishes the versions in order, unless a peer has supplied a manifest since the start. */
        boolean tryPublishVersions(Map<VersionHeader, TopTree> versions) throws IOException;
    }

    private final VersionFile versionFile;
    private final ManifestFile manifestFile;
    private final Replica replica;
    private final LongSupplier savedKeyEpoch;
    private final DiskMonitor diskMonitor;
    private final Publisher publisher;
    /** The result of the first read, until it is taken. Each read of a large tree takes seconds, and makes another copy. */
    private final AtomicReference<VersionFile.@Nullable SavedVersion> initialVersion = new AtomicReference<>();

    private volatile boolean isBaseTaken;

    private @Nullable VersionHeader savedHeader;
    private List<VersionManifest> savedManifests = List.of();

    VersionSaver(
            VersionFile versionFile,
            ManifestFile manifestFile,
            Replica replica,
            LongSupplier savedKeyEpoch,
            DiskMonitor diskMonitor,
            Publisher publisher) {
        this.versionFile = versionFile;
        this.manifestFile = manifestFile;
        this.replica = replica;
        this.savedKeyEpoch = savedKeyEpoch;
        this.diskMonitor = diskMonitor;
        this.publisher = publisher;
    }

    /** Runs until the thread is interrupted, and then saves once more. */
    @Override
    public void run() {
        try {
            long startNanos = System.nanoTime();
            while (replica.getLatest() == null && System.nanoTime() - startNanos < RESTORE_DELAY.toNanos()) {
                Thread.sleep(SAVE_INTERVAL);
            }
            if (replica.getLatest() == null && !isBaseTaken) {
                restoreVersions();
            }
            while (true) {
                Thread.sleep(trySaveVersions() ? SAVE_INTERVAL : DiskMonitor.RETRY_INTERVAL);
            }
        } catch (InterruptedException e) {
            var _ = trySaveVersions();
            Thread.currentThread().interrupt();
        }
    }

    /** Reads the files. Returns null if they hold no authentic version. */
    @Nullable
    SavedVersions readSavedVersions() {
        initialVersion.set(versionFile.readVersion());
        VersionFile.SavedVersion saved = verifyVersion(initialVersion.get());
        if (saved == null) {
            return null;
        }
        return new SavedVersions(
                saved.getHeader(),
                collectTrees(saved, readVerifiedManifests(saved.topTree())).lastKey());
    }

    /** Returns the saved tree, unverified, for a resynchronisation, which replaces the saved versions. Thread-safe. */
    @Nullable
    TopTree takeBaseTree() {
        isBaseTaken = true;
        VersionFile.SavedVersion saved = takeVersion();
        return saved == null ? null : saved.topTree();
    }

    private VersionFile.@Nullable SavedVersion takeVersion() {
        VersionFile.SavedVersion initial = initialVersion.getAndSet(null);
        return initial != null ? initial : versionFile.readVersion();
    }

    private VersionFile.@Nullable SavedVersion verifyVersion(VersionFile.@Nullable SavedVersion saved) {
        try {
            if (saved != null) {
                TrustRoot trustRoot = replica.selectTrustRoot(saved.getHeader().keyEpoch());
                if (saved.root() != null) {
                    trustRoot.verifyRoot(saved.root());
                } else {
                    trustRoot.verifyManifest(requireNonNull(saved.manifest()));
                }
            }
            return saved;
        } catch (VerificationException e) {
            LOG.warn("Ignoring the saved version: {}", e.getMessage());
            return null;
        }
    }

    private void restoreVersions() {
        VersionFile.SavedVersion saved = verifyVersion(takeVersion());
        if (saved == null) {
            return;
        }
        VersionHeader header = saved.getHeader();
        try {
            List<ManifestFile.SavedManifest> manifests = readVerifiedManifests(saved.topTree());
            if (publisher.tryPublishVersions(collectTrees(saved, manifests))) {
                if (saved.manifest() != null) {
                    replica.offerManifest(saved.manifest());
                }
                manifests.forEach(applied -> replica.offerManifest(applied.manifest()));
                if (saved.root() != null) {
                    replica.activate(saved.root());
                }
            }
        } catch (IOException | VerificationException | StoreException e) {
            LOG.warn("Cannot serve the saved version {}: {}", header.version(), e.getMessage());
        }
    }

    private static NavigableMap<VersionHeader, TopTree> collectTrees(
            VersionFile.SavedVersion saved, List<ManifestFile.SavedManifest> manifests) {
        NavigableMap<VersionHeader, TopTree> trees = new TreeMap<>(VERSION_ORDER);
        trees.put(saved.getHeader(), saved.topTree());
        manifests.forEach(applied -> trees.putIfAbsent(applied.manifest().header(), applied.topTree()));
        return trees;
    }

    /** Returns the authentic manifests that were saved with the tree {@code base}, oldest first. Thread-safe. */
    List<ManifestFile.SavedManifest> readVerifiedManifests(TopTree base) {
        return manifestFile.readManifests(base).stream()
                .filter(applied -> isAuthentic(applied.manifest()))
                .sorted(Comparator.comparing(applied -> applied.manifest().header(), VERSION_ORDER))
                .toList();
    }

    private boolean isAuthentic(VersionManifest manifest) {
        try {
            replica.selectTrustRoot(manifest.header().keyEpoch()).verifyManifest(manifest);
            return true;
        } catch (VerificationException e) {
            LOG.warn("Ignoring version {} in {}: {}", manifest.getVersion(), manifestFile.file(), e.getMessage());
            return false;
        }
    }

    /**
     * Returns {@code newest}, and for each shard the newest version that equals its stored state. The newest version that
     * a set of restarted mirrors can complete is among these on one of them.
     */
    private List<ManifestFile.SavedManifest> selectManifests(ManifestFile.SavedManifest newest) {
        Set<ManifestFile.SavedManifest> selected = new LinkedHashSet<>(List.of(newest));
        List<ManifestFile.SavedManifest> retained = new ArrayList<>();
        for (PublishedVersion version : replica.getRepairVersions()) {
            VersionManifest manifest = replica.findManifest(version.getVersion());
            if (manifest != null && manifest.header().equals(version.header())) {
                retained.add(new ManifestFile.SavedManifest(manifest, version.topTree()));
            }
        }
        int shardCount = newest.manifest().shardDeltas().size();
        int shardDepth = Integer.numberOfTrailingZeros(shardCount);
        try (StoreSnapshot snapshot = replica.acquireLatestSnapshot()) {
            for (int shard = 0; snapshot != null && shard < shardCount; shard++) {
                Hash storedHash = snapshot.getTopTree(TreeId.DATA).getNodeHash(shardDepth, shard);
                for (ManifestFile.SavedManifest candidate : retained) {
                    if (candidate.topTree().getNodeHash(shardDepth, shard).equals(storedHash)) {
                        selected.add(candidate);
                        break;
                    }
                }
            }
        }
        return List.copyOf(selected);
    }

    private boolean trySaveVersions() {
        PublishedVersion served = replica.selectVersion(0);
        VersionManifest manifest = replica.getNewestManifest();
        // A restart could not verify the version, and the one that it replaces would be lost.
        if (replica.getTrustRoot().getKeyEpoch() > savedKeyEpoch.getAsLong()) {
            return true;
        }
        try {
            if (served != null && !served.header().equals(savedHeader)) {
                versionFile.writeVersion(requireNonNull(served.root()), served.topTree());
                savedHeader = served.header();
                savedManifests = List.of();
            }
            PublishedVersion applied = manifest == null ? null : replica.findVersion(manifest.getVersion());
            if (manifest == null || applied == null || !applied.header().equals(manifest.header())) {
                return true;
            }
            List<ManifestFile.SavedManifest> selected =
                    selectManifests(new ManifestFile.SavedManifest(manifest, applied.topTree()));
            List<VersionManifest> manifests =
                    selected.stream().map(ManifestFile.SavedManifest::manifest).toList();
            if (manifests.equals(savedManifests)) {
                return true;
            }
            if (served == null) {
                savedHeader = null;
                versionFile.writeVersion(new VersionFile.SavedVersion(null, manifest, applied.topTree()));
            }
            manifestFile.writeManifests(
                    selected, requireNonNullElse(served, applied).topTree());
            savedManifests = manifests;
            return true;
        } catch (IOException e) {
            diskMonitor.reportFailure(e);
            return false;
        }
    }
}
