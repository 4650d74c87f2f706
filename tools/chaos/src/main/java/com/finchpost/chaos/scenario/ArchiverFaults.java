package com.finchpost.chaos.scenario;

import static java.util.Objects.requireNonNull;

import com.finchpost.client.write.WriteClient;
import com.finchpost.harness.cluster.ClusterTopology;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.control.Credential;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Faults that keep the archive behind the origin. */
final class ArchiverFaults {
    private static final String ID = ClusterTopology.ARCHIVER_ID;

    enum Kind {
        KILL,
        PAUSE,
        /** Every write fails, with EFBIG. */
        FULL_DISK,
        /** A pause until every origin node has deleted the next entry. */
        COMPACTION
    }

    private ArchiverFaults() {}

    /** Starts a fault of {@code kind}, if that is not null. */
    static void startFault(ScenarioRun run, @Nullable Kind kind) throws IOException, InterruptedException {
        switch (kind) {
            case null -> {}
            case KILL -> run.cluster.killNodes(List.of(ID));
            case PAUSE -> run.injector.sendSignal("STOP", List.of(ID));
            case FULL_DISK -> run.injector.limitFileSize(ID, "40");
            case COMPACTION -> {
                run.injector.sendSignal("STOP", List.of(ID));
                forceCompaction(run);
            }
        }
    }

    /** Waits until no node has released a version that the archive lacks, a new write included. */
    static void awaitCurrentArchive(ScenarioRun run) throws IOException, InterruptedException {
        try (AdminClient admin = run.openAdminClient()) {
            if (admin.fetchOverview().credentials().stream()
                    .noneMatch(credential -> credential.role() == Credential.Role.ARCHIVER)) {
                // A restore has voided its credential. Without a configuration, it repeats 'archive init'.
                run.cluster.killNodes(List.of(ID));
                Files.delete(run.cluster.getNodeDirectory(ID).getArchiverConfigFile());
                run.injector.startNodes(List.of(ID));
                run.cluster.awaitReady(List.of(ID));
            }
        }
        run.waiter.awaitVersion("origin nodes release a new write", run.cluster.getOrigins(), run.waiter.awaitWrite());
        for (String id : run.injector.listOrigins()) {
            run.waiter.awaitCondition("the archive catches up", () -> {
                OriginStatus status = run.injector.fetchStatus(id).orElse(null);
                return status == null ? id + " does not answer" : status.archiveWarning();
            });
        }
    }

    static Path getDirectory(ScenarioRun run) {
        return Path.of(requireNonNull(run.cluster.getTopology().archiveDirectory()));
    }

    static ArchiveReader openArchive(ScenarioRun run) throws IOException {
        Path keyFile = run.cluster.getNetworkFiles().getOfflineDirectory().resolve(ArchiveKey.FILE_NAME);
        return ArchiveReader.open(getDirectory(run), ArchiveKey.readFile(keyFile));
    }

    static void endFault(ScenarioRun run, @Nullable Kind kind) throws IOException {
        switch (kind) {
            case null -> {}
            case KILL -> run.injector.startNodes(List.of(ID));
            case PAUSE, COMPACTION -> run.injector.sendSignal("CONT", List.of(ID));
            case FULL_DISK -> run.injector.limitFileSize(ID, "unlimited");
        }
    }

    /** Fills the log with refused transactions, of which the history needs no record. */
    private static void forceCompaction(ScenarioRun run) throws IOException, InterruptedException {
        // The archiver can have requested the entries of the next version before it was paused.
        run.waiter.awaitWrite();
        long neededIndex = run.injector.getDisk(run.waiter.awaitLeader()).readNewestSegmentIndex();
        List<Operation> puts = Stream.generate(() -> {
                    byte[] value = new byte[45_000];
                    run.random.nextBytes(value);
                    return Operation.ofPut(
                            "filler.example", "score", Base64.getEncoder().encodeToString(value));
                })
                .limit(60)
                .toList();
        var filler = new Transaction(null, List.of(new Precondition("filler.example", "score", true, null)), puts);
        try (EventLoops eventLoops = EventLoops.create(1);
                WriteClient client = WriteClient.create(run.cluster.getAdminConfig(), eventLoops, Duration.ZERO)) {
            for (String id : run.injector.listOrigins()) {
                run.waiter.awaitStep(() -> {
                    if (run.injector.getDisk(id).readOldestSegmentIndex() > neededIndex) {
                        return null;
                    }
                    client.writeTransactions(List.of(filler));
                    return id + " retains log index " + neededIndex;
                });
            }
        }
    }
}
