package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.control.Sharding;
import com.finchpost.origin.state.LostVersions;
import com.finchpost.origin.state.OutcomeJournal;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.TrustHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new Raft group from a backup. It always starts a new key epoch: a backup has no usable private key, and
 * clients that adopt the epoch reject a surviving old origin.
 *
 * @param extraMirrorUrls sources besides the mirrors that the directory lists
 * @param rollForward false loses every write since the backup, takedowns included
 * @param minVersion the oldest version to accept; null requires an offer from every mirror, and a confirmation
 * @param discardAfterVersion the version to recover although mirrors or the survivor's log have later writes
 * @param minKeyEpoch the oldest key epoch to continue from; null requires an offer from every mirror
 * @param supersedeRunningOrigin whether to proceed although the old origin runs or signs
 * @param originRoot a root that the operator took from their own origin node, up to which a recovery rolls forward
 */
public record NetworkRestorer(
        Path backupDirectory,
        NetworkSpec spec,
        List<String> extraMirrorUrls,
        boolean rollForward,
        @Nullable Long minVersion,
        @Nullable Long discardAfterVersion,
        @Nullable Long minKeyEpoch,
        boolean supersedeRunningOrigin,
        @Nullable SignedRoot originRoot) {
    /**
     * Each version is at least 1 ms later than the one before, so {@code version <= timestamp + margin} holds for all of
     * history. Continuing at {@code now + margin} therefore reuses no number, even one that no mirror saw.
     */
    private static final long VERSION_MARGIN = Duration.ofDays(1).toMillis();

    /** What a restore recovered, and the first version that the new origin signs. */
    public record Result(long backupVersion, long recoveredVersion, Instant recoveredTime, long nextVersion) {}

    public NetworkRestorer {
        checkArgument(rollForward || minVersion == null, "--min-version and --accept-data-loss exclude each other");
    }

    /**
     * Writes the {@link NetworkFiles} into {@code directory}. The backup is not modified.
     *
     * @param confirmation whether the operator accepts a version and its signing time as the old origin's last
     */
    public Result restoreNetwork(
            Path directory, Function<TrustRoot, NextEpoch> nextEpochFactory, BiPredicate<Long, Instant> confirmation)
            throws IOException, InterruptedException {
        NetworkCreator.checkUnused(spec, directory);
        try (RestoreSources sources = new RestoreSources(spec, extraMirrorUrls)) {
            // First without the backup, whose copy can take an hour.
            checkOriginStopped(sources);
            try (BackupCopy copy = new BackupCopy(backupDirectory, directory)) {
                copy.checkNetwork(spec);
                sources.addListedNodes(copy.getStore());
                // Reports unusable keys before the long steps. Rolling forward can reveal a later epoch.
                boolean isRecovery = createNextEpoch(sources.getTrustRoots(), nextEpochFactory)
                        .trustRoot()
                        .policy()
                        .recovery();
                checkArgument(
                        originRoot == null || (isRecovery && rollForward),
                        "--origin-root requires a recovery, and excludes --accept-data-loss");
                checkOriginStopped(sources);
                copy.verifyContents((_, _) -> {});
                SurvivorLog log =
                        new SurvivorLog(backupDirectory, copy.getStore().readHead());
                boolean replaysLog = isRecovery && rollForward && originRoot == null && log.hasContiguousEntries();
                if (replaysLog) {
                    ClusterSecret secret = readSurvivorSecret();
                    // An uncommitted 'keys rotate --recovery' in the log would make the current key's offers
                    // unverifiable.
                    var _ = sources.awaitOffers();
                    copy.replayLog(log, secret);
                    sources.addListedNodes(copy.getStore());
                }
                do {
                    if (rollForward && isRecovery) {
                        recoverTrustedVersion(copy, sources, log);
                    } else if (rollForward) {
                        rollCopyForward(copy, sources, log);
                    } else {
                        var _ = sources.fetchOffers();
                    }
                    checkNothingNewer(copy, sources);
                    if (!replaysLog || log.hasGap()) {
                        checkLogRecovered(copy, sources, log, isRecovery);
                    }
                    confirmVersion(copy, confirmation, isRecovery);
                    checkOriginStopped(sources);
                } while (!supersedeRunningOrigin
                        && (isRecovery
                                ? findUnrecoveredOffer(copy, sources).isPresent()
                                : isBehindOffers(copy, sources.getOffers())));
                return writeNetwork(
                        copy, directory, sources, createNextEpoch(sources.getTrustRoots(), nextEpochFactory));
            }
        }
    }

    private ClusterSecret readSurvivorSecret() throws IOException {
        // Normalised, because data/ can be a symbolic link to another file system.
        Path secretFile =
                new NodeFiles(backupDirectory.toAbsolutePath().resolve("../..").normalize()).getClusterSecretFile();
        if (!Files.exists(secretFile)) {
            throw new IOException("a replay of the log beside %s needs that node's cluster secret at %s"
                    .formatted(backupDirectory, secretFile));
        }
        return ClusterSecret.readFile(secretFile);
    }

    /** The stolen key can have signed any offer, so only the survivor's log or {@code originRoot} selects the records. */
    private void recoverTrustedVersion(BackupCopy copy, RestoreSources sources, SurvivorLog log)
            throws IOException, InterruptedException {
        var _ = sources.awaitOffers();
        copy.adoptCommittedVersion(log, sources);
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
        Optional<VersionHeader> offer = findUnrecoveredOffer(copy, sources);
        if (offer.isPresent()) {
            throw new IOException(("a mirror offers version %d with writes or directory changes after version %d, which"
                            + " either the origin or the stolen key signed. To keep the origin's, pass the data/store of the"
                            + " most current surviving node as --backup, or the origin's last root as --origin-root%s")
                    .formatted(offer.get().version(), copy.getVersion(), describeDiscard(copy.getVersion())));
        }
    }

    /** Returns an offer whose writes a recovery would lose without the operator's consent. */
    private Optional<VersionHeader> findUnrecoveredOffer(BackupCopy copy, RestoreSources sources) {
        return discardAfterVersion == null && rollForward ? copy.findOfferWithLaterWrites(sources) : Optional.empty();
    }

    private void rollCopyForward(BackupCopy copy, RestoreSources sources, SurvivorLog log)
            throws IOException, InterruptedException {
        while (true) {
            RestoreSources.Offers offers = sources.awaitOffers();
            try {
                copy.rollForward(sources, discardAfterVersion);
                if (!isBehindOffers(copy, sources.awaitOffers()) || supersedeRunningOrigin) {
                    return;
                }
            } catch (IOException e) {
                // A mirror can have become ready, or have caught up, during the attempt.
                if (supersedeRunningOrigin || sources.awaitOffers().equals(offers)) {
                    // In this order, because both descriptions overwrite the copy.
                    boolean isBehindLog = isBehindLog(copy, log);
                    String discardAdvice = describeOlderOffers(copy, sources);
                    String logAdvice = isBehindLog ? describeLogRecovery(copy, sources, log) : "";
                    throw new IOException(e.getMessage() + logAdvice + discardAdvice, e);
                }
            }
            // An origin that still signs always has a later version.
            checkOriginStopped(sources);
        }
    }

    private boolean isBehindOffers(BackupCopy copy, RestoreSources.Offers offers) {
        return rollForward && copy.findNewerOffer(offers, discardAfterVersion).isPresent();
    }

    private String describeOlderOffers(BackupCopy copy, RestoreSources sources) throws InterruptedException {
        VersionHeader failed =
                copy.findNewerOffer(sources.getOffers(), discardAfterVersion).orElse(null);
        return failed == null ? "" : describeDiscard(copy.findRecoverableVersion(sources, failed));
    }

    private static String describeDiscard(long version) {
        return ". To lose the writes after version %d instead, pass --discard-after-version %d"
                .formatted(version, version);
    }

    private void checkLogRecovered(BackupCopy copy, RestoreSources sources, SurvivorLog log, boolean isRecovery)
            throws IOException {
        if (discardAfterVersion == null && isBehindLog(copy, log)) {
            throw new IOException("the log beside %s has writes after version %d, which may have been acknowledged%s%s"
                    .formatted(
                            backupDirectory,
                            copy.getVersion(),
                            // A restart would keep the stolen secrets.
                            isRecovery ? describeReplay(log) : describeLogRecovery(copy, sources, log),
                            describeDiscard(copy.getVersion())));
        }
    }

    private static String describeReplay(SurvivorLog log) {
        return log.hasGap()
                ? ""
                : ". To replay the survivor's log, pass --recovery without --origin-root and --accept-data-loss";
    }

    /** Advises no restart if the log may end before a signed version: that node would sign a second history. */
    private String describeLogRecovery(BackupCopy copy, RestoreSources sources, SurvivorLog log) {
        RestoreSources.Offers offers = sources.getOffers();
        try {
            if ((minVersion == null && !sources.listMissingMirrors().isEmpty()) || !containsOffers(copy, log, offers)) {
                return describeReplay(log);
            }
        } catch (IOException e) {
            return ". The survivor's log may have those writes, but its replay failed: " + e.getMessage();
        }
        if (minVersion != null && minVersion > Math.max(log.getCommittedVersion(), offers.getNewestVersion())) {
            return log.reachesVersion(minVersion)
                    ? (". Its seals after version %d may be uncommitted. Only if the old origin's last version has exactly the"
                                    + " timestamp %s, repeat the command with --min-version %1$d to see how to keep those writes")
                            .formatted(log.getCommittedVersion(), log.getReplayedTime())
                    : describeReplay(log);
        }
        return ". If the old origin signed nothing after " + log.getReplayedTime()
                + ", keep the writes in the survivor's log instead of restoring: start that node, start its peers with an empty"
                + " data/, and run 'finchpost origin override-gate' for each, the survivor first"
                + describeReplay(log);
    }

    /** A seal by size has no entry, and another leader's can have the same timestamp, so only a replay identifies it. */
    private boolean containsOffers(BackupCopy copy, SurvivorLog log, RestoreSources.Offers offers) throws IOException {
        List<VersionHeader> unmatchedHeaders = offers.headers().stream()
                .filter(header -> !log.containsVersion(header))
                .toList();
        return unmatchedHeaders.isEmpty()
                || (log.hasContiguousEntries()
                        && copy.computeLogHeaders(log, readSurvivorSecret()).containsAll(unmatchedHeaders));
    }

    private static boolean isBehindLog(BackupCopy copy, SurvivorLog log) {
        return log.hasChangesAfter(
                copy.getStore(), copy.getVersion(), copy.getSigningTime().toEpochMilli());
    }

    /** No signature says that a version was the last, and every mirror can lack a later one. Only the operator knows. */
    private void confirmVersion(BackupCopy copy, BiPredicate<Long, Instant> confirmation, boolean isRecovery)
            throws IOException {
        long version = copy.getVersion();
        if (minVersion != null && version < minVersion) {
            throw new IOException("the newest version that the backup or a mirror confirms is " + version
                    + ", but --min-version is " + minVersion
                    + (isRecovery
                            ? ". In a recovery, only a survivor's log or --origin-root confirms a later one. If --backup"
                                    + " and its log have every write and command, pass --min-version " + version
                            : ""));
        }
        if (discardAfterVersion != null && version != discardAfterVersion) {
            throw new IOException("the nearest available version is " + version + ", but --discard-after-version is "
                    + discardAfterVersion);
        }
        if (!isVersionStated() && !confirmation.test(version, copy.getSigningTime())) {
            throw new IOException(
                    ("found version %d, signed at %s; any later write would be lost. If the old origin stopped at that"
                                    + " time, or no copy of a later version exists, confirm with --min-version %d")
                            .formatted(version, copy.getSigningTime(), version));
        }
    }

    private boolean isVersionStated() {
        return !rollForward || minVersion != null || discardAfterVersion != null;
    }

    /** A mirror that offers nothing can hold a later version or key epoch than all others. */
    private void checkNothingNewer(BackupCopy copy, RestoreSources sources) throws IOException {
        long keyEpoch = sources.getTrustRoots().getLast().getKeyEpoch();
        if (minKeyEpoch != null && keyEpoch < minKeyEpoch) {
            throw new IOException(
                    "the newest key epoch that the backup or a mirror has is %d, but --min-key-epoch is %d"
                            .formatted(keyEpoch, minKeyEpoch));
        }
        List<String> missingUrls = sources.listMissingMirrors();
        if (!missingUrls.isEmpty() && (minKeyEpoch == null || !isVersionStated())) {
            throw new IOException(
                    ("found key epoch %d and version %d, signed at %s, but %d mirror(s) offer no version and may"
                                    + " hold a newer one. Repeat the command when they run, or state what the origin last signed with %s."
                                    + " The mirrors: %s")
                            .formatted(
                                    keyEpoch,
                                    copy.getVersion(),
                                    copy.getSigningTime(),
                                    missingUrls.size(),
                                    rollForward ? "--min-version and --min-key-epoch" : "--min-key-epoch",
                                    String.join(", ", missingUrls)));
        }
    }

    private void checkOriginStopped(RestoreSources sources) throws IOException, InterruptedException {
        if (!supersedeRunningOrigin) {
            sources.checkOriginNodesStopped();
            sources.checkSigningStopped();
        }
    }

    private NextEpoch createNextEpoch(List<TrustRoot> trustRoots, Function<TrustRoot, NextEpoch> nextEpochFactory) {
        NextEpoch next = nextEpochFactory.apply(trustRoots.getLast());
        KeyEpoch.checkSuccessor(trustRoots, next.trustRoot());
        return next;
    }

    private Result writeNetwork(BackupCopy copy, Path directory, RestoreSources sources, NextEpoch next)
            throws IOException {
        StateStore store = copy.getStore();
        long recoveredMillis = copy.getSigningTime().toEpochMilli();
        long nowMillis = Math.max(System.currentTimeMillis(), recoveredMillis);
        // A recovery resets the clients' floors, and the stolen key can have signed any number.
        List<VersionHeader> offers = next.trustRoot().policy().recovery()
                ? List.of()
                : sources.getOffers().headers();
        long version = computeVersionBound(copy, offers, nowMillis);
        NetworkCreator creator = new NetworkCreator(
                spec,
                directory,
                Stream.concat(sources.getTrustRoots().stream(), Stream.of(next.trustRoot()))
                        .toList(),
                next.onlineKey(),
                List.of());
        ControlState control =
                creator.getControl().withMirrors(readMirrors(store, nowMillis)).withSharding(readSharding(store));
        try {
            OutcomeJournal.importOutcomes(store, recoveredMillis);
        } catch (VerificationException e) {
            throw new IOException("this release cannot read the recovered outcomes: " + e.getMessage(), e);
        }
        LostVersions.recordRange(store, copy.getVersion(), version);
        // The timestamp is not this machine's, which would hold cluster time ahead if its clock were fast.
        store.writeInitialState(
                control, version, Math.max(recoveredMillis, store.readHead().timestampMillis()));
        creator.writeNetwork(control, firstNode -> {
            copy.moveTo(firstNode.getStoreDirectory());
            return firstNode;
        });
        return new Result(copy.getBackupVersion(), copy.getVersion(), copy.getSigningTime(), version + 1);
    }

    /** Returns a number above every signed version. After a restore on a fast clock, those exceed {@code now + margin}. */
    private static long computeVersionBound(BackupCopy copy, List<VersionHeader> offers, long nowMillis) {
        long margin = offers.stream()
                .mapToLong(header -> header.version() - header.timestampMillis())
                .reduce(
                        Math.max(
                                VERSION_MARGIN,
                                copy.getVersion() - copy.getSigningTime().toEpochMilli()),
                        Math::max);
        return offers.stream().mapToLong(VersionHeader::timestampMillis).reduce(nowMillis, Math::max) + margin + 1;
    }

    /** The recovered directory shows the splits since the backup. */
    private static Sharding readSharding(StateStore store) {
        int shardCount = RestoreSources.readDirectory(store, DirectoryEntry.MIRROR_PARTITION).stream()
                .mapToInt(DirectoryEntry::shardCount)
                .reduce(
                        store.readControlState()
                                .sharding()
                                .getLayout(store.initialLayout())
                                .shardCount(),
                        Math::max);
        return new Sharding(shardCount, null);
    }

    /** The directory tree is current. The backup's control state adds the quotas, which mirrors do not replicate. */
    private static Map<String, MirrorRecord> readMirrors(StateStore store, long nowMillis) {
        Map<String, MirrorRecord> backedUp = store.readControlState().mirrors();
        Map<String, MirrorRecord> mirrors = new HashMap<>();
        for (DirectoryEntry entry : RestoreSources.readDirectory(store, DirectoryEntry.MIRROR_PARTITION)) {
            MirrorRecord earlier = backedUp.get(entry.id());
            boolean sameMirror = earlier != null && earlier.entry().key().equals(entry.key());
            mirrors.put(
                    entry.id(),
                    new MirrorRecord(
                            entry, sameMirror ? requireNonNull(earlier).enrolment() : null, nowMillis, "restored"));
        }
        return mirrors;
    }
}
