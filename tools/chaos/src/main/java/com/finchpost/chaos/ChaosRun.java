package com.finchpost.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.chaos.device.DevicePool;
import com.finchpost.chaos.fault.FaultInjector;
import com.finchpost.chaos.scenario.Scenario;
import com.finchpost.chaos.scenario.ScenarioRunner;
import com.finchpost.chaos.workload.BurstWriter;
import com.finchpost.chaos.workload.Workload;
import com.finchpost.checker.Event;
import com.finchpost.checker.History;
import com.finchpost.checker.HistoryChecker;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.checker.Report;
import com.finchpost.checker.Value;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.config.ClientConfig;
import com.google.common.base.Stopwatch;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates a cluster, runs a fault schedule under the workload, and checks the history. */
public final class ChaosRun implements Closeable {
    /** 6 MB that does not compress, so that a throttled checkpoint transfer lasts for seconds. */
    private static final int IMPORTED_RECORD_COUNT = 1_500;

    private static final int IMPORTED_RANDOM_BYTES = 4_000;
    private static final int BUCKET_BITS = 8;

    /** One can be revoked, and one more faulty. */
    private static final int SHIELD_COUNT = 3;

    private static final int MIRRORS_PER_PROCESS = 10;
    /** Small, so that the log is compacted often and a node that was away needs a checkpoint. */
    private static final int RETAINED_ENTRY_COUNT = 200;

    private static final String DEBUG_AGENT_OPTION =
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0";

    private final Path directory;
    private final ChaosOptions options;
    private final SplittableRandom random;
    private final List<CompanyRecord> importedRecords;
    private final LocalCluster cluster;
    private final FaultInjector injector;

    /** Creates the cluster's files under {@code directory}, without starting it. */
    public ChaosRun(Path directory, ChaosOptions options) throws IOException {
        this.directory = directory;
        this.options = options;
        random = new SplittableRandom(options.seed());
        importedRecords = IntStream.range(0, IMPORTED_RECORD_COUNT)
                .mapToObj(index -> generateRecord(index, random))
                .toList();
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                createSpec(options, importedRecords).archive(options.archive() ? directory.resolve("archive") : null));
        injector = new FaultInjector(cluster, options.mirrorCoverage());
    }

    /** Stops the cluster at the end, and writes {@code history.jsonl.gz}, {@code report.json} and {@code timeline.svg}. */
    public Report runSchedule(Consumer<String> progressListener) throws IOException, InterruptedException {
        Path historyFile = directory.resolve("history.jsonl.gz");
        ClientConfig config = cluster.getClientConfig();
        injector.startCluster(options.loopDisks());
        try (injector;
                var history = new HistoryWriter(historyFile, config.trustRoot(), true, 0);
                var workload = new Workload(
                        history,
                        config,
                        cluster.getAdminConfig(),
                        options.mirrorCoverage() == 1,
                        options.webDirectory(),
                        random.nextLong())) {
            for (CompanyRecord record : importedRecords) {
                history.appendEvent(new Event.Import(
                        record.company(), record.key(), Value.of(record.value().getBytes(UTF_8))));
            }
            workload.startLoad();
            try (var devices = new DevicePool(workload.getReaders())) {
                runScenarios(new ScenarioRunner(injector, workload, history, devices, progressListener));
            }
            workload.finishLoad();
        }
        History history = History.readFiles(List.of(historyFile));
        Report report = HistoryChecker.checkHistory(history);
        Files.writeString(directory.resolve("report.json"), report.formatJson());
        Files.writeString(directory.resolve("timeline.svg"), TimelinePlot.renderSvg(history));
        return report;
    }

    @Override
    public void close() throws IOException {
        injector.close();
    }

    private void runScenarios(ScenarioRunner runner) throws InterruptedException, IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration duration = options.duration();
        List<Scenario> round = new ArrayList<>();

        boolean recovered;
        do {
            if (round.isEmpty()) {
                round.addAll(options.scenarios());
                Collections.shuffle(round, random);
            }
            Scenario scenario = round.removeLast();

            try (var _ = options.bursts()
                    ? new BurstWriter(
                            cluster.getAdminConfig(), runner.workload().getWriters(), random.split())
                    : null) {
                recovered = runner.runScenario(scenario, random.split());
            }
        } while (recovered
                && (duration == null ? !round.isEmpty() : stopwatch.elapsed().compareTo(duration) < 0));
    }

    private static CompanyRecord generateRecord(int index, RandomGenerator random) {
        byte[] content = new byte[IMPORTED_RANDOM_BYTES];
        random.nextBytes(content);
        return new CompanyRecord(
                Workload.formatImportedCompany(index / 3),
                "review/%04d".formatted(index),
                Base64.getEncoder().encodeToString(content));
    }

    private static ClusterSpec createSpec(ChaosOptions options, List<CompanyRecord> records) {
        String lines = records.stream().map(Json.MAPPER::writeValueAsString).collect(Collectors.joining("\n"));
        return new ClusterSpec()
                // Peers need TLS on any link but loopback.
                .tls(EmulatedNetwork.isActive())
                .origins(options.originCount())
                .mirrors(options.mirrorCount())
                .shields(options.shields() ? SHIELD_COUNT : 0)
                .mirrorsPerProcess(Math.min(MIRRORS_PER_PROCESS, Math.ceilDiv(options.mirrorCount(), 2)))
                .mirrorCoverage(options.mirrorCoverage())
                .bucketBits(BUCKET_BITS)
                .originJvmOptions(options.breakpoints() ? List.of(DEBUG_AGENT_OPTION) : List.of())
                .originSettings(new OriginSettings(null, null, null, RETAINED_ENTRY_COUNT))
                .records(() -> new ByteArrayInputStream(lines.getBytes(UTF_8)));
    }
}
