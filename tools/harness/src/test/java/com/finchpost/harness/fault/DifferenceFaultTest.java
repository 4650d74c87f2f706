package com.finchpost.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.PageLookups;
import com.finchpost.harness.data.Dataset;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partial mirror gives right answers whatever its only holder does to differences. */
@Tag("faults")
class DifferenceFaultTest {
    private static final Dataset DATASET = new Dataset(1, 1000);
    private static final List<String> COMPANIES =
            IntStream.range(0, 8).mapToObj(DATASET::getCompany).toList();
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String SECTION_BYTES = "finchpost_forwarded_bytes_total{encoding=\"section\"}";
    private static final String DIFFERENCE_BYTES = "finchpost_forwarded_bytes_total{encoding=\"difference\"}";

    private int roundCount;

    @Test
    void faultyDifferencesAreDetectedAndBypassed(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = createCluster(directory)) {
            // A mirror with a monthly cap does not refresh ahead, so each lookup requests its difference.
            Path configFile = cluster.getNodeDirectory("mirror-0").getMirrorConfigFile();
            MirrorConfig config = MirrorConfig.readFile(configFile);
            JsonFiles.writeFile(
                    configFile,
                    config.toBuilder()
                            .server(config.server().withMonthlyTrafficGb(100.0))
                            .build());
            cluster.startAll();

            runRoundsUntil(cluster, Behavior.HONEST, rose -> rose.test(DIFFERENCE_BYTES));
            runRoundsUntil(
                    cluster, Behavior.IGNORE_BASE, rose -> rose.test(SECTION_BYTES) && !rose.test(DIFFERENCE_BYTES));
            runRoundsUntil(cluster, Behavior.DELAY_DIFFERENCES, rose -> rose.test(DIFFERENCE_BYTES));
            runRoundsUntil(
                    cluster, Behavior.WITHHOLD_DIFFERENCES, rose -> rose.test(getCounterName("section", "failed")));
            assertThat(fetchMetrics(cluster)).containsEntry(getCounterName("section", "invalid"), 0.0);
            runRoundsUntil(
                    cluster, Behavior.CORRUPT_DIFFERENCES, rose -> rose.test(getCounterName("section", "invalid")));
            assertThat(fetchMetrics(cluster)).containsEntry(getCounterName("refresh", "verified"), 0.0);
        }
    }

    @ParameterizedTest
    @CsvSource({"IGNORE_BASE, unavailable", "WITHHOLD_DIFFERENCES, failed", "CORRUPT_DIFFERENCES, invalid"})
    void faultyBatchesAreDetectedAndBypassed(Behavior behavior, String outcome, @TempDir Path directory)
            throws Exception {
        try (LocalCluster cluster = createCluster(directory)) {
            cluster.startAll();

            runRoundsUntil(cluster, Behavior.HONEST, rose -> rose.test("finchpost_refreshed_sections_total"));
            runRoundsUntil(
                    cluster,
                    behavior,
                    _ -> fetchMetrics(cluster).getOrDefault(getCounterName("refresh", outcome), 0.0) > 0);
        }
    }

    private static LocalCluster createCluster(Path directory) throws IOException {
        return LocalCluster.create(
                directory,
                new ClusterSpec()
                        .origins(1)
                        .mirrors(2)
                        .mirrorCoverage(0.5)
                        .dataset(DATASET)
                        .originSettings(new OriginSettings(200, 200, 0, null)));
    }

    private static String getCounterName(String purpose, String outcome) {
        return "finchpost_peer_requests_total{purpose=\"" + purpose + "\",outcome=\"" + outcome + "\"}";
    }

    /** {@code condition} receives a predicate that tells whether a counter of the requester rose in the last round. */
    private void runRoundsUntil(LocalCluster cluster, Behavior behavior, Predicate<Predicate<String>> condition)
            throws Exception {
        List<String> holder = List.of(cluster.getMirrors().getLast().id());
        cluster.setBehavior(holder, behavior);
        cluster.awaitReady(holder);
        await(behavior.toString())
                .atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    Map<String, Double> before = fetchMetrics(cluster);
                    editAndCheckScores(cluster);
                    Map<String, Double> after = fetchMetrics(cluster);
                    return condition.test(name -> after.getOrDefault(name, 0.0) > before.getOrDefault(name, 0.0));
                });
    }

    private void editAndCheckScores(LocalCluster cluster) throws Exception {
        String score = "round-" + roundCount++;
        long version = cluster.writeTransactions(List.of(Transaction.of(COMPANIES.stream()
                        .map(company -> Operation.ofPut(company, "score", score))
                        .toArray(Operation[]::new))))
                .getFirst()
                .version();
        ClusterNode requester = cluster.getMirrors().getFirst();
        for (String company : COMPANIES) {
            assertThat(PageLookups.lookUpFirstValues(cluster, requester, company, version))
                    .contains(Bytes.ofUtf8(score));
        }
    }

    private static Map<String, Double> fetchMetrics(LocalCluster cluster) {
        return cluster.getProbe().fetchMetrics(cluster.getMirrors().getFirst()).join();
    }
}
