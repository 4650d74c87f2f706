package com.finchpost.benchmark.network;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.mirror.sync.Synchronizer;
import com.finchpost.origin.feed.OriginFeed;
import com.finchpost.replica.feed.FeedServer;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** Derives the cost and delay of sync from the metrics of the origin nodes and the honest mirrors. */
final class SyncMonitor implements AutoCloseable {
    private static final String REPAIR_SERVED_METRIC = "finchpost_repair_served_bytes_total";

    private final LocalCluster cluster;
    private final int durationSeconds;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
    private final Future<Map<ClusterNode, Map<String, Double>>> before;
    private final Future<Map<ClusterNode, Map<String, Double>>> after;

    SyncMonitor(LocalCluster cluster, LoadSchedule schedule) {
        this.cluster = cluster;
        durationSeconds = schedule.durationSeconds();
        long startDelayMillis = schedule.getFirstMeasuredSecond() * 1000 - System.currentTimeMillis();
        before = scheduler.schedule(this::fetchSamples, startDelayMillis, MILLISECONDS);
        after = scheduler.schedule(this::fetchSamples, startDelayMillis + durationSeconds * 1000L, MILLISECONDS);
    }

    void putFigures(Figures figures) throws InterruptedException, ExecutionException {
        List<MetricGrowth> origins = listGrowth(cluster.getOrigins());
        List<MetricGrowth> mirrors = listGrowth(cluster.getMirrors());
        MetricGrowth origin = MetricGrowth.sumNodes(origins);
        MetricGrowth fleet = MetricGrowth.sumNodes(mirrors);
        double mirrorSeconds = (double) mirrors.size() * durationSeconds;
        double versionCount = fleet.sumSamples(Synchronizer.DELAY_METRIC + "_count");
        figures.putCount("measured_origins", origins.size())
                .putCount("measured_mirrors", mirrors.size())
                .putRounded(
                        "stream_bytes_per_s",
                        origin.sumSamples(FeedServer.STREAM_BYTES_METRIC) / origins.size() / durationSeconds)
                .putRounded(
                        "origin_uncompressed_edit_copies",
                        origin.sumSamples(FeedServer.SENT_BYTES_METRIC)
                                * origins.size()
                                / origin.sumSamples(OriginFeed.EDIT_BYTES_METRIC))
                .putRounded("origin_repair_copies", origin.countStreamCopies(REPAIR_SERVED_METRIC) * origins.size())
                .putRounded("data_delay_mean_s", fleet.sumSamples(Synchronizer.DELAY_METRIC + "_sum") / versionCount)
                .putRounded(
                        "data_within_1_s",
                        fleet.sumSamples(Synchronizer.DELAY_METRIC + "_bucket{le=\"1\"}") / versionCount)
                .putRounded(
                        "data_within_2_s",
                        fleet.sumSamples(Synchronizer.DELAY_METRIC + "_bucket{le=\"2\"}") / versionCount)
                .putRounded("mirror_download_copies", fleet.countStreamCopies(Synchronizer.RECEIVED_BYTES_METRIC))
                .putRounded("mirror_repair_copies", fleet.countStreamCopies("finchpost_repair_transferred_bytes_total"))
                .putRounded(
                        "mirror_upload_mean_mbps",
                        fleet.sumSamples(FeedServer.SENT_BYTES_METRIC) * 8e-6 / mirrorSeconds)
                .putRounded(
                        "mirror_upload_max_mbps",
                        mirrors.stream()
                                        .mapToDouble(mirror -> mirror.sumSamples(FeedServer.SENT_BYTES_METRIC))
                                        .max()
                                        .orElse(Double.NaN)
                                * 8e-6
                                / durationSeconds)
                .putRounded(
                        "mirror_sync_requests_per_s",
                        fleet.sumSamples("finchpost_http_requests_total{class=\"sync\"}") / mirrorSeconds)
                .putRounded(
                        "mirror_dropped_upstreams_per_minute",
                        fleet.sumSamples(Synchronizer.DROPPED_UPSTREAMS_METRIC) * 60 / mirrorSeconds);
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
    }

    /** Omits a node that missed either scrape. */
    private List<MetricGrowth> listGrowth(List<ClusterNode> nodes) throws InterruptedException, ExecutionException {
        Map<ClusterNode, Map<String, Double>> start = before.get();
        Map<ClusterNode, Map<String, Double>> end = after.get();
        return nodes.stream()
                .filter(node -> start.containsKey(node) && end.containsKey(node))
                .map(node ->
                        MetricGrowth.subtractSamples(requireNonNull(end.get(node)), requireNonNull(start.get(node))))
                .toList();
    }

    private Map<ClusterNode, Map<String, Double>> fetchSamples() {
        Map<ClusterNode, CompletableFuture<Map<String, Double>>> requests = Maps.toMap(
                cluster.getNodes().stream()
                        .filter(node -> node.behavior() == Behavior.HONEST)
                        .toList(),
                cluster.getProbe()::fetchMetrics);
        return Map.copyOf(Maps.filterValues(
                Maps.transformValues(requests, CompletableFuture::join), samples -> !samples.isEmpty()));
    }
}
