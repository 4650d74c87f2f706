package com.finchpost.harness.cluster;

import static com.finchpost.harness.cluster.PageLookups.lookUpFirstValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.harness.data.Dataset;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class ManyShardsTest {
    private static final int COMPANY_COUNT = 12;

    @Test
    void mirrorsFollowASplitIntoTheMostShardsAndRestartThere(@TempDir Path directory) throws Exception {
        ClusterSpec spec = new ClusterSpec()
                .origins(1)
                .mirrors(2)
                .mirrorCoverage(0.5)
                .dataset(new Dataset(1, 500))
                .originSettings(new OriginSettings(200, 400, 0, null));
        try (LocalCluster cluster = LocalCluster.create(directory, spec);
                AdminClient admin = new AdminClient(cluster.getAdminConfig())) {
            cluster.startAll();

            assertThat(admin.requestSplit(TreeLayout.MAX_SHARD_COUNT, true).shardCount())
                    .isEqualTo(TreeLayout.MAX_SHARD_COUNT);
            assertEditsAreServed(cluster, "first");

            List<String> restartedIds = List.of(cluster.getMirrors().getLast().id());
            cluster.killNodes(restartedIds);
            cluster.startNodes(restartedIds);
            cluster.awaitReady(restartedIds);
            assertEditsAreServed(cluster, "second");
        }
    }

    private static void assertEditsAreServed(LocalCluster cluster, String review) throws Exception {
        List<String> companies = IntStream.range(0, COMPANY_COUNT)
                .mapToObj(index -> "shop-" + index + ".example")
                .toList();
        long version = cluster.writeTransactions(List.of(Transaction.of(companies.stream()
                        .map(company -> Operation.ofPut(company, "review/1", review))
                        .toArray(Operation[]::new))))
                .getFirst()
                .version();
        for (ClusterNode mirror : cluster.getMirrors()) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.getProbe().fetchVersion(mirror).join().orElse(0L) >= version);
            for (String company : companies) {
                assertThat(lookUpFirstValues(cluster, mirror, company, version)).containsExactly(Bytes.ofUtf8(review));
            }
        }
    }
}
