package com.finchpost.harness.cluster;

import static com.finchpost.harness.cluster.PageLookups.lookUpFirstValues;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.NetworkProfile;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadResult;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.harness.load.WriteLoad;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.replica.NodeCache;
import com.finchpost.server.MetricSamples;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two mirrors that each hold half of the shards give right answers, whatever happens to their page files. */
@Tag("faults")
class PageFileClusterTest {
    private static final Dataset DATASET = new Dataset(1, 2000);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int LOOKUPS_PER_SECOND = 40;

    /** The reference's edits per lookup of one mirror. */
    private static final int EDITS_PER_SECOND = 45;

    private static final int PAGE_COUNT = 40;
    private static final String FORWARDED = "finchpost_sections_total{source=\"forwarded\"";
    private static final String REFRESHED = "finchpost_refreshed_sections_total";
    private static final String LOOKUPS = "finchpost_lookups_total";

    private final List<LoadResult> writeResults = new ArrayList<>();
    private LocalCluster cluster;
    private ClusterNode mirror;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.create(
                directory,
                new ClusterSpec()
                        .origins(1)
                        .mirrors(2)
                        .mirrorCoverage(0.5)
                        .dataset(DATASET)
                        .mirrorCustomizer(config -> config.diskCacheBytes(32L << 20))
                        .originSettings(new OriginSettings(200, 400, 0, null)));
        cluster.startAll();
        mirror = cluster.getMirrors().getFirst();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void takedownIsNeverServedAndLeavesTheFileWithinADay() throws Exception {
        // A page this short is stored uncompressed.
        String review = "a review that is taken down";
        long version = writeOperation(Operation.ofPut("shop.example", "review/1", review));
        for (ClusterNode node : cluster.getMirrors()) {
            assertThat(lookUpFirstValues(cluster, node, "shop.example", version))
                    .containsExactly(Bytes.ofUtf8(review));
            await().atMost(TIMEOUT).until(() -> isInPageFile(node, review));
        }

        // One mirror applies the takedown while it runs, and the other after a restart.
        cluster.killNodes(List.of(mirror.id()));
        long takedownVersion = writeOperation(Operation.ofDelete("shop.example", "review/1"));
        restartMirror();
        for (ClusterNode node : cluster.getMirrors()) {
            assertThat(lookUpFirstValues(cluster, node, "shop.example", takedownVersion))
                    .isEmpty();
        }

        for (ClusterNode node : cluster.getMirrors()) {
            cluster.setClockOffset(node.id(), Duration.ofHours(24).minus(TIMEOUT));
            await().atMost(TIMEOUT).ignoreException(NoSuchFileException.class).until(() -> !isInPageFile(node, review));
        }
    }

    @Test
    void restartKeepsThePagesAndDamageOnlyCausesForwarding() throws Exception {
        List<Bytes> expected = lookUpPages();
        double forwardedCount = fetchMetrics().sumSeries(FORWARDED);
        assertThat(forwardedCount).isPositive();
        assertThat(lookUpPages()).isEqualTo(expected);
        assertThat(fetchMetrics().sumSeries(FORWARDED)).isEqualTo(forwardedCount);

        restartMirror();
        assertThat(lookUpPages()).isEqualTo(expected);
        assertThat(fetchMetrics().sumSeries(FORWARDED)).isZero();

        Random random = new Random(1);
        damagePageFile(random);
        assertThat(lookUpPages()).isEqualTo(expected);
        assertThat(fetchMetrics().sumSeries(FORWARDED)).isPositive();

        cluster.killNodes(List.of(mirror.id()));
        damagePageFile(random);
        restartMirror();
        assertThat(lookUpPages()).isEqualTo(expected);
        assertThat(fetchMetrics().sumSeries(FORWARDED)).isPositive();
    }

    @Test
    void busyCompanyEditBurstAndMonthlyCapFailNoLookup() throws Exception {
        // The first company is also the most edited one.
        assertThat(runLoad(EDITS_PER_SECOND, 0.4).applyAsDouble(REFRESHED)).isPositive();

        assertThat(runLoad(10 * EDITS_PER_SECOND, 0).applyAsDouble(REFRESHED)).isPositive();
        MetricSamples totals = fetchMetrics();
        assertThat(totals.sumSeries(REFRESHED)).isLessThanOrEqualTo(2 * totals.sumSeries(LOOKUPS));

        Path configFile = cluster.getNodeDirectory(mirror.id()).getMirrorConfigFile();
        MirrorConfig config = MirrorConfig.readFile(configFile);
        JsonFiles.writeFile(
                configFile,
                config.toBuilder()
                        .server(config.server().withMonthlyTrafficGb(0.001))
                        .build());
        restartMirror();
        await().atMost(TIMEOUT).pollInSameThread().until(() -> {
            assertThat(runLoad(EDITS_PER_SECOND, 0.4).applyAsDouble(REFRESHED)).isZero();
            return cluster.getProbe().fetchVersion(mirror).join().isEmpty();
        });
        assertThat(fetchMetrics().sumSeries(LOOKUPS)).isPositive();
        assertThat(runLoad(EDITS_PER_SECOND, 0).applyAsDouble(LOOKUPS)).isZero();
    }

    /** Fails if a lookup fails or differs from the written data. Returns the increases of the mirror's counters. */
    private ToDoubleFunction<String> runLoad(int editsPerSecond, double hotShare) throws Exception {
        MetricSamples before = fetchMetrics();
        LoadSchedule schedule = LoadSchedule.startNow(0, 4);
        long firstEditIndex =
                writeResults.stream().mapToLong(result -> result.edits().size()).sum();
        var writes = new FutureTask<>(
                () -> WriteLoad.run(DATASET, cluster.getAdminConfig(), schedule, editsPerSecond, firstEditIndex));
        Thread.startVirtualThread(writes);
        try (EventLoops eventLoops = EventLoops.create(1)) {
            LoadResult reads = ReadLoad.run(
                    DATASET,
                    new ReadTraffic(LOOKUPS_PER_SECOND, 50, 0.1, 0.2, hotShare),
                    schedule,
                    new VerifyingClientFactory(
                            NetworkProfile.of(cluster.getClientConfig()),
                            eventLoops,
                            _ -> ChannelCustomizer.NONE,
                            (_, _) -> {}),
                    eventLoops,
                    firstEditIndex + WriteLoad.countEdits(schedule, editsPerSecond));
            writeResults.add(writes.get());
            var report = new LoadReport(
                    Stream.concat(Stream.of(reads), writeResults.stream()).toList());
            assertThat(report.countWrongAnswers())
                    .as("%s", report.listMismatches())
                    .isZero();
            assertThat(report.getTotal().getCount(LoadCounter.FAILED_LOOKUPS))
                    .as("%s", report.listFailureCauses())
                    .isZero();
        }
        MetricSamples after = fetchMetrics();
        return prefix -> after.sumSeries(prefix) - before.sumSeries(prefix);
    }

    private List<Bytes> lookUpPages() throws Exception {
        List<Bytes> values = new ArrayList<>();
        for (int rank = 0; rank < PAGE_COUNT; rank++) {
            values.addAll(lookUpFirstValues(cluster, mirror, DATASET.getCompany(rank), 0));
        }
        return values;
    }

    private long writeOperation(Operation operation) throws Exception {
        return cluster.writeTransactions(List.of(Transaction.of(operation)))
                .getFirst()
                .version();
    }

    private void restartMirror() throws IOException {
        cluster.killNodes(List.of(mirror.id()));
        cluster.startNodes(List.of(mirror.id()));
        cluster.awaitReady(List.of(mirror.id()));
    }

    /** Overwrites about one byte in 10,000 of each segment, and truncates it. */
    private void damagePageFile(Random random) throws IOException {
        for (Path segment : listSegments(mirror)) {
            try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
                for (long offset = 1000; offset < file.length(); offset += random.nextInt(20_000)) {
                    file.seek(offset);
                    file.write(random.nextInt());
                }
                file.setLength(file.length() / 3);
            }
        }
    }

    private boolean isInPageFile(ClusterNode node, String text) throws IOException {
        for (Path segment : listSegments(node)) {
            if (Files.readString(segment, ISO_8859_1).contains(text)) {
                return true;
            }
        }
        return false;
    }

    private List<Path> listSegments(ClusterNode node) throws IOException {
        return MoreFiles.listFiles(
                cluster.getNodeDirectory(node.id()).getDataDirectory().resolve(NodeCache.DIRECTORY_NAME));
    }

    private MetricSamples fetchMetrics() {
        var samples = new MetricSamples(cluster.getProbe().fetchMetrics(mirror).join());
        assertThat(samples.values()).isNotEmpty();
        return samples;
    }
}
