package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.admin.BackupDownload;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.integrity.StoreVerifier;
import com.finchpost.origin.setup.NetworkCreator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class DamagedStoreTest {
    private static final String DAMAGED = "origin-0";

    @TempDir
    private Path directory;

    @Test
    void wipedNodeRejectsADamagedStoreWhoseNodeThenStopsOfferingIt() throws Exception {
        try (OriginCluster cluster = startCluster(3)) {
            cluster.stopNode("origin-1");
            cluster.stopNode("origin-2");
            DurableFiles.deleteRecursively(
                    cluster.files.getNodeFiles("origin-2").getDataDirectory());
            StoreDamage.flipBit(getStoreDirectory(cluster, DAMAGED));

            cluster.startNode("origin-2");
            awaitProblem(cluster, "origin-2", "no peer has supplied an intact checkpoint");
            awaitProblem(cluster, DAMAGED, "store is damaged");
            cluster.startNode("origin-1");

            await().atMost(TIMEOUT)
                    .until(() -> cluster.nodes.get("origin-2").getStatus().ready());
            await().atMost(TIMEOUT).until(() -> !cluster.findNode(true).equals(DAMAGED));
            assertThat(cluster.sendPost(DAMAGED, "/v1/admin/backups", cluster.adminConfig.token(), new byte[0])
                            .status())
                    .isEqualTo(503);
            cluster.stopNode(DAMAGED);
            cluster.startNode(DAMAGED);
            awaitProblem(cluster, DAMAGED, "store is damaged");
            cluster.stopNodes();
            assertThat(countRecords(getStoreDirectory(cluster, "origin-2"))).isEqualTo(StoreDamage.RECORD_COUNT);
        }
    }

    @Test
    void backupSkipsANodeWithADamagedStore() throws Exception {
        try (OriginCluster cluster = startCluster(3)) {
            StoreDamage.flipBit(getStoreDirectory(cluster, DAMAGED));
            List<String> messages = new ArrayList<>();

            BackupDownload.Listener listener = new BackupDownload.Listener() {
                @Override
                public void handleDownloadProgress(long completedBytes, long totalBytes) {}

                @Override
                public void handleDamage(String message) {
                    messages.add(message);
                }
            };

            // During an election the first node answers 503, and the backup does not read its store.
            await().atMost(TIMEOUT).until(() -> {
                DurableFiles.deleteRecursively(directory.resolve("backup"));
                try (AdminClient client = new AdminClient(cluster.adminConfig)) {
                    client.downloadBackup(directory.resolve("backup"), listener);
                }
                assertThat(countRecords(directory.resolve("backup"))).isEqualTo(StoreDamage.RECORD_COUNT);
                return !messages.isEmpty();
            });

            assertThat(messages)
                    .singleElement()
                    .asString()
                    .contains(cluster.adminConfig.origins().getFirst());
        }
    }

    @Test
    void backupFailsWithoutAnIntactStore() throws Exception {
        try (OriginCluster cluster = startCluster(1)) {
            StoreDamage.flipBit(getStoreDirectory(cluster, DAMAGED));

            assertThatThrownBy(() -> cluster.admin.downloadBackup(directory.resolve("backups/new"), (_, _) -> {}))
                    .hasMessageContaining("is damaged");
            assertThat(directory.resolve("backups")).isEmptyDirectory();
        }
    }

    @Test
    void storeBehindASymbolicLinkIsRefusedAtStart() throws Exception {
        try (OriginCluster cluster = startCluster(1)) {
            cluster.stopNodes();
            Path store = getStoreDirectory(cluster, DAMAGED);
            Files.createSymbolicLink(store, Files.move(store, directory.resolve("volume")));

            assertThatThrownBy(() -> cluster.startNode(DAMAGED)).hasMessageContaining("symbolic link");
        }
    }

    @Test
    void installationThatACrashInterruptedIsCompletedAtStart() throws Exception {
        try (OriginCluster cluster = startCluster(1)) {
            cluster.stopNodes();
            Path store = getStoreDirectory(cluster, DAMAGED);
            Files.move(store, store.resolveSibling("store.next"));

            cluster.startNode(DAMAGED);

            cluster.awaitReady();
            assertThat(store.resolveSibling("store.next")).doesNotExist();
        }
    }

    private OriginCluster startCluster(int nodeCount) throws IOException {
        NetworkSpec spec = OriginCluster.createSpec(nodeCount, OriginCluster.SETTINGS, true);
        Path network = directory.resolve("network");
        NetworkCreator.createNetwork(
                spec,
                network,
                new ByteArrayInputStream(StoreDamage.createRecords().getBytes(UTF_8)),
                _ -> {});
        return new OriginCluster(network).startNodes(spec);
    }

    private static Path getStoreDirectory(OriginCluster cluster, String id) {
        return cluster.files.getNodeFiles(id).getStoreDirectory();
    }

    private static long countRecords(Path storeDirectory) throws IOException {
        return StoreVerifier.verifyDirectory(storeDirectory, (_, _) -> {}).recordCount();
    }

    private static void awaitProblem(OriginCluster cluster, String id, String expected) {
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(cluster.nodes.get(id).getStatus().problem()).contains(expected));
    }
}
