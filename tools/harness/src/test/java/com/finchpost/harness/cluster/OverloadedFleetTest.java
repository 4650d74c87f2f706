package com.finchpost.harness.cluster;

import static org.awaitility.Awaitility.await;

import com.finchpost.client.NetworkProfile;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.mirror.status.MirrorStatus;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.server.MetricSamples;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real clients offer several times the lookups that the uplinks of all nodes together can carry. */
@Tag("faults")
class OverloadedFleetTest {
    private static final Dataset DATASET = new Dataset(1, 2000);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The polled responses use the uplinks too. */
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final double UPLINK_MBPS = 0.5;
    private static final ReadTraffic TRAFFIC = ReadTraffic.ofReference(150, 100);

    @Test
    void originSignsAcknowledgesWritesAndFeedsMirrorsWhileEveryNodeSheds(@TempDir Path directory) throws Exception {
        ClusterSpec spec =
                new ClusterSpec().origins(3).mirrors(4).uplinkMbps(UPLINK_MBPS).dataset(DATASET);
        try (LocalCluster cluster = LocalCluster.create(directory, spec);
                EventLoops eventLoops = EventLoops.create(1)) {
            limitOriginUplinks(cluster);
            cluster.startAll();
            var clients = new VerifyingClientFactory(
                    NetworkProfile.of(cluster.getClientConfig()),
                    eventLoops,
                    _ -> ChannelCustomizer.NONE,
                    (_, _) -> {});
            var load = new FutureTask<>(
                    () -> ReadLoad.run(DATASET, TRAFFIC, LoadSchedule.startNow(0, 600), clients, eventLoops, 0));
            Thread loadThread = Thread.ofPlatform().start(load);
            try {
                awaitShedding(cluster);
                for (int index = 0; index < 3; index++) {
                    var transaction = Transaction.of(Operation.ofPut("shop.example", "review/" + index, "text"));
                    long version = cluster.writeTransactions(List.of(transaction))
                            .getFirst()
                            .version();
                    await("version " + version + " on every mirror")
                            .atMost(TIMEOUT)
                            .pollInterval(POLL_INTERVAL)
                            .until(() -> cluster.getMirrors().stream()
                                    .allMatch(mirror -> fetchServedVersion(cluster, mirror) >= version));
                }
                awaitShedding(cluster);
            } finally {
                loadThread.interrupt();
                loadThread.join();
            }
        }
    }

    private static void limitOriginUplinks(LocalCluster cluster) throws IOException {
        for (ClusterNode origin : cluster.getOrigins()) {
            Path file = cluster.getNodeDirectory(origin.id()).getOriginConfigFile();
            OriginConfig config = OriginConfig.readFile(file);
            JsonFiles.writeFile(
                    file,
                    config.withNode(
                            config.id(),
                            config.directory(),
                            config.server().withUplinkMbps(UPLINK_MBPS),
                            config.cluster()));
        }
    }

    /** Waits until every node has shed a further lookup. */
    private static void awaitShedding(LocalCluster cluster) {
        for (ClusterNode node : cluster.getNodes()) {
            double initialCount = fetchShedCount(cluster, node);
            await(node.id())
                    .atMost(TIMEOUT)
                    .pollInterval(POLL_INTERVAL)
                    .until(() -> fetchShedCount(cluster, node) > initialCount);
        }
    }

    /** Reads the status, because {@code /v1/root} is shed like a lookup. Returns 0 without a response. */
    private static long fetchServedVersion(LocalCluster cluster, ClusterNode mirror) {
        return cluster.getProbe()
                .fetchPath(mirror, MirrorStatus.PATH)
                .join()
                .map(body -> Json.MAPPER.readTree(body).path("version").asLong(0))
                .orElse(0L);
    }

    private static double fetchShedCount(LocalCluster cluster, ClusterNode node) {
        var values = await().atMost(TIMEOUT)
                .until(() -> cluster.getProbe().fetchMetrics(node).join(), samples -> !samples.isEmpty());
        return new MetricSamples(values).sumSeries("finchpost_http_shed_requests_total{class=\"client\"");
    }
}
