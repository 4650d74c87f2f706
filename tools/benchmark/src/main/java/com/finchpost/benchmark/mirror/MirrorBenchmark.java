package com.finchpost.benchmark.mirror;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.benchmark.mirror.ClosedLoopLoad.Concurrency;
import com.finchpost.benchmark.mirror.ClosedLoopLoad.Totals;
import com.finchpost.files.DiskUsage;
import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.WriteLoad;
import com.finchpost.protocol.proof.Query;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.ssl.OpenSslContextOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures one mirror process on reserved cores while it applies edits, in alternation with nginx and bare Netty. */
public final class MirrorBenchmark {
    /**
     * The options of {@code finchpost bench mirror}.
     *
     * @param coverage the fraction of the shards that the mirror holds; further mirrors hold the rest
     * @param cacheBytes null for the mirror's default
     * @param diskCacheBytes null for the mirror's default
     */
    public record Settings(
            Dataset dataset,
            int coreCount,
            double coverage,
            @Nullable Long cacheBytes,
            @Nullable Long diskCacheBytes,
            List<String> jvmOptions,
            List<Workload> workloads,
            boolean withPeers,
            int editsPerSecond,
            int runCount,
            Duration runDuration,
            Duration warmupDuration) {
        public Settings {
            checkArgument(coreCount >= 1, "cores is %s; expected at least 1", coreCount);
            checkArgument(coverage > 0 && coverage <= 1, "coverage is %s; expected above 0, up to 1", coverage);
            checkArgument(runCount >= 1 && runDuration.isPositive(), "runs and duration must be positive");
        }
    }

    private static final int MAX_CLIENT_THREADS_PER_CORE = 8;
    private static final int MAX_SAVE_ATTEMPTS = 5;
    private static final int MAX_WARMUP_SECONDS = 30;
    private static final Duration IDLE_COMPILER_TIME = Duration.ofMillis(50);
    private static final int SIZE_SAMPLE_COUNT = 5000;
    private static final Duration UNLIMITED = Duration.ofDays(1);

    private record Run(double lookupsPerSecond, double cpuUtilization, double kernelMicrosPerLookup, Totals totals) {}

    private final Settings settings;
    private final Consumer<String> progress;
    private final ReservedCores cores;
    private final LocalCluster cluster;
    private final ClusterNode mirrorNode;
    private final MeasuredServer mirror;
    private final ClosedLoopLoad load;
    private final AnswerVerifier verifier;
    private final Figures figures = new Figures();

    /** Sampled at the end of each run; it would grow if the saturated mirror stopped applying edits. */
    private double maxRootAgeSeconds;

    /** Resident memory without the page cache, also sampled at the end of each run. */
    private double maxAnonymousMebibytes;

    /** The mirror's disk bytes at the end of each run, by the number of edits until then. */
    private final NavigableMap<Integer, Double> diskBytesByEditCount = new TreeMap<>();

    private MirrorBenchmark(
            Settings settings,
            Consumer<String> progress,
            ReservedCores cores,
            LocalCluster cluster,
            EventLoops eventLoops) {
        this.settings = settings;
        this.progress = progress;
        this.cores = cores;
        this.cluster = cluster;
        mirrorNode = cluster.getMirrors().getFirst();
        mirror = new MeasuredServer(
                "mirror", cluster.findProcess(mirrorNode.id()).orElseThrow(), mirrorNode.url() + "/v1/lookup?q=");
        // nginx's OpenSSL may lack the hybrid post-quantum group that the two Java servers would select.
        load = new ClosedLoopLoad(
                eventLoops,
                ClientTls.create(
                        cluster.getClientConfig().caCertificate(),
                        builder -> builder.option(OpenSslContextOption.GROUPS, new String[] {"X25519"})));
        verifier = new AnswerVerifier(cluster.getClientConfig().decodeTrustRoot());
    }

    /** Throws {@link IllegalStateException} at the first failed request or wrong answer. */
    public static Figures run(Settings settings, Consumer<String> progress) throws IOException {
        ClusterSpec spec = new ClusterSpec()
                .origins(1)
                .mirrors((int) Math.ceil(1 / settings.coverage()))
                .mirrorCoverage(settings.coverage())
                .tls(true)
                .dataset(settings.dataset())
                .mirrorJvmOptions(Stream.concat(
                                PeerServers.listJvmOptions(settings.coreCount()).stream(),
                                settings.jvmOptions().stream())
                        .toList())
                .mirrorCustomizer(config -> {
                    config.diskCacheBytes(settings.diskCacheBytes());
                    Optional.ofNullable(settings.cacheBytes()).ifPresent(config::cacheBytes);
                });
        int clientThreadCount = Math.clamp(
                Runtime.getRuntime().availableProcessors() - settings.coreCount() - 1,
                1,
                MAX_CLIENT_THREADS_PER_CORE * settings.coreCount());
        Path directory = Files.createTempDirectory("finchpost-bench-mirror");
        progress.accept("Importing and syncing " + settings.dataset().recordCount() + " records in " + directory);
        try (ReservedCores cores = new ReservedCores(settings.coreCount());
                LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), spec);
                EventLoops eventLoops = EventLoops.create(clientThreadCount)) {
            cluster.startAll();
            return new MirrorBenchmark(settings, progress, cores, cluster, eventLoops)
                    .measureAll(directory.resolve("answers"));
        } finally {
            DurableFiles.deleteRecursively(directory);
        }
    }

    private Figures measureAll(Path answerDirectory) throws IOException {
        FutureTask<?> edits = new FutureTask<>(() -> WriteLoad.run(
                settings.dataset(),
                cluster.getAdminConfig(),
                LoadSchedule.startNow(0, (int) UNLIMITED.toSeconds()),
                settings.editsPerSecond(),
                0));
        Thread.ofVirtual().start(edits);
        Path nodeDirectory = cluster.getNodeDirectory(mirrorNode.id()).getPath();
        try (PeerServers peerServers = new PeerServers(
                answerDirectory,
                nodeDirectory.resolve("server.pem"),
                nodeDirectory.resolve("server.key"),
                settings.coreCount())) {
            List<MeasuredServer> allServers = List.of(mirror);
            if (settings.withPeers()) {
                saveAnswers(answerDirectory);
                allServers = List.of(mirror, peerServers.startNginx(), peerServers.startNetty());
            }
            figures.putCount("records", settings.dataset().recordCount()).putCount("cores", settings.coreCount());
            long startNanos = System.nanoTime();
            double editCountBefore = fetchEditCount();
            for (Workload workload : settings.workloads()) {
                measureWorkload(workload, workload.hasPeers ? allServers : List.of(mirror));
            }
            double editCount = fetchEditCount() - editCountBefore;
            figures.putRounded("edits_per_s", editCount * 1e9 / (System.nanoTime() - startNanos));
            measureAnswerSizes();
            reportDiskUsage();
            return figures.putRounded("max_root_age_s", maxRootAgeSeconds)
                    .putRounded("peak_rss_mib", mirror.readMebibytes("VmHWM"))
                    .putRounded("anonymous_rss_mib", maxAnonymousMebibytes)
                    .putCount("verified_answers", verifier.getVerifiedCount());
        } finally {
            edits.cancel(true);
        }
    }

    private void saveAnswers(Path answerDirectory) throws IOException {
        progress.accept("Saving the mirror's answers for the peers");
        Files.createDirectories(answerDirectory);
        List<Query> unsaved = IntStream.range(0, Workload.countReferenceQueries(settings.dataset()))
                .mapToObj(index -> Workload.getReferenceQuery(settings.dataset(), index))
                .collect(Collectors.toCollection(ArrayList::new));
        Function<Query, Path> answerFiles = query -> answerDirectory.resolve(BinaryParameters.encode(query.encode()));
        // A pause of the mirror makes it shed a few lookups.
        for (int attempt = 0; !unsaved.isEmpty(); attempt++) {
            checkState(attempt < MAX_SAVE_ATTEMPTS, "the mirror shed %s lookups %s times", unsaved.size(), attempt);
            load.runLoad(
                    mirror,
                    unsaved::get,
                    (query, body) -> {
                        verifier.verifyAnswer(query, body);
                        Files.write(answerFiles.apply(query), body);
                    },
                    Concurrency.WARM,
                    unsaved.size(),
                    UNLIMITED);
            unsaved.removeIf(query -> Files.exists(answerFiles.apply(query)));
        }
    }

    /** Adds the highest samples. */
    private void reportDiskUsage() {
        figures.putRounded("disk_mib", Collections.max(diskBytesByEditCount.values()) / (1 << 20));
        if (settings.coverage() == 1) {
            long[] valueBytes = ValueBytes.countBytesAfterEdits(settings.dataset(), diskBytesByEditCount.lastKey());
            figures.putRounded(
                    "disk_vs_raw",
                    diskBytesByEditCount.entrySet().stream()
                            .mapToDouble(sample -> sample.getValue() / valueBytes[sample.getKey()])
                            .max()
                            .orElseThrow());
        }
    }

    private void measureAnswerSizes() {
        figures.putRounded("score_overhead_bytes", sampleSizes(Workload.SCORE).computeOverheadBytes());
        figures.putRounded("page_bytes_vs_zstd", sampleSizes(Workload.ZIPF).computeRatioToZstd());
    }

    private AnswerSizes sampleSizes(Workload workload) {
        AnswerSizes sizes = new AnswerSizes();
        load.runLoad(
                mirror,
                _ -> workload.sampleQuery(settings.dataset(), ThreadLocalRandom.current()),
                (query, body) -> sizes.addAnswer(query, body, verifier.verifyAnswer(query, body)),
                Concurrency.WARM,
                SIZE_SAMPLE_COUNT,
                UNLIMITED);
        return sizes;
    }

    private void measureWorkload(Workload workload, List<MeasuredServer> servers) throws IOException {
        for (MeasuredServer server : servers) {
            warmUpServer(workload, server);
        }
        Map<String, Double> metricsBefore = fetchMetrics(mirrorNode);
        ListMultimap<MeasuredServer, Run> runs = ArrayListMultimap.create();
        for (int runIndex = 0; runIndex < settings.runCount(); runIndex++) {
            for (MeasuredServer server : servers) {
                runs.put(server, measureRun(workload, server));
            }
        }
        String prefix = workload.getFigurePrefix();
        double mirrorRate = reportRuns(prefix, runs.get(mirror));
        for (MeasuredServer peer : servers.subList(1, servers.size())) {
            double peerRate = reportRuns(prefix + peer.name() + "_", runs.get(peer));
            figures.putRounded(prefix + "throughput_vs_" + peer.name(), mirrorRate / peerRate);
        }
        figures.putCount(
                prefix + "shed_lookups",
                runs.get(mirror).stream()
                        .mapToLong(run -> run.totals().shedCount())
                        .sum());
        Map<String, Double> metricsAfter = fetchMetrics(mirrorNode);
        figures.putRounded(
                prefix + "page_file_bytes_per_section",
                computeIncrease(metricsBefore, metricsAfter, "finchpost_section_cache_written_bytes_total")
                        / computeIncrease(metricsBefore, metricsAfter, "finchpost_sections_total"));
        for (String source : List.of("cache", "forwarded")) {
            figures.putRounded(
                    prefix + source + "_ratio",
                    computeIncrease(metricsBefore, metricsAfter, "finchpost_sections_total{source=\"" + source)
                            / computeIncrease(metricsBefore, metricsAfter, "finchpost_sections_total"));
        }
    }

    /**
     * Runs unpinned until the JIT compiler is nearly idle, which takes minutes on a saturated core. The runs are short,
     * because the first closed connections deoptimize the code.
     */
    private void warmUpServer(Workload workload, MeasuredServer server) throws IOException {
        boolean compiling = true;
        for (int second = 0;
                second < settings.warmupDuration().toSeconds() || (compiling && second < MAX_WARMUP_SECONDS);
                second++) {
            Duration before = server.readCompilerCpuTime();
            runWorkload(workload, server, Duration.ofSeconds(1));
            // The total falls when an idle compiler thread exits.
            compiling = server.readCompilerCpuTime().minus(before).abs().compareTo(IDLE_COMPILER_TIME) > 0;
        }
    }

    private Run measureRun(Workload workload, MeasuredServer server) throws IOException {
        // Reloads the popular answers that edits invalidated while the other servers were measured.
        runWorkload(workload, server, Duration.ofSeconds(1));
        for (ProcessHandle process : server.listProcesses()) {
            cores.pinProcess(process);
        }
        Duration cpuBefore = server.readCpuTime();
        Duration kernelBefore = server.readKernelTime();
        Totals totals = runWorkload(workload, server, settings.runDuration());
        double kernelMicros = server.readKernelTime().minus(kernelBefore).toNanos() / 1e3;
        double cpuSeconds = server.readCpuTime().minus(cpuBefore).toNanos() / 1e9;
        sampleMirrorState();
        for (ProcessHandle process : server.listProcesses()) {
            cores.unpinProcess(process);
        }
        Run run = new Run(
                totals.answerCount() / totals.seconds(),
                cpuSeconds / totals.seconds() / settings.coreCount(),
                kernelMicros / totals.answerCount(),
                totals);
        progress.accept("%s %s: %.0f lookups/s, cores %.0f%% busy"
                .formatted(workload, server.name(), run.lookupsPerSecond(), 100 * run.cpuUtilization()));
        return run;
    }

    private void sampleMirrorState() throws IOException {
        Map<String, Double> metrics = fetchMetrics(mirrorNode);
        maxRootAgeSeconds =
                Math.max(maxRootAgeSeconds, metrics.getOrDefault("finchpost_mirror_root_age_seconds", Double.NaN));
        maxAnonymousMebibytes = Math.max(maxAnonymousMebibytes, mirror.readMebibytes("RssAnon"));
        diskBytesByEditCount.put((int) fetchEditCount(), (double) DiskUsage.measureBytes(
                cluster.getNodeDirectory(mirrorNode.id()).getPath().resolve("data")));
    }

    private double fetchEditCount() {
        return computeIncrease(
                Map.of(), fetchMetrics(cluster.getOrigins().getFirst()), "finchpost_origin_transactions_total");
    }

    @CanIgnoreReturnValue
    private Totals runWorkload(Workload workload, MeasuredServer server, Duration duration) {
        return load.runLoad(
                server,
                _ -> workload.sampleQuery(settings.dataset(), ThreadLocalRandom.current()),
                verifier::verifyAnswer,
                workload.concurrency.scaleTo(settings.coreCount()),
                Integer.MAX_VALUE,
                duration);
    }

    /** Adds the range of the runs' rates and their lowest CPU utilization, and returns the median rate. */
    private double reportRuns(String prefix, List<Run> runs) {
        List<Double> rates = runs.stream().map(Run::lookupsPerSecond).toList();
        double median = Quantiles.median().compute(rates);
        Totals last = runs.getLast().totals();
        figures.putRounded(prefix + "lookups_per_s", median)
                .putRounded(prefix + "answer_bytes", (double) last.answerBytes() / last.answerCount())
                .putRounded(prefix + "lookups_per_s_min", Collections.min(rates))
                .putRounded(prefix + "lookups_per_s_max", Collections.max(rates))
                .putRounded(
                        prefix + "kernel_us",
                        Quantiles.median().compute(Lists.transform(runs, Run::kernelMicrosPerLookup)))
                .putRounded(
                        prefix + "cpu_utilization_min",
                        runs.stream().mapToDouble(Run::cpuUtilization).min().orElseThrow());
        return median;
    }

    private Map<String, Double> fetchMetrics(ClusterNode node) {
        return cluster.getProbe().fetchMetrics(node).join();
    }

    private static double computeIncrease(Map<String, Double> before, Map<String, Double> after, String samplePrefix) {
        return after.entrySet().stream()
                .filter(sample -> sample.getKey().startsWith(samplePrefix))
                .mapToDouble(sample -> sample.getValue() - before.getOrDefault(sample.getKey(), 0.0))
                .sum();
    }
}
