package com.finchpost.benchmark.network;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.IntervalStatistics;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ScoreClientFactory;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.load.TracingClientFactory;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.server.MetricSamples;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures direct pages, direct scores and private scores in turn, on one fleet with the reference faults. */
public final class PrivateLookupBenchmark {
    private static final int FEED_SECONDS = 5;

    /** {@code volunteerBytes} is everything that the honest mirrors sent, to clients and to each other, per lookup. It includes the feed. */
    private record Phase(LoadReport report, double volunteerBytes) {
        double computeWaitMillis(double percentile) {
            return report.getTotal().computeWaitMillis(percentile, ClientClass.values());
        }

        Figures summarize() {
            IntervalStatistics total = report.getTotal();
            return new Figures()
                    .putRounded("p50_ms", computeWaitMillis(50))
                    .putRounded("p99_ms", computeWaitMillis(99))
                    .putRounded("p999_ms", computeWaitMillis(99.9))
                    .putRounded("warm_p99_ms", total.computeWaitMillis(99, ClientClass.WARM))
                    .putRounded("cold_p99_ms", total.computeWaitMillis(99, ClientClass.COLD))
                    .putRounded("new_p50_ms", total.computeWaitMillis(50, ClientClass.NEW))
                    .putRounded("attempts_per_lookup", total.computePerLookup(LoadCounter.LOOKUP_ATTEMPTS))
                    .putRounded("bytes_per_lookup", total.computePerLookup(LoadCounter.BYTES_RECEIVED))
                    .putRounded("volunteer_bytes_per_lookup", volunteerBytes)
                    .putCount("failed_lookups", total.getCount(LoadCounter.FAILED_LOOKUPS));
        }
    }

    private PrivateLookupBenchmark() {}

    /** {@code traceFile} gets the attempts of the private lookups. */
    public static BenchmarkResult run(
            FleetSettings settings, double lossPercent, @Nullable Path traceFile, Consumer<String> progress)
            throws IOException, InterruptedException, ExecutionException {
        try (Fleet fleet = Fleet.start(settings.createClusterSpec().referenceFaults())) {
            fleet.setLinks(lossPercent, List.of());
            VerifyingClientFactory direct = fleet.createClientFactory(settings);
            progress.accept("Measuring direct pages");
            Phase pages = runPhase(fleet, settings, direct);
            progress.accept("Measuring direct scores");
            Phase scores = runPhase(fleet, settings, new ScoreClientFactory(direct));
            progress.accept("Measuring private scores");
            var clients = new ScoreClientFactory(direct.withOptions((builder, _) -> builder.privateLookups(true)));
            Phase privateScores;
            try (var tracer = traceFile == null ? null : new TracingClientFactory(clients, 1, traceFile)) {
                privateScores = runPhase(fleet, settings, tracer == null ? clients : tracer);
            }
            progress.accept("Measuring the feed without lookups");
            double feedBytes = measureFeedBytes(fleet, settings);
            long wrongAnswerCount = pages.report().countWrongAnswers()
                    + scores.report().countWrongAnswers()
                    + privateScores.report().countWrongAnswers();
            Figures figures = new Figures()
                    .putCount("clients", settings.traffic().clientCount())
                    .putCount("mirrors", settings.mirrorCount())
                    .putCount("records", settings.dataset().recordCount())
                    .putCount("seed", settings.dataset().seed())
                    .putAll("page_", pages.summarize())
                    .putAll("score_", scores.summarize())
                    .putAll("private_", privateScores.summarize())
                    .putRounded("added_p99_ms", privateScores.computeWaitMillis(99) - scores.computeWaitMillis(99))
                    .putRounded("volunteer_bytes_vs_page", privateScores.volunteerBytes() / pages.volunteerBytes())
                    .putRounded("feed_bytes_per_lookup", feedBytes)
                    .putRounded(
                            "net_volunteer_bytes_vs_page",
                            (privateScores.volunteerBytes() - feedBytes) / (pages.volunteerBytes() - feedBytes))
                    .putCount("wrong_answers", wrongAnswerCount);
            return new BenchmarkResult(figures, privateScores.report().listTimeline(), wrongAnswerCount);
        }
    }

    private static Phase runPhase(Fleet fleet, FleetSettings settings, SimulatedClient.Factory clients)
            throws IOException, InterruptedException, ExecutionException {
        LoadSchedule schedule = settings.startSchedule();
        var sentBytes = new FutureTask<>(() -> {
            schedule.waitForMeasuredShare(0);
            double startBytes = sumSentBytes(fleet);
            schedule.waitForMeasuredShare(1);
            return sumSentBytes(fleet) - startBytes;
        });
        Thread.startVirtualThread(sentBytes);
        LoadReport report = fleet.runLoad(settings, schedule, clients);
        return new Phase(report, sentBytes.get() / report.getTotal().countLookups(ClientClass.values()));
    }

    /** Returns what the mirrors send at the same edit rate if nobody reads, divided by the phases' lookup rate. */
    private static double measureFeedBytes(Fleet fleet, FleetSettings settings)
            throws IOException, InterruptedException {
        double startBytes = sumSentBytes(fleet);
        long startNanos = System.nanoTime();
        fleet.writeBacklog(settings.dataset(), FEED_SECONDS, settings.editsPerSecond());
        double sentBytes = sumSentBytes(fleet) - startBytes;
        return sentBytes
                / ((System.nanoTime() - startNanos) / 1e9 * settings.traffic().lookupsPerSecond());
    }

    private static double sumSentBytes(Fleet fleet) {
        List<ClusterNode> volunteers = fleet.cluster.getMirrors().stream()
                .filter(mirror -> mirror.behavior() == Behavior.HONEST)
                .toList();
        return volunteers.stream().map(fleet.cluster.getProbe()::fetchMetrics).toList().stream()
                .mapToDouble(
                        metrics -> new MetricSamples(metrics.join()).sumSeries("finchpost_network_sent_bytes_total"))
                .sum();
    }
}
