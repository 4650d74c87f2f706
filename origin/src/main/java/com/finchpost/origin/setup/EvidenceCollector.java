package com.finchpost.origin.setup;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.origin.setup.RestoreEvidence.LaterLog;
import com.finchpost.origin.setup.RestoreEvidence.RollForwardFailure;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.TrustHistory;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a {@link WorkingCopy} to the newest version that the evidence proves, and reports what it found. It refuses
 * nothing, and tries alternatives only on forks of the copy. Not thread-safe.
 */
final class EvidenceCollector implements AutoCloseable {
    private final RestoreOptions options;
    private final RestoreSources sources;
    private final LocalSources localSources;
    private final WorkingCopy copy;
    private final boolean isRecovery;
    private final SurvivorLog log;

    /** The survivor's store before any roll-forward, on which to replay {@link #log}; null if no advice can need that. */
    private final @Nullable WorkingCopy logBase;

    /** The last version that the archive or the backup has sealed; null before a network's first. */
    private final @Nullable VersionHeader localHeader;

    private final boolean replaysLog;
    private final List<SourceState> endStates;

    /** The mirrors in the directory of the newest offer, if the options discard that version. */
    private @Nullable List<DirectoryEntry> offeredMirrors;

    private @Nullable RollForwardFailure rollForwardFailure;

    EvidenceCollector(RestoreOptions options, RestoreSources sources, LocalSources localSources, boolean isRecovery)
            throws IOException, InterruptedException {
        this.options = options;
        this.sources = sources;
        this.localSources = localSources;
        this.isRecovery = isRecovery;
        WorkingCopy newest = localSources.selectNewestCopy();
        WorkingCopy backup = requireNonNullElse(localSources.getBackup(), newest);
        log = new SurvivorLog(options.backupDirectory(), backup.getStore().readHead());
        localHeader = newest.readSealedHeader().orElse(null);
        replaysLog = isRecovery
                && options.rollForward()
                && options.originRoot() == null
                && localSources.hasUsableBackup()
                && log.hasContiguousEntries()
                && (localHeader == null || log.containsVersion(localHeader));
        copy = replaysLog ? backup : newest;
        endStates = new ArrayList<>(localSources.listEndStates());
        if (replaysLog) {
            // An uncommitted 'keys rotate --recovery' in the log would make the current key's offers unverifiable.
            var _ = sources.awaitOffers();
            endStates.add(
                    copy.replaySurvivorLog(log, options.discardAfterVersion()).endState());
            // Clients can know of a rotation in the discarded versions.
            var _ = sources.addTrustRoots(endStates.getLast().control().listTrustRoots());
        } else if (options.discardAfterVersion() != null && log.hasContiguousEntries()) {
            try (WorkingCopy fork = backup.createFork()) {
                endStates.add(fork.replaySurvivorLog(log, 0L).endState());
            }
        }
        sources.addListedNodes(copy.getStore());
        logBase = !isRecovery && log.hasContiguousEntries() ? backup.createFork() : null;
    }

    /** Returns the copy that the evidence describes. */
    WorkingCopy getCopy() {
        return copy;
    }

    /** Asks the mirrors, and recovers what the options permit. It can be repeated when they offer more. */
    void recoverNewestVersion() throws IOException, InterruptedException {
        if (!options.rollForward()) {
            var _ = sources.fetchOffers();
        } else if (isRecovery) {
            recoverTrustedVersion();
        } else {
            rollCopyForward();
        }
        List<VersionHeader> offers = sources.getOffers().headers();
        boolean discardsWrites = !options.rollForward() || options.discardAfterVersion() != null;
        if (discardsWrites
                && !isRecovery
                && !offers.isEmpty()
                && offers.getFirst().version() > copy.getVersion()) {
            offeredMirrors = copy.fetchMirrors(sources, offers.getFirst());
        }
        if (!isRecovery && copy.findDivergenceVersion().isEmpty()) {
            new RootLogRestorer(
                            copy.getStore(),
                            sources.getTransport(),
                            sources.getOffers().sourceUrls(),
                            sources.getTrustRoots())
                    .restoreLogs();
        }
    }

    /** Whether mirrors offer a version that {@link #recoverNewestVersion} has yet to consider. */
    boolean isBehindOffers() {
        Long maxVersion = options.discardAfterVersion();
        return options.rollForward()
                && (isRecovery
                        ? maxVersion == null && findUntrustedOffer().isPresent()
                        : copy.findNewerOffer(sources.getOffers(), maxVersion).isPresent());
    }

    RestoreEvidence collectEvidence() {
        boolean isBehindLog = (!replaysLog || log.hasGap())
                && log.hasChangesAfter(
                        copy.getStore(),
                        copy.getVersion(),
                        copy.getSigningTime().toEpochMilli());
        return new RestoreEvidence(
                isRecovery,
                replaysLog ? copy.getVersion() : copy.getInitialVersion(),
                localSources.isArchiveCopy(copy) ? localSources.getLatestControl(copy) : null,
                localSources.getArchiveGap(),
                endStates,
                copy.getVersion(),
                copy.getSigningTime(),
                RestoreSources.readDirectory(copy.getStore(), DirectoryEntry.MIRROR_PARTITION),
                sources.getTrustRoots(),
                RootLogRestorer.findNewestCheckpoint(
                        copy.getStore(), sources.getTrustRoots().getLast().getKeyEpoch()),
                sources.getOffers().headers(),
                offeredMirrors,
                sources.listMissingMirrors(),
                rollForwardFailure,
                findUntrustedOffer().orElse(null),
                isBehindLog ? inspectLog() : null,
                Instant.now());
    }

    @Override
    public void close() throws IOException {
        if (logBase != null) {
            logBase.close();
        }
    }

    /** A key that is stolen, or that a later key epoch has replaced, can have signed a version that the origin never had. */
    private Optional<VersionHeader> findUntrustedOffer() {
        long keyEpoch = sources.getTrustRoots().getLast().getKeyEpoch();
        return copy.findOfferWithLaterWrites(sources, isRecovery ? keyEpoch : keyEpoch - 1);
    }

    /** The stolen key can have signed any offer, so only a log or {@code originRoot} selects the records. */
    private void recoverTrustedVersion() throws IOException, InterruptedException {
        var _ = sources.awaitOffers();
        copy.adoptCommittedVersion(log, sources, localHeader);
        SignedRoot originRoot = options.originRoot();
        if (originRoot != null) {
            try {
                new TrustHistory(sources.getTrustRoots()).verifyRoot(originRoot);
            } catch (VerificationException e) {
                throw new IOException("--origin-root is not a valid root of this network: " + e.getMessage(), e);
            }
            copy.rollForwardToHeader(sources, originRoot.header());
            // The recovered directory can list more mirrors.
            var _ = sources.awaitOffers();
        }
    }

    private void rollCopyForward() throws IOException, InterruptedException {
        while (true) {
            RestoreSources.Offers offers = sources.awaitOffers();
            if (offers.headers().isEmpty() && options.archive() != null) {
                // Unlike a backup, an archive is expected to have the last version.
                return;
            }
            try {
                copy.rollForward(sources, options.discardAfterVersion());
                var _ = sources.awaitOffers();
                if (!isBehindOffers() || options.supersedeRunningOrigin()) {
                    return;
                }
            } catch (IOException e) {
                // A mirror can have become ready, or have caught up, during the attempt.
                if (options.supersedeRunningOrigin() || sources.awaitOffers().equals(offers)) {
                    rollForwardFailure =
                            new RollForwardFailure(String.valueOf(e.getMessage()), findRecoverableVersion());
                    return;
                }
            }
            // An origin that still signs always has a later version.
            sources.checkOriginStopped();
        }
    }

    private @Nullable Long findRecoverableVersion() throws IOException, InterruptedException {
        VersionHeader failed = copy.findNewerOffer(sources.getOffers(), options.discardAfterVersion())
                .orElse(null);
        return failed == null ? null : copy.findRecoverableVersion(sources, failed);
    }

    /** A seal by size has no entry, and another leader's can have the same timestamp, so only a replay identifies it. */
    private LaterLog inspectLog() {
        List<VersionHeader> unmatchedHeaders = Stream.concat(
                        sources.getOffers().headers().stream(), Stream.ofNullable(localHeader))
                .filter(header -> !log.containsVersion(header))
                .toList();
        if (unmatchedHeaders.isEmpty() || logBase == null) {
            return describeLog(unmatchedHeaders.isEmpty(), null);
        }
        try (WorkingCopy fork = logBase.createFork()) {
            return describeLog(fork.replaySurvivorLog(log, null).headers().containsAll(unmatchedHeaders), null);
        } catch (IOException e) {
            return describeLog(false, e.getMessage());
        }
    }

    private LaterLog describeLog(boolean containsOffers, @Nullable String replayFailure) {
        return new LaterLog(
                log.hasGap(),
                log.getCommittedVersion(),
                log.getReplayedVersion(),
                log.getReplayedTime(),
                containsOffers,
                replayFailure);
    }
}
