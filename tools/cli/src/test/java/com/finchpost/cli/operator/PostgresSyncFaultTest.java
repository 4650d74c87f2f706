package com.finchpost.cli.operator;

import static com.finchpost.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Kills each process between the database and the origin's log while reviews are added, hidden and published again. */
@Tag("faults")
class PostgresSyncFaultTest {
    private final AtomicBoolean isWriting = new AtomicBoolean(true);

    @TempDir
    private Path directory;

    @Test
    void killsLoseAndRepeatNothing() throws Exception {
        Path clusterDirectory = directory.resolve("cluster");
        runSuccessfully("cluster", "up", "--directory", clusterDirectory, "--origins=3", "--mirrors=0", "--detach");
        try (LocalCluster cluster = LocalCluster.open(clusterDirectory);
                PostgresServer server = new PostgresServer();
                SyncFixture sync = new SyncFixture(server, directory, clusterDirectory.resolve("admin.json"))) {
            FutureTask<Boolean> writer = new FutureTask<>(() -> writeReviews(sync));
            Thread.ofVirtual().start(writer);
            try {
                injectFaults(cluster, server, sync);
            } finally {
                isWriting.set(false);
            }
            writer.get();
            sync.waitUntilConfirmed();

            assertThat(sync.exportRecords()).isEqualTo(sync.readExpectedRecords());
            assertThat(sync.runSyncCommand("status").exitCode()).isZero();
            List<String> reviewOperations = sync.listAppliedOperations()
                    .filter(operation -> operation.contains("review/"))
                    .toList();
            assertThat(reviewOperations).anyMatch(operation -> operation.startsWith("delete"));
            assertOperationsAlternate(reviewOperations);
            // Only the first start and the request have reconciled, so no reconciliation has hidden a lost event.
            assertThat(sync.readLog().lines().filter(line -> line.contains("reconciling")))
                    .hasSize(2);
        } finally {
            runSuccessfully("cluster", "down", "--directory", clusterDirectory);
        }
    }

    private static void injectFaults(LocalCluster cluster, PostgresServer server, SyncFixture sync) throws Exception {
        sync.startConnector();
        waitForBatch(sync);
        assertThat(sync.runSyncCommand("reconcile").exitCode()).isZero();
        for (int index = 0; index < 2; index++) {
            waitForBatch(sync);
            sync.killConnector();
            sync.startConnector();
        }
        waitForBatch(sync);
        server.killServer();
        server.startServer();

        waitForBatch(sync);
        cluster.killNodes(List.of(cluster.findLeader().orElseThrow().id()));
        waitForBatch(sync);
    }

    /** Returns while a batch is in flight, after a check that no score has changed apart from its reviews. */
    private static void waitForBatch(SyncFixture sync) throws SQLException {
        sync.waitUntilConfirmed();
        Map<String, JsonNode> records = sync.exportRecords();
        for (int id = 1; id <= 5; id++) {
            String company = "shop" + id + ".example";
            assertThat(records.keySet())
                    .filteredOn(key -> key.startsWith(company + " review/"))
                    .hasSize(records.get(company + " score").get("review_count").intValue());
        }
        sync.waitUntil(
                () -> assertThat(sync.queryTexts("SELECT 1 FROM finchpost_sync.connector WHERE outbox IS NOT NULL"))
                        .hasSize(1));
    }

    /** The writer never edits a review's value, so a repeated event would show as two puts or two deletes in a row. */
    private static void assertOperationsAlternate(List<String> operations) {
        Set<String> storedKeys = new HashSet<>();
        for (String operation : operations) {
            String key = operation.substring(operation.indexOf(' '));
            assertThat(operation.startsWith("put") ? storedKeys.add(key) : storedKeys.remove(key))
                    .as("'%s' changes its record", operation)
                    .isTrue();
        }
    }

    private boolean writeReviews(SyncFixture sync) throws InterruptedException {
        Random random = new Random(37);
        while (isWriting.get()) {
            try (Connection connection = sync.connect();
                    Statement statement = connection.createStatement()) {
                while (isWriting.get()) {
                    statement.execute("""
                            INSERT INTO reviews (company_id, body) VALUES (%1$d, 'text');
                            UPDATE reviews SET status = CASE status WHEN 'hidden' THEN 'published' ELSE 'hidden' END
                                WHERE id = (SELECT id FROM reviews WHERE company_id = %1$d ORDER BY id OFFSET %2$d LIMIT 1);
                            UPDATE companies SET review_count = (
                                SELECT count(*) FROM reviews WHERE company_id = %1$d AND status = 'published') WHERE id = %1$d
                            """.formatted(1 + random.nextInt(5), random.nextInt(30)));
                    Thread.sleep(5);
                }
            } catch (SQLException _) {
                // The server was killed.
                Thread.sleep(100);
            }
        }
        return true;
    }
}
