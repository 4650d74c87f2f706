package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.admin.MirrorSurvey;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.repair.StoreRestorer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpTransport;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Creates a new Raft group from a backup. It always starts a new key epoch: a backup has no usable private key, and
 * clients that adopt the epoch reject a surviving old origin.
 *
 * @param extraMirrorUrls sources besides the mirrors that the backup lists
 * @param rollForward false loses every write since the backup, takedowns included
 */
public record NetworkRestorer(
        Path backupDirectory, NetworkSpec spec, List<String> extraMirrorUrls, boolean rollForward) {
    /**
     * Each version is at least 1 ms later than the one before, so {@code version <= timestamp + margin} holds for all of
     * history. Continuing at {@code now + margin} therefore reuses no number, even one that no mirror saw.
     */
    private static final long VERSION_MARGIN = Duration.ofDays(1).toMillis();

    /** What a restore recovered, and the first version that the new origin signs. */
    public record Result(long backupVersion, long recoveredVersion, Instant recoveredTime, long nextVersion) {}

    private record Recovered(long version, long timestampMillis) {}

    /** Writes the {@link NetworkFiles} into {@code directory}. The backup is not modified. */
    public Result restoreNetwork(Path directory, Function<TrustRoot, NextEpoch> nextEpochFactory)
            throws IOException, InterruptedException {
        NodeFiles firstNode = NetworkCreator.checkUnused(spec, directory);
        StateStore.checkComplete(backupDirectory);
        try (NodeRuntime runtime = NodeRuntime.create();
                HttpTransport transport = runtime.createTransport(
                        spec.caCertificate(), AddressPolicy.of(spec.allowPrivateAddresses(), extraMirrorUrls));
                StateStore store = copyBackup(firstNode.getStoreDirectory())) {
            return restoreStore(store, transport, directory, nextEpochFactory);
        } catch (IOException | RuntimeException e) {
            DurableFiles.deleteRecursively(firstNode.getDataDirectory());
            throw e;
        }
    }

    private Result restoreStore(
            StateStore store, HttpTransport transport, Path directory, Function<TrustRoot, NextEpoch> nextEpochFactory)
            throws IOException, InterruptedException {
        ControlState backedUp = store.readControlState();
        String networkId = backedUp.listTrustRoots().getFirst().policy().networkId();
        checkArgument(
                networkId.equals(spec.networkId()),
                "network_id is '%s', but the backup is of '%s'",
                spec.networkId(),
                networkId);
        List<String> urls = Stream.concat(
                        extraMirrorUrls.stream(),
                        backedUp.listMirrorEntries().stream().map(DirectoryEntry::url))
                .distinct()
                .toList();
        MirrorSurvey survey = new MirrorSurvey(transport, urls);
        List<TrustRoot> trustRoots = survey.extendTrustChain(backedUp.listTrustRoots());
        NextEpoch next = nextEpochFactory.apply(trustRoots.getLast());
        KeyEpoch.checkSuccessor(trustRoots, next.trustRoot());
        checkArgument(
                !(rollForward && next.trustRoot().policy().recovery()),
                "a recovery cannot roll forward, because mirrors may hold versions that the stolen key signed");

        StateHead head = store.readHead();
        Recovered recovered = new Recovered(head.version(), head.timestampMillis());
        if (rollForward) {
            recovered = rollStoreForward(store, transport, survey, trustRoots, recovered);
        }
        long nowMillis = Math.max(System.currentTimeMillis(), recovered.timestampMillis());
        long version = Math.max(nowMillis + VERSION_MARGIN, recovered.version());

        NetworkCreator creator = new NetworkCreator(
                spec,
                directory,
                Stream.concat(trustRoots.stream(), Stream.of(next.trustRoot())).toList(),
                next.onlineKey(),
                List.of());
        ControlState control = creator.getControl().withMirrors(readMirrors(store, backedUp, nowMillis));
        // The timestamp is not this machine's, which would hold cluster time ahead if its clock were fast.
        store.writeInitialState(control, version, recovered.timestampMillis());
        creator.writeFiles(control);
        creator.formatLog();
        return new Result(
                head.version(), recovered.version(), Instant.ofEpochMilli(recovered.timestampMillis()), version + 1);
    }

    /** Recovers the newest complete version, but none older than a root that clients may have seen. */
    private static Recovered rollStoreForward(
            StateStore store,
            HttpTransport transport,
            MirrorSurvey survey,
            List<TrustRoot> trustRoots,
            Recovered backup)
            throws IOException, InterruptedException {
        Map<String, VersionHeader> served = survey.fetchServedVersions(trustRoots);
        Map<String, VersionHeader> applied = survey.fetchAppliedVersions(trustRoots);
        List<String> sourceUrls = Stream.concat(served.keySet().stream(), applied.keySet().stream())
                .distinct()
                .toList();
        if (sourceUrls.isEmpty()) {
            throw new IOException(
                    "no mirror supplied a signed version, so the writes since the backup cannot be recovered");
        }
        long newestReleased =
                served.values().stream().mapToLong(VersionHeader::version).max().orElse(0);
        List<VersionHeader> candidates = Stream.concat(served.values().stream(), applied.values().stream())
                .distinct()
                .sorted(Comparator.comparingLong(VersionHeader::version).reversed())
                .toList();
        for (VersionHeader header : candidates) {
            if (header.version() <= backup.version()) {
                break;
            }
            try {
                new StoreRestorer(transport, sourceUrls).restoreVersion(store.records(), header);
                return new Recovered(header.version(), header.timestampMillis());
            } catch (IOException e) {
                // A failed attempt leaves the store between versions, so only another mirror version can follow it.
                long floor = Math.max(newestReleased, backup.version() + 1);
                if (candidates.stream()
                        .noneMatch(older -> older.version() < header.version() && older.version() >= floor)) {
                    throw e;
                }
            }
        }
        return backup;
    }

    /** The directory tree is current. The backup adds the quotas, which mirrors do not replicate. */
    private static Map<String, MirrorRecord> readMirrors(StateStore store, ControlState backedUp, long nowMillis) {
        Map<String, MirrorRecord> mirrors = new HashMap<>();
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            snapshot.readRecords(TreeId.DIRECTORY, 0).forEach((key, value) -> {
                if (key.partitionHash().equals(DirectoryEntry.MIRROR_PARTITION)) {
                    DirectoryEntry entry = DirectoryEntry.decode(value);
                    MirrorRecord earlier = backedUp.mirrors().get(entry.id());
                    boolean sameMirror =
                            earlier != null && earlier.entry().key().equals(entry.key());
                    mirrors.put(
                            entry.id(),
                            new MirrorRecord(
                                    entry,
                                    sameMirror ? requireNonNull(earlier).enrolment() : null,
                                    nowMillis,
                                    "restored"));
                }
            });
        }
        return mirrors;
    }

    private StateStore copyBackup(Path storeDirectory) throws IOException {
        DurableFiles.createDirectories(storeDirectory);
        for (Path file : MoreFiles.listFiles(backupDirectory)) {
            DurableFiles.syncPath(Files.copy(file, storeDirectory.resolve(file.getFileName())));
        }
        return StateStore.open(storeDirectory);
    }
}
