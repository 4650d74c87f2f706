package com.finchpost.benchmark.network;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.check.WrittenEdit;
import com.finchpost.protocol.write.WriteResult.Outcome;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.server.MetricSamples;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Measures the nodes' side of a run: mirror CPU time and local answers, the origin's requests and sync egress, and when each version becomes readable. */
final class FleetMonitor implements AutoCloseable {
    /** Visibility is overestimated by up to the poll interval. */
    private static final long MIN_POLL_INTERVAL_MILLIS = 250;

    /** Lengthens the interval in a large fleet, whose processors the polls share. */
    private static final long MAX_POLLS_PER_SECOND = 2_000;

    /** The warm-up needs polls only to open the connections. */
    private static final long WARMUP_POLL_INTERVAL_MILLIS = 5_000;

    /** Polling continues for this long after the measured interval, if the load does. Later edits are left out. */
    private static final long VISIBILITY_HORIZON_MILLIS = 10_000;

    private record Totals(
            double mirrorCpuSeconds,
            double originFeedBytes,
            double streamBytes,
            double mirrorLookups,
            double localLookups,
            Map<String, Double> originRequestsByClass) {}

    private final LocalCluster cluster;
    private final int durationSeconds;
    private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(2);

    /** For each honest mirror, when it first served each version, in milliseconds since 1970. */
    private final Map<ClusterNode, NavigableMap<Long, Long>> firstServedAt;

    private final Future<Totals> before;
    private final Future<Totals> after;

    FleetMonitor(LocalCluster cluster, LoadSchedule schedule) {
        this.cluster = cluster;
        durationSeconds = schedule.durationSeconds();
        firstServedAt = cluster.getMirrors().stream()
                .filter(mirror -> mirror.behavior() == Behavior.HONEST)
                .collect(Collectors.toMap(Function.identity(), _ -> new ConcurrentSkipListMap<>()));
        long startDelayMillis = schedule.getFirstMeasuredSecond() * 1000 - System.currentTimeMillis();
        long endDelayMillis = startDelayMillis + schedule.durationSeconds() * 1000L;
        before = scheduler.schedule(this::readTotals, startDelayMillis, TimeUnit.MILLISECONDS);
        after = scheduler.schedule(this::readTotals, endDelayMillis, TimeUnit.MILLISECONDS);
        long intervalMillis = Math.max(MIN_POLL_INTERVAL_MILLIS, firstServedAt.size() * 1000L / MAX_POLLS_PER_SECOND);
        for (long delayMillis = 0; delayMillis < startDelayMillis; delayMillis += WARMUP_POLL_INTERVAL_MILLIS) {
            var _ = scheduler.schedule(this::pollVersions, delayMillis, TimeUnit.MILLISECONDS);
        }
        Future<?> polling = scheduler.scheduleAtFixedRate(
                this::pollVersions, startDelayMillis, intervalMillis, TimeUnit.MILLISECONDS);
        var _ = scheduler.schedule(
                () -> polling.cancel(false), endDelayMillis + VISIBILITY_HORIZON_MILLIS, TimeUnit.MILLISECONDS);
    }

    void putFigures(LoadReport report, Figures figures) throws InterruptedException, ExecutionException {
        Totals start = before.get();
        Totals end = after.get();
        figures.putRounded(
                        "lookups_per_mirror_cpu_second",
                        report.getTotal().countLookups(ClientClass.values())
                                / (end.mirrorCpuSeconds() - start.mirrorCpuSeconds()))
                .putRounded(
                        "origin_stream_copies",
                        (end.originFeedBytes() - start.originFeedBytes()) / (end.streamBytes() - start.streamBytes()))
                .putRounded(
                        "local_ratio",
                        (end.localLookups() - start.localLookups()) / (end.mirrorLookups() - start.mirrorLookups()))
                .putRounded("visibility_p99_s", computeVisibilitySeconds(report));
        end.originRequestsByClass()
                .forEach((trafficClass, count) -> figures.putRounded(
                        "origin_" + trafficClass + "_requests_per_s",
                        (count - start.originRequestsByClass().getOrDefault(trafficClass, 0.0)) / durationSeconds));
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
    }

    /** Returns the 99th percentile, over the edits, of the time from acknowledgement to 99% of the honest mirrors. */
    private double computeVisibilitySeconds(LoadReport report) {
        long lastIncludedAt = System.currentTimeMillis() - VISIBILITY_HORIZON_MILLIS;
        return computeP99(report.listMeasuredEdits().stream()
                .filter(edit -> edit.outcome() == Outcome.ACKNOWLEDGED && edit.finishedAt() < lastIncludedAt)
                .mapToDouble(edit -> computeP99(listVisibilityDelays(edit)))
                .toArray());
    }

    private double[] listVisibilityDelays(WrittenEdit edit) {
        return firstServedAt.values().stream()
                .mapToDouble(times -> {
                    Map.Entry<Long, Long> first = times.ceilingEntry(edit.version());
                    return first == null ? Double.POSITIVE_INFINITY : (first.getValue() - edit.finishedAt()) / 1000.0;
                })
                .toArray();
    }

    private void pollVersions() {
        firstServedAt.forEach((mirror, times) -> {
            var _ = cluster.getProbe()
                    .fetchVersion(mirror)
                    .thenAccept(served ->
                            served.ifPresent(version -> times.putIfAbsent(version, System.currentTimeMillis())));
        });
    }

    private Totals readTotals() {
        Duration cpuTime = cluster.getMirrors().stream()
                .map(ClusterNode::process)
                .distinct()
                .flatMap(process -> cluster.findProcess(process).stream())
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
        List<MetricSamples> origins = fetchMetrics(cluster.getOrigins());
        List<MetricSamples> mirrors = fetchMetrics(firstServedAt.keySet());
        return new Totals(
                cpuTime.toMillis() / 1000.0,
                sumSeries(origins, FeedServer.SENT_BYTES_METRIC),
                sumSeries(origins, FeedServer.STREAM_BYTES_METRIC) / origins.size(),
                sumSeries(mirrors, "finchpost_lookups_total"),
                sumSeries(mirrors, "finchpost_lookups_total{source=\"local\""),
                origins.stream()
                        .flatMap(node -> node.groupByLabel("finchpost_http_requests_total").entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Double::sum, TreeMap::new)));
    }

    private List<MetricSamples> fetchMetrics(Collection<ClusterNode> nodes) {
        return nodes.stream()
                .map(node ->
                        new MetricSamples(cluster.getProbe().fetchMetrics(node).join()))
                .toList();
    }

    private static double sumSeries(List<MetricSamples> nodes, String prefix) {
        return nodes.stream().mapToDouble(node -> node.sumSeries(prefix)).sum();
    }

    private static double computeP99(double[] values) {
        return values.length == 0
                ? Double.NaN
                : Quantiles.percentiles().index(99).computeInPlace(values);
    }
}
