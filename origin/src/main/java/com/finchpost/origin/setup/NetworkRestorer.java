package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.control.Sharding;
import com.finchpost.origin.journal.OutcomeJournal;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.moderation.UnrecordedEdits;
import com.finchpost.origin.state.LostVersions;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.store.Durability;
import com.finchpost.store.WriteTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new Raft group from an archive or a backup, and the mirrors. It always starts a new key epoch: neither has
 * a usable private key, and clients that adopt the epoch reject a surviving old origin.
 *
 * @param nextEpochFactory creates the key epoch that follows a trust root
 */
public record NetworkRestorer(RestoreOptions options, Function<TrustRoot, NextEpoch> nextEpochFactory) {
    /**
     * Writes the {@link NetworkFiles} into {@code directory}, and returns the applied plan. No source is modified.
     *
     * @param confirmation whether the operator accepts a plan's version as the old origin's last
     */
    public RestorePlan restoreNetwork(
            Path directory, Predicate<RestorePlan> confirmation, ArchiveReplay.ProgressListener progressListener)
            throws IOException, InterruptedException {
        NetworkCreator.checkUnused(options.spec(), directory);
        try (RestoreSources sources = new RestoreSources(options.spec(), options.extraMirrorUrls())) {
            // First without the local sources, whose copy can take an hour.
            checkOriginStopped(sources);
            long maxLocalVersion = requireNonNullElse(options.discardAfterVersion(), Long.MAX_VALUE);
            while (true) {
                try (var localSources = new LocalSources(options, maxLocalVersion, directory, progressListener);
                        EvidenceCollector collector = createCollector(localSources, sources)) {
                    RestorePlan plan = createConfirmedPlan(collector, sources, confirmation);
                    if (plan != null) {
                        applyPlan(plan, collector.getCopy(), directory);
                        return plan;
                    }
                    maxLocalVersion = requireSharedVersion(collector.getCopy(), localSources);
                }
            }
        }
    }

    private EvidenceCollector createCollector(LocalSources localSources, RestoreSources sources)
            throws IOException, InterruptedException {
        for (WorkingCopy copy : localSources.listCopies()) {
            sources.addListedNodes(copy.getStore());
            // Clients can know of a rotation that no version has sealed.
            sources.addTrustRoots(localSources.getLatestControl(copy).listTrustRoots());
        }
        if (options.archive() != null) {
            sources.addTrustRoots(options.archive().extendTrustChain(sources.getTrustRoots()));
        }
        // Reports unusable keys before the remaining long steps. Rolling forward can reveal a later epoch.
        boolean isRecovery =
                createNextEpoch(sources.getTrustRoots()).trustRoot().policy().recovery();
        checkArgument(
                options.originRoot() == null || (isRecovery && options.rollForward()),
                "--origin-root requires a recovery, and excludes --accept-data-loss");
        checkOriginStopped(sources);
        // The archiver has verified each base, and the archive's encryption authenticates it.
        if (localSources.getBackup() != null) {
            localSources.getBackup().verifyContents((_, _) -> {});
        }
        return new EvidenceCollector(options, sources, localSources, isRecovery);
    }

    /** Returns null if the collector's copy is not an ancestor of the mirrors' version. */
    private @Nullable RestorePlan createConfirmedPlan(
            EvidenceCollector collector, RestoreSources sources, Predicate<RestorePlan> confirmation)
            throws IOException, InterruptedException {
        do {
            collector.recoverNewestVersion();
            if (collector.getCopy().findDivergenceVersion().isPresent()) {
                return null;
            }
            confirmPlan(RestorePlanner.planRestore(options, collector.collectEvidence()), confirmation);
            checkOriginStopped(sources);
        } while (!options.supersedeRunningOrigin() && collector.isBehindOffers());
        // The last check has asked the mirrors again.
        return RestorePlanner.planRestore(options, collector.collectEvidence());
    }

    /** Returns the version at which {@code copy} left the mirrors' history, or throws if no local source goes back to it. */
    private static long requireSharedVersion(WorkingCopy copy, LocalSources localSources) throws IOException {
        long sharedVersion = copy.findDivergenceVersion().orElseThrow();
        if (!localSources.hasVersionUpTo(sharedVersion)) {
            throw new IOException(
                    ("the archive or backup has version %d, which an earlier restore to version %d lost, so its"
                                    + " outcomes and takedowns are not those of the mirrors' records. Pass an archive or backup from"
                                    + " after that restore, or one with version %2$d or earlier. To return to version %1$d, and"
                                    + " lose every write since that restore, pass --discard-after-version %1$d")
                            .formatted(copy.getInitialVersion(), sharedVersion));
        }
        return sharedVersion;
    }

    /** No signature says that a version was the last, and every source can lack a later one. Only the operator knows. */
    private void confirmPlan(RestorePlan plan, Predicate<RestorePlan> confirmation) throws IOException {
        if (!options.isVersionStated() && !confirmation.test(plan)) {
            throw new IOException(
                    ("found version %d, signed at %s; any later write would be lost. If the old origin stopped at that"
                                    + " time, or no copy of a later version exists, confirm with --min-version %d")
                            .formatted(plan.version(), plan.signingTime(), plan.version()));
        }
    }

    private void checkOriginStopped(RestoreSources sources) throws IOException, InterruptedException {
        if (!options.supersedeRunningOrigin()) {
            sources.checkOriginStopped();
        }
    }

    private NextEpoch createNextEpoch(List<TrustRoot> trustRoots) {
        NextEpoch next = nextEpochFactory.apply(trustRoots.getLast());
        KeyEpoch.checkSuccessor(trustRoots, next.trustRoot());
        return next;
    }

    /** Makes {@code copy} the store of the first node of a new network in {@code directory}. */
    private void applyPlan(RestorePlan plan, WorkingCopy copy, Path directory) throws IOException {
        StateStore store = copy.getStore();
        long recoveredMillis = plan.signingTime().toEpochMilli();
        NextEpoch next = createNextEpoch(plan.trustRoots());
        NetworkCreator creator = new NetworkCreator(
                options.spec(),
                directory,
                Stream.concat(plan.trustRoots().stream(), Stream.of(next.trustRoot()))
                        .toList(),
                next.onlineKey(),
                List.of());
        Map<String, Coordinates> regions = new HashMap<>(options.spec().regions());
        regions.putAll(store.readControlState().regions());
        ControlState control = creator.getControl()
                .withAccess(addOperator(plan.credentials(), creator, next), plan.invitations())
                .withMirrors(readMirrors(store, plan, Math.max(System.currentTimeMillis(), recoveredMillis)))
                .withSharding(readSharding(store))
                .withRegions(regions);
        try {
            OutcomeJournal.importOutcomes(store, recoveredMillis);
        } catch (VerificationException e) {
            throw new IOException("this release cannot read the recovered outcomes: " + e.getMessage(), e);
        }
        long lastSkippedVersion = plan.nextVersion() - 1;
        LostVersions.recordRange(store, plan.version(), lastSkippedVersion);
        try (WriteTransaction transaction = store.records().beginTransaction()) {
            // The restored store gets the latest log format without the entry of an upgrade.
            UnrecordedEdits.recordUpgrade(
                    transaction, LogFormat.read(transaction), LogFormat.LATEST, lastSkippedVersion);
            transaction.commit(Durability.BUFFERED);
        }
        // The timestamp is not this machine's, which would hold cluster time ahead if its clock were fast.
        store.writeInitialState(
                control,
                lastSkippedVersion,
                Math.max(recoveredMillis, store.readHead().timestampMillis()));
        creator.writeNetwork(control, firstNode -> {
            copy.moveTo(firstNode.getStoreDirectory());
            return firstNode;
        });
    }

    /** Adds the credential of the new {@code admin.json}, under another name if an earlier credential has its usual one. */
    private static Map<String, Credential> addOperator(
            Map<String, Credential> keptCredentials, NetworkCreator creator, NextEpoch next) {
        Credential operator =
                List.copyOf(creator.getControl().credentials().values()).getFirst();
        String name = keptCredentials.containsKey(operator.name())
                ? operator.name() + "-epoch-" + next.trustRoot().getKeyEpoch()
                : operator.name();
        Map<String, Credential> credentials = new HashMap<>(keptCredentials);
        credentials.put(name, new Credential(name, operator.role(), operator.tokenHash()));
        return credentials;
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
    private static Map<String, MirrorRecord> readMirrors(StateStore store, RestorePlan plan, long nowMillis) {
        Map<String, MirrorRecord> backedUp = store.readControlState().mirrors();
        Map<String, MirrorRecord> mirrors = new HashMap<>();
        for (DirectoryEntry entry : RestoreSources.readDirectory(store, DirectoryEntry.MIRROR_PARTITION)) {
            MirrorRecord earlier = backedUp.get(entry.id());
            boolean sameMirror = earlier != null && earlier.entry().key().equals(entry.key());
            boolean isRevoked = plan.revokedMirrorIds().contains(entry.id());
            mirrors.put(
                    entry.id(),
                    new MirrorRecord(
                            isRevoked ? entry.withStatus(DirectoryEntry.Status.DELISTED) : entry,
                            sameMirror ? requireNonNull(earlier).enrolment() : null,
                            nowMillis,
                            isRevoked ? "revoked or delisted after the restored version" : "restored"));
        }
        return mirrors;
    }
}
