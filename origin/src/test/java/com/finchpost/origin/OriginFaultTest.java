package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.COMPANY;
import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class OriginFaultTest {
    @TempDir
    private Path directory;

    @Test
    void acknowledgedWriteAndItsOutcomeSurviveLosingTheLeaderAndItsDisk() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            String leader = cluster.findNode(true);
            Transaction put =
                    Transaction.of(Operation.ofPut(COMPANY, "score", "saved")).withId("put");
            List<WriteResult> acknowledged = cluster.writeTransactions(leader, put);
            cluster.stopNode(leader);
            DurableFiles.deleteRecursively(cluster.files.getNodeFiles(leader).getDataDirectory());
            long version = cluster.writeOperation(cluster.findNode(true), Operation.ofDelete(COMPANY, "review/1"));

            cluster.startNode(leader);

            assertThat(cluster.readCompany(leader, 0)).as("the first answer").isEqualTo(Map.of("score", "saved"));
            assertThat(cluster.nodes.get(leader).getStatus().version()).isGreaterThanOrEqualTo(version);
            assertThat(cluster.writeTransactions(leader, put)).isEqualTo(acknowledged);
        }
    }

    @Test
    void minorityServesAcknowledgedWritesAndTimeProofsButSealsNothing() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(
                directory, OriginCluster.createSpec(3, new OriginSettings(50, 2_000, 0, null), true))) {
            String survivor = cluster.findNode(true);
            long version = cluster.writeOperation(survivor, Operation.ofDelete(COMPANY, "review/1"));
            List<String> others = cluster.nodes.keySet().stream()
                    .filter(id -> !id.equals(survivor))
                    .toList();
            for (String id : others) {
                cluster.stopNode(id);
            }
            await().atMost(TIMEOUT)
                    .until(() -> cluster.nodes.get(survivor).getStatus().clockOffsetMillis() == null);
            Hash nonce = Hash.digest(new byte[0]);
            long beforeMillis = System.currentTimeMillis();
            TimeProof proof =
                    TimeProof.decode(requestTime(cluster, survivor, nonce).body());
            assertThat(cluster.readConfig(survivor).decodeTrustRoot().verifyTime(proof, nonce))
                    .as("held over")
                    .isBetween(beforeMillis - 2_000, System.currentTimeMillis() + 2_000);

            Transaction refused = Transaction.of(Operation.ofPut(COMPANY, "review/2", "refused"))
                    .withId("refused");
            HttpResponse refusal = cluster.sendWrite(survivor, cluster.adminConfig.token(), refused);
            assertThat(refusal.status()).isEqualTo(503);
            assertThat(refusal.getHeader(WriteResponse.NOT_PROPOSED_HEADER)).isEqualTo("true");
            assertThat(cluster.sendGet(survivor, "/readyz").status()).isEqualTo(503);
            assertThat(cluster.readCompany(survivor, version)).containsOnlyKeys("score");

            cluster.stopNode(survivor);
            cluster.startNode(survivor);
            assertThat(cluster.readCompany(survivor, version)).containsOnlyKeys("score");
            assertThat(cluster.sendGet(survivor, "/readyz").status()).isEqualTo(503);
            assertThat(requestTime(cluster, survivor, nonce).status()).isEqualTo(429);

            // Without its restart marker, the node cannot prove its disk current.
            cluster.stopNode(survivor);
            DurableFiles.deleteRecursively(
                    Path.of(cluster.readConfig(survivor).cluster().runtimeDirectory()));
            cluster.startNode(survivor);
            await().during(Duration.ofSeconds(5))
                    .atMost(TIMEOUT)
                    .until(() -> cluster.sendGet(survivor, "/v1/root").status() == 429);

            for (String id : others) {
                cluster.startNode(id);
            }
            long later = cluster.writeOperation(survivor, Operation.ofPut(COMPANY, "score", "later"));
            assertThat(cluster.readCompany(survivor, later)).isEqualTo(Map.of("score", "later"));
        }
    }

    @Test
    void leaderWithAClockTenMinutesFastMovesNeitherRootsNorTimeProofs() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            String skewed = cluster.findNode(false);
            cluster.stopNode(skewed);
            cluster.startNode(skewed, Duration.ofMinutes(10));
            cluster.awaitReady();
            // Only the skewed node can win once the third node's log is behind and the second node is down.
            List<String> others = cluster.nodes.keySet().stream()
                    .filter(id -> !id.equals(skewed))
                    .toList();
            cluster.stopNode(others.get(0));
            cluster.writeOperation(skewed, Operation.ofPut(COMPANY, "score", "1"));
            cluster.stopNode(others.get(1));
            cluster.startNode(others.get(0));
            cluster.awaitReady();
            assertThat(cluster.findNode(true)).isEqualTo(skewed);

            long version = cluster.writeOperation(skewed, Operation.ofPut(COMPANY, "score", "2"));
            for (String id : cluster.nodes.keySet()) {
                assertThat(cluster.readCompany(id, version))
                        .as("fresh by the true clock")
                        .containsEntry("score", "2");
                Hash nonce = Hash.digest(id.getBytes(UTF_8));
                long beforeMillis = System.currentTimeMillis();
                TimeProof proof =
                        TimeProof.decode(requestTime(cluster, id, nonce).body());
                assertThat(cluster.readConfig(id).decodeTrustRoot().verifyTime(proof, nonce))
                        .isBetween(beforeMillis - 2_000, System.currentTimeMillis() + 2_000);
                Instant date = DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                        cluster.sendGet(id, "/v1/root").getHeader("date"), Instant::from);
                assertThat(date.toEpochMilli()).isBetween(beforeMillis - 3_000, System.currentTimeMillis() + 2_000);
            }
        }
    }

    @Test
    void nodeThatCatchesUpWhileNothingIsSealedServesItsLastVersion() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            long version = cluster.writeOperation("origin-0", Operation.ofPut(COMPANY, "score", "saved"));
            cluster.stopNodes();
            // Two clocks that disagree give no cluster time.
            cluster.startNode("origin-1", Duration.ofMinutes(10));
            cluster.startNode("origin-0");

            assertThat(cluster.readCompany("origin-0", version)).containsEntry("score", "saved");
        }
    }

    private static HttpResponse requestTime(OriginCluster cluster, String id, Hash nonce) {
        return cluster.sendGet(id, "/v1/time?nonce=" + BinaryParameters.encode(nonce.toByteArray()));
    }
}
