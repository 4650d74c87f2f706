package com.finchpost.benchmark.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.NetworkProfile;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadResult;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.harness.load.WriteLoad;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.enrolment.Enroller;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Grows a dataset to ten times the records for which its network was created, under read load and the reference faults, on
 * loopback. Each mirror starts with one of two shards, and keeps a disk quota of which that shard fills about half, so the
 * origin must split to keep the shards covered.
 * The quota is not enforced, because a store's fixed overhead would exceed it at this scale.
 */
public record GrowthBenchmark(Dataset dataset, int mirrorCount, int lookupsPerSecond, int durationSeconds) {
    private static final int GROWTH_FACTOR = 10;
    /** 45% of the edits add a review, and up to 8% remove one. */
    private static final double RECORDS_PER_EDIT = 0.37;
    /** Makes the imported shards fill about half of a quota. */
    private static final long QUOTA_BYTES_PER_RECORD = 1_000;

    /** As in a network that was created for 60M records. Edits add reviews to its companies, but no company. */
    private static final long RECORDS_PER_BUCKET = 57;

    private static final int MAX_SCRAPE_ATTEMPTS = 10;

    private static final String REPAIR_METRIC = "finchpost_repair_served_bytes_total";

    /**
     * The outcome of a run.
     *
     * @param minCopyCount the fewest honest mirrors to which a shard was assigned at any time
     * @param minShardsPerMirror the fewest shards that were assigned to a mirror at any time
     * @param originFeedCopies the origin's feed egress, in copies of the stream
     */
    public record Result(
            LoadReport report,
            int shardCount,
            long minCopyCount,
            int minShardsPerMirror,
            long repairBytes,
            long originRepairBytes,
            double originFeedCopies) {
        public Figures summarize() {
            return report.summarize()
                    .putCount("final_shards", shardCount)
                    .putCount("min_shard_copies", minCopyCount)
                    .putCount("min_shards_per_mirror", minShardsPerMirror)
                    .putCount("repair_bytes", repairBytes)
                    .putCount("origin_repair_bytes", originRepairBytes)
                    .putRounded("origin_feed_copies", originFeedCopies);
        }
    }

    public GrowthBenchmark {
        checkArgument(
                mirrorCount > 0 && lookupsPerSecond > 0 && durationSeconds > 0,
                "--mirrors, --rate and --duration must be at least 1");
    }

    public Result runBenchmark(Path directory) throws IOException, InterruptedException, ExecutionException {
        long quotaBytes = QUOTA_BYTES_PER_RECORD * dataset.recordCount();
        ClusterSpec spec = new ClusterSpec()
                .mirrors(mirrorCount)
                .mirrorsPerProcess(Math.min(mirrorCount, 25))
                .shards(2)
                .mirrorCoverage(0.5)
                .dataset(dataset)
                .bucketBits(
                        LongMath.log2(Math.max(2, dataset.recordCount() / RECORDS_PER_BUCKET), RoundingMode.HALF_UP))
                .referenceFaults()
                .seed(dataset.seed())
                .originSettings(new OriginSettings(null, null, 1_000, null).withMaxShardBytes(quotaBytes / 2));
        try (LocalCluster cluster = LocalCluster.create(directory, spec);
                AdminClient admin = new AdminClient(cluster.getAdminConfig());
                EventLoops eventLoops = EventLoops.create(2)) {
            cluster.startAll();
            declareQuotas(cluster, quotaBytes);
            return measureGrowth(cluster, admin, eventLoops);
        }
    }

    private Result measureGrowth(LocalCluster cluster, AdminClient admin, EventLoops eventLoops)
            throws IOException, InterruptedException, ExecutionException {
        var repair = new CounterIncrease(cluster, listHonestNodes(cluster.getNodes()), REPAIR_METRIC);
        var originRepair = new CounterIncrease(cluster, cluster.getOrigins(), REPAIR_METRIC);
        var sent =
                new CounterIncrease(cluster, cluster.getOrigins(), FeedServer.SENT_BYTES_METRIC + "{kind=\"payload\"}");
        var stream = new CounterIncrease(cluster, cluster.getOrigins().subList(0, 1), FeedServer.STREAM_BYTES_METRIC);
        int editRate =
                (int) Math.ceil((GROWTH_FACTOR - 1) * dataset.recordCount() / RECORDS_PER_EDIT / durationSeconds);
        LoadSchedule schedule = LoadSchedule.startNow(0, durationSeconds);
        var clients = new VerifyingClientFactory(
                NetworkProfile.of(cluster.getClientConfig()), eventLoops, _ -> ChannelCustomizer.NONE, (_, _) -> {});
        FutureTask<LoadResult> writes =
                new FutureTask<>(() -> WriteLoad.run(dataset, cluster.getAdminConfig(), schedule, editRate, 0));
        FutureTask<LoadResult> reads = new FutureTask<>(() -> ReadLoad.run(
                dataset,
                ReadTraffic.ofReference(lookupsPerSecond, 2 * lookupsPerSecond),
                schedule,
                clients,
                eventLoops,
                WriteLoad.countEdits(schedule, editRate)));
        Thread.startVirtualThread(writes);
        Thread.startVirtualThread(reads);
        long minCopyCount = mirrorCount;
        int minShardsPerMirror = Integer.MAX_VALUE;
        while (!writes.isDone() || !reads.isDone()) {
            List<DirectoryEntry> mirrors = admin.fetchOverview().mirrors().stream()
                    .map(MirrorRecord::entry)
                    .filter(mirror -> cluster.getNode(mirror.id()).behavior() == Behavior.HONEST)
                    .toList();
            minShardsPerMirror =
                    mirrors.stream().mapToInt(mirror -> mirror.shards().size()).reduce(minShardsPerMirror, Math::min);
            minCopyCount = IntStream.range(0, mirrors.getFirst().shardCount())
                    .mapToLong(shard -> mirrors.stream()
                            .filter(mirror -> mirror.shards().contains(shard))
                            .count())
                    .reduce(minCopyCount, Math::min);
            Thread.sleep(250);
        }
        return new Result(
                new LoadReport(List.of(reads.get(), writes.get())),
                admin.fetchShardStatus().shardCount(),
                minCopyCount,
                minShardsPerMirror,
                repair.readIncrease(),
                originRepair.readIncrease(),
                (double) sent.readIncrease() / stream.readIncrease());
    }

    private static List<ClusterNode> listHonestNodes(List<ClusterNode> nodes) {
        return nodes.stream().filter(node -> node.behavior() == Behavior.HONEST).toList();
    }

    private static void declareQuotas(LocalCluster cluster, long quotaBytes) throws IOException, InterruptedException {
        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
                HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE)) {
            for (ClusterNode mirror : listHonestNodes(cluster.getMirrors())) {
                MirrorConfig config =
                        MirrorConfig.readFile(
                                        cluster.getNodeDirectory(mirror.id()).getMirrorConfigFile())
                                .toBuilder()
                                .url(mirror.url())
                                .diskQuotaBytes(quotaBytes)
                                .build();
                new Enroller(config, config.readKey(), transport, Clock.systemUTC())
                        .submitStatement(cluster.getAdminConfig().origins(), null);
            }
        }
    }

    /** The increase of a counter, summed over {@code nodes}, since this object's creation. */
    private record CounterIncrease(LocalCluster cluster, List<ClusterNode> nodes, String name, long initialValue) {
        CounterIncrease(LocalCluster cluster, List<ClusterNode> nodes, String name) {
            this(cluster, nodes, name, sumCounter(cluster, nodes, name));
        }

        long readIncrease() {
            return sumCounter(cluster, nodes, name) - initialValue;
        }

        private static long sumCounter(LocalCluster cluster, List<ClusterNode> nodes, String name) {
            return nodes.stream()
                    .mapToLong(node -> Stream.generate(() ->
                                    cluster.getProbe().fetchMetrics(node).join().get(name))
                            .limit(MAX_SCRAPE_ATTEMPTS)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElseThrow(() -> new IllegalStateException(node.id() + " did not report " + name))
                            .longValue())
                    .sum();
        }
    }
}
