package com.finchpost.benchmark.network;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.IntervalStatistics;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.TracingClientFactory;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.LinkConditions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the fleet with the reference faults, in its steady state and then under each {@link Condition} while the
 * load continues. Afterwards it measures its two peers on the same traffic and links.
 */
public final class NetworkBenchmark {
    /** Unmeasured time before each condition, in which the previous interval's lookups end and the fleet recovers. */
    private static final int RECOVERY_SECONDS = 20;

    /** A condition, and its interval in seconds after the warm-up. */
    private record Interval(Condition condition, int startOffset, int endOffset) {}

    private final FleetSettings settings;
    private final List<Interval> intervals = new ArrayList<>();
    private final Consumer<String> progress;
    private int totalSeconds;

    public NetworkBenchmark(FleetSettings settings, Collection<Condition> conditions, Consumer<String> progress) {
        this.settings = settings;
        this.progress = progress;
        totalSeconds = settings.durationSeconds();
        for (Condition condition : conditions) {
            int startOffset = totalSeconds + RECOVERY_SECONDS;
            totalSeconds = startOffset + condition.getDurationSeconds(settings);
            intervals.add(new Interval(condition, startOffset, totalSeconds));
        }
    }

    /** {@code traceFile} receives the attempts of each lookup on the faulty fleet, in the format of {@code load read --trace}. */
    public BenchmarkResult run(boolean includePeers, @Nullable Path traceFile)
            throws IOException, InterruptedException, ExecutionException {
        progress.accept("Measuring " + settings.mirrorCount() + " mirrors: 20% offline, 10% of the rest faulty");
        LoadReport report;
        LoadReport steady;
        Figures figures;
        try (Fleet fleet = Fleet.start(settings.createClusterSpec().referenceFaults())) {
            LoadSchedule schedule = LoadSchedule.startNow(settings.warmupSeconds(), totalSeconds);
            FutureTask<Boolean> faults = new FutureTask<>(() -> applyConditions(fleet, schedule));
            Thread.startVirtualThread(faults);
            VerifyingClientFactory clients = fleet.createClientFactory(settings);
            try (var monitor = new FleetMonitor(fleet.cluster, schedule.withDuration(settings.durationSeconds()));
                    var tracer = traceFile == null ? null : new TracingClientFactory(clients, 1, traceFile)) {
                var causes = new WaitCauseRecorder(fleet, tracer == null ? clients : tracer, schedule);
                report = fleet.runLoad(settings, schedule, causes);
                faults.get();
                long firstSecond = schedule.getFirstMeasuredSecond();
                steady = report.selectSeconds(firstSecond, firstSecond + settings.durationSeconds());
                figures = settings.summarizeReport(steady);
                monitor.putFigures(steady, figures);
                causes.putShares(figures, 0, settings.durationSeconds());
                causes.putTail(figures, "", 0, settings.durationSeconds());
                for (Interval interval : intervals) {
                    causes.putTail(
                            figures,
                            interval.condition().getFigurePrefix(),
                            interval.startOffset(),
                            interval.endOffset());
                    putCondition(
                            figures,
                            interval.condition().getFigurePrefix(),
                            report.selectSeconds(
                                    firstSecond + interval.startOffset(), firstSecond + interval.endOffset()),
                            steady);
                }
            }
        }
        long wrongAnswerCount = report.countWrongAnswers();
        if (includePeers) {
            progress.accept("Measuring the same fleet without faults");
            try (Fleet fleet = Fleet.start(settings.createClusterSpec())) {
                LoadReport noFaults =
                        fleet.runLoad(settings, settings.startSchedule(), fleet.createClientFactory(settings));
                putPeer(figures, steady, "no_faults", noFaults);
                wrongAnswerCount += noFaults.countWrongAnswers();
            }
            progress.accept("Measuring an unverified central API");
            putPeer(figures, steady, "central", measureCentralApi(0));
            if (intervals.stream().anyMatch(interval -> interval.condition() == Condition.LOSSY)) {
                figures.putRounded(
                        "central_lossy_p99_ms",
                        computeP99(measureCentralApi(Condition.LOSS_PERCENT).getTotal()));
            }
        }
        return new BenchmarkResult(
                figures.putCount("wrong_answers", wrongAnswerCount), report.listTimeline(), wrongAnswerCount);
    }

    private boolean applyConditions(Fleet fleet, LoadSchedule schedule) throws IOException, InterruptedException {
        for (Interval interval : intervals) {
            schedule.waitForMeasuredShare((double) interval.startOffset() / totalSeconds);
            progress.accept("Applying " + interval.condition());
            interval.condition().applyTo(fleet);
            schedule.waitForMeasuredShare((double) interval.endOffset() / totalSeconds);
            fleet.setLinks(0, List.of());
            fleet.cluster.startNodes(ClusterNode.listIds(fleet.cluster.getOrigins()));
        }
        return true;
    }

    private LoadReport measureCentralApi(double lossPercent) throws IOException, InterruptedException {
        EmulatedNetwork.setConditions(LinkConditions.REFERENCE.withLossPercent(lossPercent));
        try (CentralApi api = new CentralApi(settings.dataset(), settings.regionCount())) {
            // The earlier runs have already compiled the client's transport.
            return Fleet.createValidReport(List.of(ReadLoad.run(
                    settings.dataset(),
                    settings.traffic(),
                    LoadSchedule.startNow(settings.warmupSeconds() / 3, settings.durationSeconds()),
                    api,
                    api.clientEventLoops,
                    0)));
        }
    }

    private static void putCondition(Figures figures, String prefix, LoadReport report, LoadReport steady) {
        IntervalStatistics total = report.getTotal();
        figures.putRounded(prefix + "p50_ms", total.computeWaitMillis(50, ClientClass.values()))
                .putRounded(prefix + "p99_ms", computeP99(total))
                .putRounded(prefix + "warm_p99_ms", total.computeWaitMillis(99, ClientClass.WARM))
                .putRounded(prefix + "new_p99_ms", total.computeWaitMillis(99, ClientClass.NEW))
                .putRounded(prefix + "worst_10s_p99_ms", report.findWorstWindow(10, NetworkBenchmark::computeP99))
                .putCount(prefix + "failed_lookups", total.getCount(LoadCounter.FAILED_LOOKUPS))
                .putRounded(prefix + "shield_share", total.computePerLookup(LoadCounter.SHIELD_ANSWERS))
                .putRounded(
                        prefix + "worst_10s_origin_share",
                        report.findWorstWindow(10, window -> window.computePerLookup(LoadCounter.ORIGIN_ANSWERS)))
                .putRounded(
                        prefix + "handshakes_vs_steady",
                        total.computePerLookup(LoadCounter.HANDSHAKES)
                                / steady.getTotal().computePerLookup(LoadCounter.HANDSHAKES))
                .putRounded(
                        prefix + "time_attempts_per_new_client",
                        (double) total.getCount(LoadCounter.TIME_ATTEMPTS) / total.countLookups(ClientClass.NEW));
    }

    static void putPeer(Figures figures, LoadReport report, String peerName, LoadReport peer) {
        double peerP99 = computeP99(peer.getTotal());
        // A peer whose lookups failed gives no ratio, rather than a ratio of 0.
        double ratio = Double.isFinite(peerP99) ? computeP99(report.getTotal()) / peerP99 : Double.NaN;
        figures.putRounded(peerName + "_p50_ms", peer.getTotal().computeWaitMillis(50, ClientClass.values()))
                .putRounded(peerName + "_p99_ms", peerP99)
                .putRounded(
                        peerName + "_bytes_per_lookup", peer.getTotal().computePerLookup(LoadCounter.BYTES_RECEIVED))
                .putRounded("p99_vs_" + peerName, ratio);
    }

    private static double computeP99(IntervalStatistics statistics) {
        return statistics.computeWaitMillis(99, ClientClass.values());
    }
}
