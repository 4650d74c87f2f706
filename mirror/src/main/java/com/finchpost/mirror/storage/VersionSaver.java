package com.finchpost.mirror.storage;

import static com.finchpost.replica.feed.FeedServer.VERSION_ORDER;
import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.store.StoreException;
import com.finchpost.store.TopTree;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the served version and the newest applied one, and publishes them again after a restart that finds no peer.
 * Clients get the former only while it is fresh. A restore can read both at any age.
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
    private final DiskMonitor diskMonitor;
    private final Publisher publisher;
    private @Nullable VersionHeader savedHeader;
    private @Nullable VersionManifest savedManifest;

    VersionSaver(
            VersionFile versionFile,
            ManifestFile manifestFile,
            Replica replica,
            DiskMonitor diskMonitor,
            Publisher publisher) {
        this.versionFile = versionFile;
        this.manifestFile = manifestFile;
        this.replica = replica;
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
            if (replica.getLatest() == null) {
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
        VersionFile.SavedVersion saved = readVerifiedVersion();
        if (saved == null) {
            return null;
        }
        VersionHeader served = saved.getHeader();
        ManifestFile.SavedManifest applied = readNewerManifest(saved);
        return new SavedVersions(
                served, applied == null ? served : applied.manifest().header());
    }

    private VersionFile.@Nullable SavedVersion readVerifiedVersion() {
        VersionFile.SavedVersion saved = versionFile.readVersion();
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
        VersionFile.SavedVersion saved = readVerifiedVersion();
        if (saved == null) {
            return;
        }
        VersionHeader header = saved.getHeader();
        try {
            Map<VersionHeader, TopTree> versions = new LinkedHashMap<>(Map.of(header, saved.topTree()));
            ManifestFile.SavedManifest applied = readNewerManifest(saved);
            if (applied != null) {
                versions.put(applied.manifest().header(), applied.topTree());
            }
            if (publisher.tryPublishVersions(versions)) {
                VersionManifest manifest = applied != null ? applied.manifest() : saved.manifest();
                if (manifest != null) {
                    replica.offerManifest(manifest);
                }
                if (saved.root() != null) {
                    replica.activate(saved.root());
                }
            }
        } catch (IOException | VerificationException | StoreException e) {
            LOG.warn("Cannot serve the saved version {}: {}", header.version(), e.getMessage());
        }
    }

    private ManifestFile.@Nullable SavedManifest readNewerManifest(VersionFile.SavedVersion saved) {
        ManifestFile.SavedManifest applied = manifestFile.readManifest(saved.topTree());
        if (applied == null || VERSION_ORDER.compare(applied.manifest().header(), saved.getHeader()) <= 0) {
            return null;
        }
        try {
            replica.selectTrustRoot(applied.manifest().header().keyEpoch()).verifyManifest(applied.manifest());
            return applied;
        } catch (VerificationException e) {
            LOG.warn("Ignoring {}: {}", manifestFile.file(), e.getMessage());
            return null;
        }
    }

    private boolean trySaveVersions() {
        PublishedVersion served = replica.selectVersion(0);
        try {
            if (served != null && !served.header().equals(savedHeader)) {
                versionFile.writeVersion(requireNonNull(served.root()), served.topTree());
                savedHeader = served.header();
                savedManifest = null;
            }
            VersionManifest manifest = replica.getNewestManifest();
            PublishedVersion applied = manifest == null ? null : replica.findVersion(manifest.getVersion());
            if (manifest == null
                    || applied == null
                    || !applied.header().equals(manifest.header())
                    || manifest.equals(savedManifest)) {
                return true;
            }
            if (served == null) {
                savedHeader = null;
                versionFile.writeVersion(new VersionFile.SavedVersion(null, manifest, applied.topTree()));
            } else if (applied.getVersion() > served.getVersion()) {
                manifestFile.writeManifest(manifest, applied.topTree(), served.topTree());
            }
            savedManifest = manifest;
            return true;
        } catch (IOException e) {
            diskMonitor.reportFailure(e);
            return false;
        }
    }
}
