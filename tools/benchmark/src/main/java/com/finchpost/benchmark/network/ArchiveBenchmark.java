package com.finchpost.benchmark.network;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DiskUsage;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.Polling;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.WriteLoad;
import com.finchpost.harness.load.check.WrittenEdit;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.origin.archive.ArchiverConfig;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.protocol.codec.Json;
import com.finchpost.server.NodeRuntime;
import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Measures what an archive costs a writer, in alternating intervals without and with one, and how fast it catches up. Three
 * origin nodes and a mirror are in the first region, and the archiver is in the second. Its bases bypass the links.
 */
public final class ArchiveBenchmark {
    private static final String CREDENTIAL_NAME = "archiver";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int EDITS_PER_SECOND = 300;
    private static final int WARMUP_SECONDS = 10;
    private static final int BACKLOG_EDITS_PER_SECOND = 3000;

    private final LocalCluster cluster;
    private final Dataset dataset;
    private final int durationSeconds;
    private final NodeRuntime runtime;
    private final Path configFile;
    private final Path archiveDirectory;
    private final Figures figures = new Figures();
    private long editCount;

    private ArchiveBenchmark(LocalCluster cluster, Dataset dataset, int durationSeconds, NodeRuntime runtime) {
        this.cluster = cluster;
        this.dataset = dataset;
        this.durationSeconds = durationSeconds;
        this.runtime =
                runtime.withClientCustomizer(EmulatedAddresses.bindSource(EmulatedAddresses.getClientHost(1, 0)));
        configFile = cluster.getNetworkFiles().directory().resolve("archiver.json");
        archiveDirectory = cluster.getNetworkFiles().directory().resolve("archive");
    }

    public static Figures run(Dataset dataset, double lossPercent, int roundCount, int durationSeconds)
            throws IOException, InterruptedException, ExecutionException {
        try (Fleet fleet = Fleet.start(
                        new ClusterSpec().mirrors(1).emulatedNetwork().dataset(dataset));
                NodeRuntime runtime = NodeRuntime.create();
                AdminClient admin = new AdminClient(fleet.cluster.getAdminConfig())) {
            fleet.setLinks(lossPercent, List.of());
            var benchmark = new ArchiveBenchmark(fleet.cluster, dataset, durationSeconds, runtime);
            for (int round = 1; round <= roundCount; round++) {
                benchmark.measureWrites("without_" + round);
                benchmark.measureWithArchive(round);
                admin.executeCommand(new OperatorCommand.RevokeCredential(CREDENTIAL_NAME));
                Files.delete(benchmark.configFile);
            }
            return benchmark.figures;
        }
    }

    private void measureWithArchive(int round) throws IOException, InterruptedException, ExecutionException {
        ArchiverConfig.createFile(
                configFile,
                cluster.getAdminConfig(),
                CREDENTIAL_NAME,
                archiveDirectory,
                configFile.resolveSibling(ArchiveKey.FILE_NAME));
        try (Archiver archiver = Archiver.start(configFile, runtime)) {
            awaitCurrent(archiver);
            measureWrites("with_" + round);
        }
        writeEdits(LoadSchedule.startNow(0, durationSeconds), BACKLOG_EDITS_PER_SECOND);
        long startBytes = DiskUsage.measureBytes(archiveDirectory);
        Stopwatch time = Stopwatch.createStarted();
        try (Archiver archiver = Archiver.start(configFile, runtime)) {
            awaitCurrent(archiver);
            double byteCount = (double) (DiskUsage.measureBytes(archiveDirectory) - startBytes);
            figures.putRounded("catch_up_" + round + "_mb", byteCount / 1e6)
                    .putRounded(
                            "catch_up_" + round + "_mbps",
                            byteCount * 8e3 / (double) time.elapsed().toNanos());
        }
    }

    private void awaitCurrent(Archiver archiver) throws IOException {
        long index = fetchStatus().log().commitIndex();
        Polling.waitUntil(
                "the archive to reach index " + index,
                TIMEOUT,
                () -> archiver.getRestorablePosition().index() >= index);
    }

    /** An edit is visible from its submission until the mirror serves its version. */
    private void measureWrites(String name) throws InterruptedException, ExecutionException {
        LoadSchedule schedule = LoadSchedule.startNow(WARMUP_SECONDS, durationSeconds);
        FutureTask<List<WrittenEdit>> writes = new FutureTask<>(() -> writeEdits(schedule, EDITS_PER_SECOND));
        Thread.startVirtualThread(writes);
        NavigableMap<Long, Long> servedMillis = new TreeMap<>(Map.of(0L, 0L));
        boolean isBypassed = false;
        while (!writes.isDone()
                || servedMillis.lastKey() < writes.get().getLast().version()) {
            cluster.getProbe()
                    .fetchVersion(cluster.getMirrors().getFirst())
                    .join()
                    .ifPresent(version -> servedMillis.putIfAbsent(version, schedule.readMillis()));
            isBypassed |= schedule.readMillis() / 1000 >= schedule.getFirstMeasuredSecond()
                    && String.valueOf(fetchStatus().archiveWarning()).contains("behind");
            Thread.sleep(POLL_INTERVAL);
        }
        List<WrittenEdit> edits =
                writes.get().stream().skip(WARMUP_SECONDS * EDITS_PER_SECOND).toList();
        putQuantiles(
                name + "_acknowledged",
                edits.stream().map(WrittenEdit::waitMillis).toList());
        putQuantiles(
                name + "_visible",
                edits.stream()
                        .map(edit -> requireNonNull(servedMillis.ceilingEntry(edit.version()))
                                        .getValue()
                                - (edit.finishedAt() - edit.waitMillis()))
                        .toList());
        figures.putCount(name + "_bypassed", isBypassed ? 1 : 0);
    }

    private List<WrittenEdit> writeEdits(LoadSchedule schedule, int editsPerSecond)
            throws IOException, InterruptedException {
        List<WrittenEdit> edits = WriteLoad.run(dataset, cluster.getAdminConfig(), schedule, editsPerSecond, editCount)
                .edits();
        checkState(edits.stream().allMatch(edit -> edit.version() > 0), "an edit was not acknowledged");
        editCount += edits.size();
        return edits;
    }

    private OriginStatus fetchStatus() {
        return Json.decode(
                cluster.getProbe()
                        .fetchPath(cluster.getOrigins().getFirst(), OriginStatus.PATH)
                        .join()
                        .orElseThrow(),
                OriginStatus.class);
    }

    private void putQuantiles(String name, List<Long> millis) {
        Quantiles.percentiles()
                .indexes(50, 99)
                .compute(millis)
                .forEach((percent, value) -> figures.putRounded(name + "_p" + percent + "_ms", value));
    }
}
