package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.integrity.StoreVerifier;
import com.finchpost.origin.journal.RemovalJournal;
import com.finchpost.origin.moderation.UnrecordedEdits;
import com.finchpost.origin.state.LostVersions;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.origin.state.StoredVersion;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.Durability;
import com.finchpost.store.SellerIndex;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.finchpost.store.engine.ManifestCheck;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A temporary copy of a store, which a log or the mirrors bring to a later version. Its source is only read. */
final class WorkingCopy implements Closeable {
    private final Path parent;
    private final StagingDirectory staging;
    private StateStore store;
    private final StateHead initialHead;
    private final TrustRoot initialTrustRoot;

    /** The version that the source's metadata describes. The head of a restored store that never ran has a skipped number. */
    private final long metadataVersion;

    private @Nullable VersionHeader recovered;

    /** If not null, the only version that {@link #rollForward} may adopt. */
    private @Nullable VersionHeader trustedHeader;

    /** The versions that {@link #replaySurvivorLog} has sealed, oldest first. */
    private List<VersionHeader> replayedHeaders = List.of();

    /** The records before the unfinished {@link #rollForward}, or null if there is none. */
    private @Nullable StoreSnapshot baseSnapshot;

    /** Writes the files of a store into an empty directory. */
    interface StoreSource {
        void writeStore(Path directory) throws IOException;
    }

    /** The versions that a replay has sealed, oldest first, and where its log ends. */
    record ReplayedLog(List<VersionHeader> headers, SourceState endState) {}

    /** Creates the copy in a new directory under {@code parent}. */
    WorkingCopy(StoreSource source, Path parent) throws IOException {
        this.parent = parent;
        staging = new StagingDirectory(parent);
        try {
            source.writeStore(staging.getPath());
            ManifestCheck.checkTableFilesListed(staging.getPath());
            store = StateStore.open(staging.getPath());
            initialHead = store.readHead();
            metadataVersion = LostVersions.findRecoveredVersion(store, initialHead.version())
                    .orElse(initialHead.version());
            initialTrustRoot = store.readControlState().listTrustRoots().getLast();
        } catch (IOException | RuntimeException e) {
            staging.close();
            throw e;
        }
    }

    static WorkingCopy copyBackup(Path backupDirectory, Path parent) throws IOException {
        StateStore.checkComplete(backupDirectory);
        return new WorkingCopy(directory -> copyFiles(backupDirectory, directory), parent);
    }

    /** Returns an independent copy of the present store. Its files are hard links, so this takes little time or space. */
    WorkingCopy createFork() throws IOException {
        return new WorkingCopy(
                directory -> {
                    Files.delete(directory);
                    store.createCheckpoint(directory);
                },
                parent);
    }

    StateStore getStore() {
        return store;
    }

    /** Returns the version of the source, before any roll-forward. */
    long getInitialVersion() {
        return initialHead.version();
    }

    /** Returns the version of the records. */
    long getVersion() {
        return recovered == null ? initialHead.version() : recovered.version();
    }

    Instant getSigningTime() {
        return Instant.ofEpochMilli(recovered == null ? initialHead.timestampMillis() : recovered.timestampMillis());
    }

    /**
     * Returns the last version that the source shares with the mirrors' history, if the roll-forward has shown that an
     * earlier restore lost the source's version. The metadata then describes writes that the records lack.
     */
    OptionalLong findDivergenceVersion() {
        return LostVersions.findRecoveredVersion(store, metadataVersion);
    }

    boolean isLaterThan(WorkingCopy other) {
        return getKeyEpoch() == other.getKeyEpoch()
                ? getVersion() > other.getVersion()
                : getKeyEpoch() > other.getKeyEpoch();
    }

    /** Returns the last version that the store has sealed. A roll-forward does not change it. */
    Optional<VersionHeader> readSealedHeader() {
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            return StoredVersion.read(snapshot).map(version -> version.root().header());
        } catch (VerificationException e) {
            throw new IllegalStateException("this release cannot read the stored root: " + e.getMessage(), e);
        }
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
        String networkId = initialTrustRoot.policy().networkId();
        checkArgument(
                networkId.equals(spec.networkId()),
                "network_id is '%s', but the backup or archive is of '%s'",
                spec.networkId(),
                networkId);
    }

    /**
     * Recovers the newest offer that {@code sources} has fetched, also from mirrors that enrolled after the backup. After a
     * failure the store is between versions, and another call resumes.
     *
     * @param maxVersion if not null, later offers are ignored
     */
    void rollForward(RestoreSources sources, @Nullable Long maxVersion) throws IOException, InterruptedException {
        if (baseSnapshot == null) {
            baseSnapshot = store.records().openSnapshot();
        }
        StoreSnapshot before = baseSnapshot;
        try {
            recoverNewestOffer(sources, maxVersion);
            RemovalJournal.importRemovals(store, before);
            closeBaseSnapshot();
        } catch (VerificationException e) {
            throw new IOException("this release cannot read the recovered removals: " + e.getMessage(), e);
        }
    }

    /** Like {@link #rollForward}, but to {@code header}. No offer supplies a root hash, not even the directory's. */
    void rollForwardToHeader(RestoreSources sources, VersionHeader header) throws IOException, InterruptedException {
        trustedHeader = header;
        rollForward(sources, null);
    }

    /**
     * Applies {@code log} up to its first gap. {@link #getVersion} advances only with {@link #adoptCommittedVersion}.
     *
     * @param maxVersion if not null, the store gets no entry after the seal of this version
     */
    ReplayedLog replaySurvivorLog(SurvivorLog log, @Nullable Long maxVersion) throws IOException {
        store.close();
        List<VersionHeader> headers = new ArrayList<>();
        SourceState endState;
        try (LogReplay replay = new LogReplay(
                staging.getPath(),
                requireNonNullElse(maxVersion, Long.MAX_VALUE),
                version -> headers.add(version.root().header()))) {
            log.readContiguousEntries(replay::applyEntry);
            replayedHeaders = List.copyOf(headers);
            endState = replay.getEndState();
            if (maxVersion == null) {
                // The other nodes can have sealed and acknowledged the entries after this log's last seal.
                replay.sealRemainingEntries();
            }
            replay.commitVersions();
        }
        store = StateStore.open(staging.getPath());
        return new ReplayedLog(replayedHeaders, endState);
    }

    /** Adopts the newest replayed version that is known to be committed. Another leader can have reused later numbers. */
    void adoptCommittedVersion(SurvivorLog log, RestoreSources sources, @Nullable VersionHeader committedHeader) {
        List<VersionHeader> offeredHeaders = sources.listHeadersSinceKeyEpoch(getKeyEpoch());
        recovered = replayedHeaders.reversed().stream()
                .filter(header -> header.version() <= log.getCommittedVersion()
                        || header.equals(committedHeader)
                        || offeredHeaders.contains(header))
                .findFirst()
                .orElse(recovered);
    }

    /**
     * Returns the newest offer up to {@code maxKeyEpoch} that is later than {@link #getVersion} and differs from the store
     * in either tree. The store's newest key epoch excludes no offer, because a replayed rotation can be uncommitted.
     */
    Optional<VersionHeader> findOfferWithLaterWrites(RestoreSources sources, long maxKeyEpoch) {
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            List<Hash> roots = List.of(
                    snapshot.getTopTree(TreeId.DATA).getRootHash(),
                    snapshot.getTopTree(TreeId.DIRECTORY).getRootHash());
            return sources.listHeadersSinceKeyEpoch(getKeyEpoch()).stream()
                    .filter(header -> header.keyEpoch() <= maxKeyEpoch)
                    .filter(header ->
                            isNewerVersion(header) && !listRoots(header).equals(roots))
                    .findFirst();
        }
    }

    /**
     * After a failed {@link #rollForward}, returns the newest version other than {@code failed} that {@code sources} can
     * complete, or else {@link #getVersion}. It repairs a fork to each candidate.
     */
    long findRecoverableVersion(RestoreSources sources, VersionHeader failed) throws IOException, InterruptedException {
        Set<List<Hash>> attemptedRoots = new HashSet<>(Set.of(listRoots(failed)));
        try (WorkingCopy fork = createFork()) {
            long maxVersion = Long.MAX_VALUE;
            while (true) {
                VersionHeader candidate = findNewerOffer(sources.fetchOlderOffers(maxVersion), maxVersion)
                        .orElse(null);
                if (candidate == null) {
                    return getVersion();
                }
                if (attemptedRoots.add(listRoots(candidate)) && tryRestoreVersion(sources, fork.store, candidate)) {
                    return candidate.version();
                }
                maxVersion = candidate.version() - 1;
            }
        }
    }

    /** Returns the mirrors in the directory of {@code header}, or null if no source supplies it. It repairs a fork. */
    @Nullable
    List<DirectoryEntry> fetchMirrors(RestoreSources sources, VersionHeader header)
            throws IOException, InterruptedException {
        try (WorkingCopy fork = createFork()) {
            return createRestorer(sources).tryRestoreDirectory(fork.store.records(), header)
                    ? RestoreSources.readDirectory(fork.store, DirectoryEntry.MIRROR_PARTITION)
                    : null;
        }
    }

    /** Returns the newest offer up to {@code maxVersion}, if it is later than the records. */
    Optional<VersionHeader> findNewerOffer(RestoreSources.Offers offers, @Nullable Long maxVersion) {
        return selectTrustedHeaders(offers).stream()
                .filter(header -> maxVersion == null || header.version() <= maxVersion)
                .findFirst()
                .filter(this::isNewerVersion);
    }

    /** Closes the store, and makes it the directory {@code target}. */
    void moveTo(Path target) throws IOException {
        store.close();
        staging.moveTo(target);
    }

    @Override
    public void close() throws IOException {
        closeBaseSnapshot();
        store.close();
        staging.close();
    }

    private static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
        for (Path file : MoreFiles.listFiles(sourceDirectory)) {
            Files.copy(file, targetDirectory.resolve(file.getFileName()));
        }
    }

    /** Returns the key epoch of {@link #getVersion}. */
    private long getKeyEpoch() {
        return recovered == null ? initialTrustRoot.getKeyEpoch() : recovered.keyEpoch();
    }

    private boolean isNewerVersion(VersionHeader header) {
        return header.keyEpoch() > getKeyEpoch() || header.version() > getVersion();
    }

    private List<VersionHeader> selectTrustedHeaders(RestoreSources.Offers offers) {
        return trustedHeader == null ? offers.headers() : List.of(trustedHeader);
    }

    private void closeBaseSnapshot() {
        if (baseSnapshot != null) {
            baseSnapshot.close();
            baseSnapshot = null;
        }
    }

    private static List<Hash> listRoots(VersionHeader header) {
        return List.of(header.dataRoot(), header.directoryRoot());
    }

    private boolean tryRestoreVersion(RestoreSources sources, StateStore destination, VersionHeader target)
            throws InterruptedException {
        try {
            restoreVersion(sources, destination, target);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void restoreVersion(RestoreSources sources, StateStore destination, VersionHeader target)
            throws IOException, InterruptedException {
        RestoreSources.Offers offers = sources.getOffers();
        List<VersionHeader> laterHeaders = selectTrustedHeaders(offers).reversed().stream()
                .filter(header -> header.version() > target.version())
                .toList();
        createRestorer(sources)
                .restoreVersion(destination.records(), target, requireNonNull(baseSnapshot), laterHeaders);
    }

    private static StoreRestorer createRestorer(RestoreSources sources) {
        return new StoreRestorer(sources.getTransport(), sources.getOffers().sourceUrls());
    }

    private void recoverNewestOffer(RestoreSources sources, @Nullable Long maxVersion)
            throws IOException, InterruptedException {
        for (RestoreSources.Offers offers = sources.getOffers(); ; offers = sources.fetchOffers()) {
            if (selectTrustedHeaders(offers).isEmpty()) {
                throw new IOException("no mirror supplied a signed version of key epoch "
                        + sources.getTrustRoots().getLast().getKeyEpoch()
                        + ", so the writes since the backup cannot be recovered");
            }
            VersionHeader target = findNewerOffer(
                            maxVersion == null ? offers : sources.fetchOlderOffers(maxVersion), maxVersion)
                    .orElse(null);
            if (target == null) {
                return;
            }
            try {
                restoreVersion(sources, store, target);
                recovered = target;
                try (WriteTransaction transaction = store.records().beginTransaction()) {
                    // Mirrors also lack the order of the edits within that version, so a condition cannot name it
                    // either.
                    UnrecordedEdits.recordLastVersion(transaction, target.version() + 1);
                    SellerIndex.addUnnamedCompanies(transaction);
                    transaction.commit(Durability.SYNC);
                }
                if (!sources.addListedNodes(store)) {
                    return;
                }
            } catch (IOException e) {
                // The directory is recovered before the buckets, and can list the holders of the missing ones.
                if (!sources.addListedNodes(store)) {
                    throw e;
                }
            }
        }
    }
}
