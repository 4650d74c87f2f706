package com.finchpost.benchmark.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.NetworkProfile;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.ClientProfile;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.harness.load.check.AnswerLog;
import com.finchpost.harness.network.PacketLoss;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.transport.ChannelCustomizer;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * New clients that cannot reach the origin search for the only honest mirror. Every other mirror is silent, which is
 * the slowest failure to detect, or lies. A client that does not find it fails the benchmark. Meanwhile the
 * origin takes edits, and clients that know only the honest mirror put it under read load.
 */
public final class HonestMirrorBenchmark {
    private static final int ORIGIN_COUNT = 3;
    private static final int REGION_COUNT = 8;
    private static final int WARMUP_SECONDS = 30;
    private static final double LIAR_COVERAGE = 1.0 / TreeLayout.DEFAULT_SHARD_COUNT;
    private static final Dataset DATASET = new Dataset(1, 1000);
    private static final List<Behavior> FORGING_BEHAVIORS =
            List.of(Behavior.TAMPER, Behavior.OMIT, Behavior.FORGE_ABSENCE);

    private final Fleet fleet;

    private final AnswerLog answers = new AnswerLog();
    private final LongAdder attemptCount = new LongAdder();

    private HonestMirrorBenchmark(Fleet fleet) {
        this.fleet = fleet;
    }

    /** {@code lyingShare} is the fraction of the other mirrors that lie. */
    public static BenchmarkResult run(
            int mirrorCount,
            double lyingShare,
            int clientCount,
            int lookupsPerSecond,
            int editsPerSecond,
            int durationSeconds)
            throws IOException, InterruptedException, ExecutionException {
        checkArgument(
                mirrorCount >= 1 && clientCount >= 1,
                "mirror count %s and client count %s must be positive",
                mirrorCount,
                clientCount);
        checkArgument(lyingShare >= 0 && lyingShare <= 1, "lying share is %s; expected 0 to 1", lyingShare);
        var settings = new FleetSettings(
                ORIGIN_COUNT,
                mirrorCount,
                0,
                REGION_COUNT,
                LIAR_COVERAGE,
                DATASET,
                ReadTraffic.ofReference(lookupsPerSecond, lookupsPerSecond),
                editsPerSecond,
                WARMUP_SECONDS,
                durationSeconds,
                false,
                ClientProfile.JAVA,
                null,
                null,
                null);
        Map<Behavior, Integer> counts = new EnumMap<>(Behavior.class);
        int otherCount = mirrorCount - 1;
        for (int index = 0; index < otherCount; index++) {
            counts.merge(
                    index < lyingShare * otherCount
                            ? FORGING_BEHAVIORS.get(index % FORGING_BEHAVIORS.size())
                            : Behavior.OFFLINE,
                    1,
                    Integer::sum);
        }
        // A silent mirror is only a socket, whereas each further JVM repeats the JIT compiler's work.
        int runningCount = mirrorCount - counts.getOrDefault(Behavior.OFFLINE, 0);
        int processCount = Math.ceilDiv(runningCount, FleetSettings.MAX_MIRRORS_PER_PROCESS);
        try (Fleet fleet = Fleet.start(settings.createClusterSpec()
                .fullHonestMirrors()
                .mirrorsPerProcess(Math.ceilDiv(mirrorCount, processCount))
                .faulty(counts))) {
            return new HonestMirrorBenchmark(fleet).measureUnderLoad(settings, clientCount);
        }
    }

    private BenchmarkResult measureUnderLoad(FleetSettings settings, int clientCount)
            throws IOException, InterruptedException, ExecutionException {
        LoadSchedule schedule = settings.startSchedule();
        FutureTask<List<Double>> searches = new FutureTask<>(() -> {
            schedule.waitForMeasuredShare(0);
            return measureSearches(clientCount);
        });
        Thread.startVirtualThread(searches);
        LoadReport report;
        Figures figures;
        try (FleetMonitor monitor = new FleetMonitor(fleet.cluster, schedule)) {
            report = fleet.runLoad(settings, schedule, createBackgroundClients());
            figures = settings.summarizeReport(report);
            monitor.putFigures(report, figures);
        }
        List<Double> seconds = searches.get();
        long wrongAnswerCount = report.countWrongAnswers() + fleet.countWrongAnswers(DATASET, answers);
        figures.putCount("wrong_answers", wrongAnswerCount)
                .putCount("clients", clientCount)
                .putCount(
                        "found_under_load",
                        seconds.stream()
                                .filter(elapsed -> elapsed <= settings.durationSeconds())
                                .count())
                .putRounded("median_s", Quantiles.median().compute(seconds))
                .putRounded("max_s", Collections.max(seconds))
                .putRounded("attempts_per_client", attemptCount.doubleValue() / clientCount);
        return new BenchmarkResult(figures, report.listTimeline(), wrongAnswerCount);
    }

    private VerifyingClientFactory createBackgroundClients() {
        ClientConfig config = fleet.cluster.getClientConfig();
        List<NodeAddress> honest = fleet.cluster.getMirrors().stream()
                .filter(mirror -> mirror.behavior() == Behavior.HONEST)
                .map(ClusterNode::toAddress)
                .toList();
        return new VerifyingClientFactory(
                NetworkProfile.of(config.withNodes(config.origins(), honest)),
                fleet.eventLoops,
                this::createNetworkPath,
                (_, _) -> {});
    }

    private List<Double> measureSearches(int clientCount) throws InterruptedException, ExecutionException {
        List<Double> seconds = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Double>> searches = IntStream.range(0, clientCount)
                    .<Callable<Double>>mapToObj(clientIndex -> () -> measureSearchSeconds(clientIndex))
                    .toList();
            for (Future<Double> search : threads.invokeAll(searches)) {
                seconds.add(search.get());
            }
        }
        return seconds;
    }

    private double measureSearchSeconds(int clientIndex) throws IOException {
        AttemptListener counter = new AttemptListener() {
            @Override
            public void onAttemptStarted(Purpose purpose, NodeAddress node) {
                attemptCount.increment();
            }
        };
        try (FinchpostClient client = FinchpostClient.builder(fleet.network)
                .inMemoryState()
                .transport(fleet.network.createTransport(fleet.eventLoops, createNetworkPath(clientIndex)))
                .listener(counter)
                .build()) {
            long startNanos = System.nanoTime();
            CompanyPage page = client.lookupCompany(DATASET.getCompany(0), CompanyKeys.DEFAULT_PAGE_SIZE)
                    .join();
            answers.recordAnswer(0, page);
            return (System.nanoTime() - startNanos) / 1e9;
        }
    }

    /** Returns the delay of a client's region, with every packet to the origin lost. */
    private ChannelCustomizer createNetworkPath(int clientIndex) {
        List<String> originHosts =
                fleet.cluster.getOrigins().stream().map(ClusterNode::getHost).toList();
        return fleet.bindClientAddress(clientIndex)
                .andThen((channel, address) -> new PacketLoss(() -> originHosts.contains(address.getHostString()))
                        .customize(channel, address));
    }
}
