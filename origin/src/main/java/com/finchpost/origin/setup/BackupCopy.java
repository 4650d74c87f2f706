package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.state.RemovalJournal;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.origin.state.StoreVerifier;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.StoreSnapshot;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A temporary copy of a backup, which can be rolled forward from mirrors. The backup itself is only read. */
final class BackupCopy implements AutoCloseable {
    private final StagingDirectory staging;
    private final StateStore store;
    private final StateHead backupHead;
    private final TrustRoot backupTrustRoot;
    private @Nullable VersionHeader recovered;

    /** Copies {@code backupDirectory} into a new directory under {@code parent}. */
    BackupCopy(Path backupDirectory, Path parent) throws IOException {
        StateStore.checkComplete(backupDirectory);
        staging = new StagingDirectory(parent);
        try {
            for (Path file : MoreFiles.listFiles(backupDirectory)) {
                Files.copy(file, staging.getPath().resolve(file.getFileName()));
            }
            store = StateStore.open(staging.getPath());
            backupHead = store.readHead();
            backupTrustRoot = store.readControlState().listTrustRoots().getLast();
        } catch (IOException | RuntimeException e) {
            staging.close();
            throw e;
        }
    }

    StateStore getStore() {
        return store;
    }

    long getBackupVersion() {
        return backupHead.version();
    }

    /** Returns the version of the records. */
    long getVersion() {
        return recovered == null ? backupHead.version() : recovered.version();
    }

    Instant getSigningTime() {
        return Instant.ofEpochMilli(recovered == null ? backupHead.timestampMillis() : recovered.timestampMillis());
    }

    /** Call it before the roll-forward, which reads only the buckets that have changed. */
    StoreVerifier.Contents verifyContents(BiConsumer<Integer, Integer> progressListener) throws IOException {
        try {
            return StoreVerifier.verifyStore(store, progressListener);
        } catch (IOException e) {
            throw new IOException("the backup is damaged: " + e.getMessage(), e);
        }
    }

    void checkNetwork(NetworkSpec spec) {
        String networkId = backupTrustRoot.policy().networkId();
        checkArgument(
                networkId.equals(spec.networkId()),
                "network_id is '%s', but the backup is of '%s'",
                spec.networkId(),
                networkId);
    }

    /**
     * Recovers the newest version of the newest key epoch, also from mirrors that enrolled after the backup.
     *
     * @param minVersion if not null, the oldest version to accept when mirrors cannot complete a newer one
     */
    void rollForward(RestoreSources sources, @Nullable Long minVersion) throws IOException, InterruptedException {
        try (StoreSnapshot before = store.records().openSnapshot()) {
            do {
                recoverOfferedVersion(sources, minVersion);
            } while (sources.addListedNodes(store));
            RemovalJournal.importRemovals(store, before);
        } catch (VerificationException e) {
            throw new IOException("this release cannot read the recovered removals: " + e.getMessage(), e);
        }
        if (minVersion != null && getVersion() < minVersion) {
            throw new IOException("the newest version that a mirror offers is " + getVersion()
                    + ", but --min-version is " + minVersion);
        }
    }

    /** Closes the store, and makes it the directory {@code target}. */
    void moveTo(Path target) throws IOException {
        store.close();
        staging.moveTo(target);
    }

    @Override
    public void close() throws IOException {
        store.close();
        staging.close();
    }

    private void recoverOfferedVersion(RestoreSources sources, @Nullable Long minVersion)
            throws IOException, InterruptedException {
        RestoreSources.Offers offers = minVersion == null ? sources.awaitOffers() : sources.fetchOffers();
        long keyEpoch = sources.getTrustRoots().getLast().getKeyEpoch();
        if (offers.headers().isEmpty()) {
            throw new IOException("no mirror supplied a signed version of key epoch " + keyEpoch
                    + ", so the writes since the backup cannot be recovered");
        }
        long heldKeyEpoch = recovered == null ? backupTrustRoot.getKeyEpoch() : recovered.keyEpoch();
        if (heldKeyEpoch == keyEpoch && offers.getNewestVersion() <= getVersion()) {
            return;
        }
        // A failed attempt leaves the store between versions, so only another offered version can follow it.
        List<VersionHeader> candidates = offers.headers().stream()
                .filter(header -> heldKeyEpoch < keyEpoch || header.version() >= getVersion())
                .toList();
        for (int index = 0; ; index++) {
            try {
                new StoreRestorer(sources.getTransport(), offers.sourceUrls())
                        .restoreVersion(store.records(), candidates.get(index));
                recovered = candidates.get(index);
                return;
            } catch (IOException e) {
                if (index + 1 == candidates.size()) {
                    throw e;
                }
                long olderVersion = candidates.get(index + 1).version();
                if (minVersion == null || olderVersion < minVersion) {
                    throw new IOException(
                            "%s. To lose the writes after version %d instead, pass --min-version %d"
                                    .formatted(e.getMessage(), olderVersion, olderVersion),
                            e);
                }
            }
        }
    }
}
