package com.finchpost.benchmark.network;

import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.Polling;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.mirror.sync.Synchronizer;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.origin.archive.ArchiverConfig;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures each bulk transfer from a single source in another region. The origin node and one full mirror are in the first
 * region, and the receiver is in the second. A transfer that exceeds the timeout is reported with its rate so far.
 */
public final class TransferBenchmark {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransferBenchmark.class);
    private static final String REPAIR_BYTES_METRIC = "finchpost_repair_transferred_bytes_total";
    private static final String CONNECTIONS_METRIC = "finchpost_http_accepted_connections_total";
    private static final String OPERATIONS_BYTES_METRIC = "finchpost_http_response_bytes_total{class=\"operations\"}";
    private static final ChannelCustomizer REMOTE_CLIENT =
            EmulatedAddresses.bindSource(EmulatedAddresses.getClientHost(1, 0));
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CUT_DELAY = Duration.ofSeconds(15);
    private static final int EDITS_PER_SECOND = 300;
    private static final int FEED_WARMUP_SECONDS = 15;
    private static final int FEED_SECONDS = 60;
    private static final int ARCHIVE_OUTAGE_SECONDS = 40;
    private static final int ARCHIVE_EDITS_PER_SECOND = 4_000;

    /** Longer than nodes retain versions, so that the returning mirror needs repair. */
    private static final int OUTAGE_SECONDS = 125;

    /** A day of edits at full size. */
    private static final double MISSED_EDITS_PER_RECORD = 0.43;

    /** What is measured, in this order. */
    public enum Phase {
        BACKUP,
        SEEDING,
        ORIGIN_SEEDING,
        FEED,
        REPAIR,
        ARCHIVE
    }

    /**
     * The options of a run.
     *
     * @param cut how long all links lose every packet, from 15 s into each transfer; zero for no cut
     * @param timeout ends each transfer
     */
    public record Settings(Dataset dataset, int shardCount, double lossPercent, Duration cut, Duration timeout) {}

    private final Fleet fleet;
    private final LocalCluster cluster;
    private final Settings settings;
    private final ClusterNode origin;
    private final ClusterNode source;
    private final ClusterNode receiver;
    private final Figures figures = new Figures();

    private TransferBenchmark(Fleet fleet, Settings settings) {
        this.fleet = fleet;
        this.cluster = fleet.cluster;
        this.settings = settings;
        origin = cluster.getOrigins().getFirst();
        source = cluster.getMirrors().getFirst();
        receiver = cluster.getMirrors().getLast();
    }

    public static Figures run(Settings settings, Set<Phase> phases)
            throws IOException, InterruptedException, ExecutionException {
        try (Fleet fleet = Fleet.start(new ClusterSpec()
                .origins(1)
                .mirrors(2)
                .regions(2)
                .shards(settings.shardCount())
                .emulatedNetwork()
                .dataset(settings.dataset()))) {
            var benchmark = new TransferBenchmark(fleet, settings);
            for (Phase phase : Phase.values()) {
                if (phases.contains(phase)) {
                    benchmark.runPhase(phase);
                    LOGGER.info("After {}: {}", phase, benchmark.figures.format(true));
                }
            }
            return benchmark.figures;
        }
    }

    /** Starts with synced mirrors, whatever the last phase has achieved. */
    private void runPhase(Phase phase) throws IOException, InterruptedException, ExecutionException {
        List<String> mirrorIds = ClusterNode.listIds(cluster.getMirrors());
        fleet.setLinks(0, List.of());
        cluster.startNodes(mirrorIds);
        cluster.awaitReady(mirrorIds);
        fleet.setLinks(settings.lossPercent(), List.of());
        switch (phase) {
            case BACKUP -> measureBackup();
            case SEEDING -> measureSeeding("seeding", source);
            case ORIGIN_SEEDING -> {
                cluster.killNodes(List.of(source.id()));
                measureSeeding("origin_seeding", origin);
            }
            case FEED -> measureFeed();
            case ARCHIVE -> measureArchive();
            case REPAIR -> {
                cluster.killNodes(List.of(receiver.id()));
                fleet.setLinks(0, List.of());
                fleet.writeBacklog(settings.dataset(), OUTAGE_SECONDS, (int) Math.ceil(
                        MISSED_EDITS_PER_RECORD * (double) settings.dataset().recordCount() / OUTAGE_SECONDS));
                fleet.setLinks(settings.lossPercent(), List.of());
                measureCatchUp("repair", source);
            }
        }
    }

    /** Times the download, from the request for a checkpoint on. The verification that follows uses no link. */
    private void measureBackup() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("finchpost-bench-backup-");
        double connectionCount = fetchMetric(origin, CONNECTIONS_METRIC);
        AtomicLong byteCount = new AtomicLong();
        AtomicLong endNanos = new AtomicLong();
        long startNanos = System.nanoTime();
        boolean complete = false;
        try (AdminClient client = new AdminClient(cluster.getAdminConfig(), REMOTE_CLIENT)) {
            FutureTask<Boolean> download = new FutureTask<>(() -> {
                client.downloadBackup(directory.resolve("backup"), (completedBytes, _) -> {
                    byteCount.set(completedBytes);
                    endNanos.set(System.nanoTime());
                });
                return true;
            });
            Thread thread = Thread.ofPlatform().start(download);
            cutLinks();
            try {
                complete = download.get(settings.timeout().toNanos(), TimeUnit.NANOSECONDS);
            } catch (ExecutionException | TimeoutException e) {
                LOGGER.warn("The backup is incomplete: {}", e.toString());
                endNanos.set(System.nanoTime());
            }
            thread.interrupt();
            thread.join();
        } finally {
            DurableFiles.deleteRecursively(directory);
        }
        putTransfer("backup", complete, byteCount.doubleValue(), endNanos.get() - startNanos);
        figures.putRounded("backup_connections", fetchMetric(origin, CONNECTIONS_METRIC) - connectionCount);
    }

    /** Times an archiver that copies the log entries which it has missed. It downloads its bases as backups. */
    private void measureArchive() throws IOException, InterruptedException {
        cluster.killNodes(ClusterNode.listIds(cluster.getMirrors()));
        Path directory = Files.createTempDirectory("finchpost-bench-archive-");
        Path configFile = directory.resolve("archiver/archiver.json");
        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
                AdminClient client = new AdminClient(cluster.getAdminConfig())) {
            ArchiverConfig.createFile(
                    configFile,
                    cluster.getAdminConfig(),
                    "archiver",
                    directory.resolve("archive"),
                    directory.resolve("key"));
            try (Archiver archiver = Archiver.start(configFile, runtime)) {
                Polling.waitUntil(
                        "the first base",
                        settings.timeout(),
                        () -> archiver.getRestorablePosition().index() > 0);
            }
            fleet.writeBacklog(settings.dataset(), ARCHIVE_OUTAGE_SECONDS, ARCHIVE_EDITS_PER_SECOND);
            long lastIndex = client.fetchStatus(origin.url()).log().commitIndex();
            double startBytes = fetchMetric(origin, OPERATIONS_BYTES_METRIC);
            long startNanos = System.nanoTime();
            try (Archiver archiver = Archiver.start(configFile, runtime.withClientCustomizer(REMOTE_CLIENT))) {
                cutLinks();
                while (archiver.getRestorablePosition().index() < lastIndex
                        && System.nanoTime() - startNanos < settings.timeout().toNanos()) {
                    Thread.sleep(POLL_INTERVAL);
                }
                putTransfer(
                        "archive",
                        archiver.getRestorablePosition().index() >= lastIndex,
                        fetchMetric(origin, OPERATIONS_BYTES_METRIC) - startBytes,
                        System.nanoTime() - startNanos);
            }
        } finally {
            DurableFiles.deleteRecursively(directory);
        }
    }

    private void measureSeeding(String name, ClusterNode supplier) throws IOException, InterruptedException {
        cluster.killNodes(List.of(receiver.id()));
        cluster.wipeNode(receiver.id());
        measureCatchUp(name, supplier);
    }

    /** Starts the receiver, and times it from its first repair response until it is synced. */
    private void measureCatchUp(String name, ClusterNode supplier) throws IOException, InterruptedException {
        double connectionCount = fetchMetric(supplier, CONNECTIONS_METRIC);
        double originBytes = fetchMetric(origin, "finchpost_repair_served_bytes_total");
        cluster.startNodes(List.of(receiver.id()));
        long deadlineNanos = System.nanoTime() + settings.timeout().toNanos();
        long startNanos = System.nanoTime();
        while (fetchMetric(receiver, REPAIR_BYTES_METRIC) == 0 && System.nanoTime() - deadlineNanos < 0) {
            startNanos = System.nanoTime();
            Thread.sleep(POLL_INTERVAL);
        }
        cutLinks();
        boolean complete = false;
        while (!complete && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            complete = cluster.isReady(receiver);
        }
        long elapsedNanos = System.nanoTime() - startNanos;
        double byteCount = fetchMetric(receiver, REPAIR_BYTES_METRIC);
        putTransfer(name, complete, byteCount, elapsedNanos);
        figures.putRounded(name + "_connections", fetchMetric(supplier, CONNECTIONS_METRIC) - connectionCount)
                .putRounded(
                        name + "_origin_share",
                        (fetchMetric(origin, "finchpost_repair_served_bytes_total") - originBytes) / byteCount);
    }

    private void cutLinks() throws IOException, InterruptedException {
        if (settings.cut().isPositive()) {
            Thread.sleep(CUT_DELAY);
            fleet.setLinks(100, List.of());
            Thread.sleep(settings.cut());
            fleet.setLinks(settings.lossPercent(), List.of());
        }
    }

    private void measureFeed() throws InterruptedException, ExecutionException {
        LoadSchedule schedule = LoadSchedule.startNow(FEED_WARMUP_SECONDS, FEED_SECONDS);
        FutureTask<Boolean> writes = new FutureTask<>(() -> {
            fleet.writeBacklog(settings.dataset(), FEED_WARMUP_SECONDS + FEED_SECONDS + 1, EDITS_PER_SECOND);
            return true;
        });
        Thread.startVirtualThread(writes);
        schedule.waitForMeasuredShare(0);
        Map<String, Double> originStart = fetchMetrics(origin);
        Map<String, Double> receiverStart = fetchMetrics(receiver);
        List<Double> lags = sampleLagSeconds();
        MetricGrowth originGrowth = MetricGrowth.subtractSamples(fetchMetrics(origin), originStart);
        MetricGrowth receiverGrowth = MetricGrowth.subtractSamples(fetchMetrics(receiver), receiverStart);
        writes.get();
        double streamBytes = originGrowth.sumSamples(FeedServer.STREAM_BYTES_METRIC);
        double storedCount = receiverGrowth.sumSamples(Synchronizer.DELAY_METRIC + "_count");
        figures.putRounded("feed_mbps", streamBytes * 8e-6 / FEED_SECONDS)
                .putRounded("feed_root_lag_p50_s", Quantiles.median().compute(lags))
                .putRounded(
                        "feed_root_lag_max_s",
                        Quantiles.percentiles().index(100).compute(lags))
                .putRounded("feed_stored_versions", storedCount)
                .putRounded(
                        "feed_stored_mean_s",
                        receiverGrowth.sumSamples(Synchronizer.DELAY_METRIC + "_sum") / storedCount)
                .putRounded(
                        "feed_stored_within_5_s",
                        receiverGrowth.sumSamples(Synchronizer.DELAY_METRIC + "_bucket{le=\"5\"}") / storedCount)
                .putRounded("feed_origin_copies", originGrowth.sumSamples(FeedServer.SENT_BYTES_METRIC) / streamBytes)
                .putRounded(
                        "feed_hedged_downloads", receiverGrowth.sumSamples("finchpost_sync_overtaken_downloads_total"))
                .putRounded("feed_dropped_upstreams", receiverGrowth.sumSamples(Synchronizer.DROPPED_UPSTREAMS_METRIC));
    }

    /** Returns samples of the time for which the origin node has served a version that the receiver does not serve yet. */
    private List<Double> sampleLagSeconds() throws InterruptedException {
        TreeMap<Long, Long> releaseNanosByVersion = new TreeMap<>();
        List<Double> lags = new ArrayList<>();
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(FEED_SECONDS);
        while (System.nanoTime() - endNanos < 0) {
            cluster.getProbe()
                    .fetchVersion(origin)
                    .join()
                    .ifPresent(version -> releaseNanosByVersion.putIfAbsent(version, System.nanoTime()));
            var missing = releaseNanosByVersion.higherEntry(
                    cluster.getProbe().fetchVersion(receiver).join().orElse(0L));
            lags.add(missing == null ? 0 : (System.nanoTime() - missing.getValue()) / 1e9);
            Thread.sleep(POLL_INTERVAL);
        }
        return lags;
    }

    private void putTransfer(String name, boolean complete, double byteCount, long elapsedNanos) {
        figures.putCount(name + "_complete", complete ? 1 : 0)
                .putRounded(name + "_mb", byteCount / 1e6)
                .putRounded(name + "_s", elapsedNanos / 1e9)
                .putRounded(name + "_mbps", byteCount * 8e3 / elapsedNanos);
    }

    private Map<String, Double> fetchMetrics(ClusterNode node) {
        return cluster.getProbe().fetchMetrics(node).join();
    }

    private double fetchMetric(ClusterNode node, String name) {
        return fetchMetrics(node).getOrDefault(name, 0.0);
    }
}
