package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.control.Sharding;
import com.finchpost.origin.state.OutcomeJournal;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.trust.TrustRoot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new Raft group from a backup. It always starts a new key epoch: a backup has no usable private key, and
 * clients that adopt the epoch reject a surviving old origin.
 *
 * @param extraMirrorUrls sources besides the mirrors that the directory lists
 * @param rollForward false loses every write since the backup, takedowns included
 * @param minVersion the oldest version to accept; null requires an offer from every mirror, and takes the newest
 * @param minKeyEpoch the oldest key epoch to continue from; null requires an offer from every mirror
 * @param supersedeRunningOrigin whether to proceed although the old origin runs or signs
 */
public record NetworkRestorer(
        Path backupDirectory,
        NetworkSpec spec,
        List<String> extraMirrorUrls,
        boolean rollForward,
        @Nullable Long minVersion,
        @Nullable Long minKeyEpoch,
        boolean supersedeRunningOrigin) {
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

    /** Writes the {@link NetworkFiles} into {@code directory}. The backup is not modified. */
    public Result restoreNetwork(Path directory, Function<TrustRoot, NextEpoch> nextEpochFactory)
            throws IOException, InterruptedException {
        NetworkCreator.checkUnused(spec, directory);
        try (RestoreSources sources = new RestoreSources(spec, extraMirrorUrls)) {
            // First without the backup, whose copy can take an hour.
            checkOriginStopped(sources);
            try (BackupCopy copy = new BackupCopy(backupDirectory, directory)) {
                copy.checkNetwork(spec);
                sources.addListedNodes(copy.getStore());
                // Reports unusable keys before the long steps. Rolling forward can reveal a later epoch.
                createNextEpoch(sources.getTrustRoots(), nextEpochFactory);
                checkOriginStopped(sources);
                copy.verifyContents((_, _) -> {});
                if (rollForward) {
                    copy.rollForward(sources, minVersion);
                } else {
                    var _ = sources.fetchOffers();
                }
                checkNothingNewer(copy, sources);
                checkOriginStopped(sources);
                List<TrustRoot> trustRoots = sources.getTrustRoots();
                return writeNetwork(copy, directory, trustRoots, createNextEpoch(trustRoots, nextEpochFactory));
            }
        }
    }

    /** No signature says that a version was the last. Only all mirrors together, or the operator, can confirm it. */
    private void checkNothingNewer(BackupCopy copy, RestoreSources sources) throws IOException {
        long keyEpoch = sources.getTrustRoots().getLast().getKeyEpoch();
        if (minKeyEpoch != null && keyEpoch < minKeyEpoch) {
            throw new IOException(
                    "the newest key epoch that the backup or a mirror has is %d, but --min-key-epoch is %d"
                            .formatted(keyEpoch, minKeyEpoch));
        }
        List<String> missingUrls = sources.listMissingMirrors();
        if (!missingUrls.isEmpty() && (minKeyEpoch == null || (rollForward && minVersion == null))) {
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
        checkArgument(
                !(rollForward && next.trustRoot().policy().recovery()),
                "a recovery cannot roll forward, because mirrors may hold versions that the stolen key signed");
        return next;
    }

    private Result writeNetwork(BackupCopy copy, Path directory, List<TrustRoot> trustRoots, NextEpoch next)
            throws IOException {
        StateStore store = copy.getStore();
        long recoveredMillis = copy.getSigningTime().toEpochMilli();
        long nowMillis = Math.max(System.currentTimeMillis(), recoveredMillis);
        long version = Math.max(nowMillis + VERSION_MARGIN, copy.getVersion() + 1);
        NetworkCreator creator = new NetworkCreator(
                spec,
                directory,
                Stream.concat(trustRoots.stream(), Stream.of(next.trustRoot())).toList(),
                next.onlineKey(),
                List.of());
        ControlState control =
                creator.getControl().withMirrors(readMirrors(store, nowMillis)).withSharding(readSharding(store));
        try {
            OutcomeJournal.importOutcomes(store, recoveredMillis);
        } catch (VerificationException e) {
            throw new IOException("this release cannot read the recovered outcomes: " + e.getMessage(), e);
        }
        // The timestamp is not this machine's, which would hold cluster time ahead if its clock were fast.
        store.writeInitialState(control, version, recoveredMillis);
        DurableFiles.createDirectories(creator.getFirstNode().getDataDirectory());
        copy.moveTo(creator.getFirstNode().getStoreDirectory());
        creator.writeFiles(control);
        creator.formatLog();
        return new Result(copy.getBackupVersion(), copy.getVersion(), copy.getSigningTime(), version + 1);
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
