package com.finchpost.benchmark.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.check.AnswerChecker;
import com.finchpost.harness.load.check.AnswerLog;
import com.finchpost.harness.network.PacketLoss;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.ChannelCustomizer;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * New clients that cannot reach the origin search for the only honest mirror. Every other mirror is silent, which is
 * the slowest failure to detect, or lies. A client that does not find it fails the benchmark.
 */
public final class HonestMirrorBenchmark {
    private static final int REGION_COUNT = 8;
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
    public static BenchmarkResult run(int mirrorCount, double lyingShare, int clientCount)
            throws IOException, InterruptedException, ExecutionException {
        checkArgument(
                mirrorCount >= 1 && clientCount >= 1,
                "mirror count %s and client count %s must be positive",
                mirrorCount,
                clientCount);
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
        try (Fleet fleet = Fleet.start(FleetSettings.createWideAreaSpec(mirrorCount, REGION_COUNT, DATASET)
                .mirrorsPerProcess(Math.ceilDiv(mirrorCount, processCount))
                .faulty(counts))) {
            return new HonestMirrorBenchmark(fleet).measureSearches(clientCount);
        }
    }

    private BenchmarkResult measureSearches(int clientCount) throws InterruptedException, ExecutionException {
        List<Double> seconds = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Double>> searches = IntStream.range(0, clientCount)
                    .<Callable<Double>>mapToObj(clientIndex -> () -> measureSearchSeconds(clientIndex))
                    .toList();
            for (Future<Double> search : threads.invokeAll(searches)) {
                seconds.add(search.get());
            }
        }
        int wrongAnswerCount = AnswerChecker.checkAnswers(DATASET, List.of(), List.of(answers.compact(DATASET, 0)))
                .mismatches()
                .size();
        Figures figures = new Figures()
                .putCount("mirrors", fleet.cluster.getMirrors().size())
                .putCount("clients", clientCount)
                .putCount("wrong_answers", wrongAnswerCount)
                .putRounded("median_s", Quantiles.median().compute(seconds))
                .putRounded("max_s", Quantiles.percentiles().index(100).compute(seconds))
                .putRounded("attempts_per_client", attemptCount.doubleValue() / clientCount);
        return new BenchmarkResult(figures, List.of(), wrongAnswerCount);
    }

    private double measureSearchSeconds(int clientIndex) throws IOException {
        AttemptListener counter = new AttemptListener() {
            @Override
            public void onAttemptStarted(Purpose purpose, NodeAddress node) {
                attemptCount.increment();
            }
        };
        ChannelCustomizer path = fleet.getLinkDelay(clientIndex).andThen(createOriginPartition());
        try (FinchpostClient client = FinchpostClient.builder(fleet.network)
                .inMemoryState()
                .transport(fleet.network.createTransport(fleet.eventLoops, path))
                .listener(counter)
                .build()) {
            long startNanos = System.nanoTime();
            CompanyPage page = client.lookupCompany(DATASET.getCompany(0), CompanyKeys.DEFAULT_PAGE_SIZE)
                    .join();
            answers.recordAnswer(0, page);
            return (System.nanoTime() - startNanos) / 1e9;
        }
    }

    private ChannelCustomizer createOriginPartition() {
        List<Integer> originPorts =
                fleet.cluster.getOrigins().stream().map(ClusterNode::getPort).toList();
        return (channel, address) ->
                new PacketLoss(() -> originPorts.contains(address.getPort())).customize(channel, address);
    }
}
