package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static com.finchpost.cli.operator.SyncFixture.formatKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.origin.OriginCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code finchpost sync}, between a real PostgreSQL and one origin node. */
@Tag("integration")
class PostgresSyncTest {
    private static PostgresServer server;

    @TempDir
    private Path directory;

    private OriginFixture origin;
    private SyncFixture sync;

    @BeforeAll
    static void startServer() throws Exception {
        server = new PostgresServer();
    }

    @AfterAll
    static void stopServer() throws Exception {
        server.close();
    }

    @BeforeEach
    void startOrigin() throws Exception {
        origin = new OriginFixture(directory).startNetwork(OriginFixture.formatRecord("old.example", "score", "3"));
        Path credentialFile = directory.resolve("moderator.json");
        origin.runSuccessfully("admin", "add-credential", "sync", "--role=moderator", "--output=" + credentialFile);
        sync = new SyncFixture(server, directory, credentialFile);
    }

    @AfterEach
    void stopOrigin() throws Exception {
        sync.close();
        origin.close();
    }

    @Test
    void exportEqualsTheTablesAfterEachKindOfChange() throws Exception {
        sync.execute("""
                INSERT INTO reviews (company_id, author, body) VALUES
                    (1, 'Zoë "Z"', E'line\\n😀'), (1, NULL, repeat('toasted ', 5000)), (2, 'A', 'third')""");
        startConnector();
        for (String statements : new String[] {
            "INSERT INTO reviews (company_id, body) VALUES (1, 'new'); UPDATE companies SET rating = 4.1 WHERE id = 1",
            "UPDATE reviews SET stars = 1 WHERE id = 2",
            "UPDATE reviews SET id = 20 WHERE id = 2",
            "UPDATE reviews SET company_id = 3 WHERE id = 20",
            "UPDATE companies SET domain = 'renamed.example' WHERE id = 1",
            "UPDATE companies SET domain = CASE id WHEN 2 THEN 'shop3.example' ELSE 'shop2.example' END WHERE id IN (2, 3)",
            "UPDATE companies SET rating = NULL WHERE id = 4",
            "DELETE FROM companies WHERE id = 1",
            // With an index as replica identity, an update has no old tuple, and omits the TOASTed text.
            "CREATE UNIQUE INDEX key ON reviews (company_id, id); ALTER TABLE reviews REPLICA IDENTITY USING INDEX key",
            "ALTER TABLE reviews DROP votes; UPDATE reviews SET stars = 2 WHERE id = 20",
            "UPDATE reviews SET company_id = 5, id = 21 WHERE id = 20",
            "INSERT INTO reviews (id, company_id, body) SELECT n, 5, 'bulk' FROM generate_series(100, 10200) n"
        }) {
            sync.execute(statements);
            sync.waitUntilEqual();
        }

        assertThat(origin.lookupCompany("shop5.example").at("/reviews/0/key").stringValue())
                .isEqualTo(formatKey(10200));
        assertThat(sync.readMetric("finchpost_sync_reconciliations_total")).isOne();
        assertThat(sync.runSyncCommand("status").exitCode()).isZero();
    }

    @Test
    void unpublishedReviewReturnsButATakedownHolds() throws Exception {
        sync.execute("INSERT INTO reviews (company_id) VALUES (1), (1), (1), (2);"
                + " INSERT INTO reviews (company_id, status) VALUES (1, 'pending')");
        startConnector();
        sync.execute("UPDATE reviews SET status = 'hidden' WHERE id IN (1, 2); UPDATE reviews SET votes = 1");
        sync.waitUntilEqual();
        assertThat(sync.listAppliedOperations()).doesNotContain("delete shop1.example " + formatKey(5));

        // The takedown of the unpublished review finds nothing to delete, and counts all the same.
        assertFails(origin.runCommand("review", "takedown", "--ascending-ids", "shop1.example", 2), formatKey(2));
        origin.runSuccessfully("review", "takedown", "--ascending-ids", "shop1.example", 3);
        origin.runSuccessfully("review", "takedown-company", "shop2.example");
        sync.execute("UPDATE reviews SET status = 'hidden'");
        sync.waitUntilConfirmed();
        sync.execute("UPDATE reviews SET status = 'published'; UPDATE companies SET rating = 3.0");
        sync.waitUntilConfirmed();

        Map<String, JsonNode> expected = sync.readExpectedRecords();
        expected.keySet().removeIf(key -> key.startsWith("shop2.example"));
        expected.remove("shop1.example " + formatKey(2));
        expected.remove("shop1.example " + formatKey(3));
        assertThat(sync.exportRecords()).isEqualTo(expected);
        reconcileRecords();
        assertThat(sync.exportRecords()).isEqualTo(expected);
        assertThat(sync.runSyncCommand("status").output()).contains("taken_down", formatKey(3), "4 unsent rows");
    }

    @Test
    void invalidRowIsReportedAndKeepsItsRecord() throws Exception {
        sync.execute("INSERT INTO reviews (company_id, body) VALUES (1, 'valid'), (2, 'valid')");
        startConnector();
        sync.execute("UPDATE reviews SET body = 'edited' WHERE id = 2");
        Map<String, JsonNode> expected = sync.readExpectedRecords();
        sync.execute("""
                UPDATE reviews SET stars = 9 WHERE id = 1;
                INSERT INTO companies VALUES (6, 'not a host', 'Bad', 4.0, 0), (7, 'www.shop4.example', 'Twin', 1.0, 0);
                UPDATE companies SET rating = rating WHERE id = 4;
                INSERT INTO reviews (id, company_id, body) VALUES (3, 3, repeat('x', 200000)), (4, 6, 'x'), (-1, 3, 'x')""");
        sync.execute("DELETE FROM reviews WHERE id = -1");
        sync.waitUntilConfirmed();

        for (int pass = 0; pass < 2; pass++) {
            assertThat(sync.exportRecords()).isEqualTo(expected);
            CommandResult status = sync.runSyncCommand("status");
            assertThat(status.exitCode()).isOne();
            assertThat(status.output())
                    .contains("rating is 9", "not a host", "131072", "several rows", "5 unsent rows")
                    .doesNotContain("--allow");
            if (pass == 0) {
                reconcileRecords();
            }
        }
        assertThat(sync.readMetric("finchpost_sync_unsent_rows{status=\"invalid\"}"))
                .isEqualTo(5);

        sync.execute("""
                UPDATE reviews SET stars = 4, body = 'corrected'; DELETE FROM companies WHERE id = 7;
                UPDATE companies SET domain = 'shop6.example' WHERE id = 6; UPDATE companies SET rating = rating""");
        sync.waitUntilConfirmed();
        assertThat(sync.exportRecords()).isEqualTo(sync.readExpectedRecords());
        assertThat(sync.runSyncCommand("status").exitCode()).isZero();
    }

    @Test
    void massRemovalAndTruncateWaitForAConfirmation() throws Exception {
        sync.execute("INSERT INTO reviews (company_id) SELECT 1 FROM generate_series(1, 400)");
        startConnector();
        sync.execute("DELETE FROM reviews WHERE id <= 100");
        sync.waitUntilEqual();

        sync.execute("UPDATE companies SET rating = 2.0 WHERE id = 2");
        Map<String, JsonNode> expected = sync.readExpectedRecords();
        sync.execute(
                "UPDATE reviews SET status = 'hidden' WHERE id <= 202; UPDATE companies SET rating = 1.0 WHERE id = 1");
        sync.waitUntilConfirmed();
        assertThat(sync.exportRecords()).isEqualTo(expected);
        assertFails(sync.runSyncCommand("confirm"), "removes 102 records", "--yes");

        sync.execute("UPDATE reviews SET status = 'published' WHERE id = 101");
        assertThat(sync.runSyncCommand("confirm", "--yes").exitCode()).isZero();
        sync.waitUntilEqual();

        expected = sync.readExpectedRecords();
        sync.execute("TRUNCATE reviews");
        sync.waitUntilConfirmed();
        assertThat(sync.exportRecords()).isEqualTo(expected);
        assertThat(sync.runSyncCommand("status").output()).contains("199 are held");
        assertThat(sync.runSyncCommand("confirm", "--yes").exitCode()).isZero();
        sync.waitUntilEqual();
    }

    @Test
    void gapInTheStreamIsReconciled() throws Exception {
        sync.editConfig(config -> config.put("max_pending_rows", 50));
        startConnector();
        sync.execute("INSERT INTO reviews (company_id) SELECT 1 FROM generate_series(1, 51)");
        sync.waitUntilEqual();
        assertThat(sync.readLog()).contains("max_pending_rows");

        sync.execute("ALTER PUBLICATION finchpost_sync DROP TABLE reviews");
        sync.execute("UPDATE reviews SET stars = 1 WHERE id = 1");
        sync.execute("ALTER PUBLICATION finchpost_sync ADD TABLE reviews");
        sync.waitUntilEqual();

        sync.waitUntilConfirmed();
        sync.killConnector();
        sync.execute("DELETE FROM reviews WHERE id = 2");
        try {
            sync.execute("ALTER SYSTEM SET max_slot_wal_keep_size = 0");
            sync.execute("SELECT pg_reload_conf()");
            while (!sync.queryTexts("SELECT wal_status FROM pg_replication_slots")
                    .contains("lost")) {
                sync.execute("UPDATE companies SET review_count = 1; SELECT pg_switch_wal(); CHECKPOINT");
            }
        } finally {
            sync.execute("ALTER SYSTEM RESET max_slot_wal_keep_size");
            sync.execute("SELECT pg_reload_conf()");
        }
        sync.startConnector();
        sync.waitUntilEqual();
    }

    @Test
    void restoreOfTheOriginIsReconciled() throws Exception {
        sync.execute("INSERT INTO reviews (company_id) VALUES (1), (1)");
        startConnector();
        origin.runSuccessfully("backup", "--output=" + directory.resolve("backup"));
        sync.execute("DELETE FROM reviews WHERE id = 1; INSERT INTO reviews (company_id) VALUES (2)");
        sync.waitUntilConfirmed();
        origin.close();

        assertThat(CommandResult.runInDirectory(directory, DamagedBackupTest.RESTORE)
                        .exitCode())
                .isZero();
        try (OriginCluster restored = new OriginCluster(directory.resolve("restored"))) {
            restored.startNode("a");
            // A restore from a backup revokes the earlier credentials.
            Files.write(directory.resolve("moderator.json"), Files.readAllBytes(restored.files.getAdminConfigFile()));

            sync.waitUntilEqual();
        }
    }

    /** A commit that waits for a synchronous standby is in the stream before any snapshot contains it. */
    @Test
    void commitThatIsNotVisibleYetIsSentLater() throws Exception {
        sync.execute("INSERT INTO reviews (company_id, body) VALUES (1, 'old')");
        startConnector();
        sync.killConnector();
        try (Connection connection = sync.connect();
                Statement statement = connection.createStatement()) {
            sync.execute("ALTER DATABASE shop SET synchronous_commit = local");
            sync.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
            sync.execute("SELECT pg_reload_conf()");
            sync.startConnector();
            FutureTask<Boolean> update = new FutureTask<>(() -> {
                // The setting reaches the server's processes asynchronously, so early commits may not wait.
                for (int index = 0; !Thread.interrupted() && statement.getWarnings() == null; index++) {
                    statement.execute("UPDATE reviews SET body = 'new " + index + "' WHERE id = 1");
                }
                return true;
            });
            Thread.ofVirtual().start(update);
            String waitingQuery =
                    "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'postgres'";
            sync.waitUntil(() -> assertThat(sync.queryTexts(waitingQuery)).hasSize(1));
            sync.execute("UPDATE companies SET name = 'Later' WHERE id = 2");
            sync.waitUntilEqual();

            sync.execute("SELECT pg_cancel_backend(pid) FROM (" + waitingQuery + ") waiting");
            update.get();
            sync.waitUntilEqual();
        } finally {
            sync.execute("ALTER SYSTEM RESET synchronous_standby_names");
            sync.execute("SELECT pg_reload_conf()");
        }
    }

    @Test
    void reviewsWithAHostAndAUuidAreOrderedByCreationTime() throws Exception {
        sync.execute("""
                CREATE TABLE "Opinions" (id uuid DEFAULT gen_random_uuid(), host text, "when" timestamptz, body text);
                ALTER TABLE "Opinions" REPLICA IDENTITY FULL;
                GRANT SELECT ON "Opinions" TO finchpost;
                ALTER PUBLICATION finchpost_sync ADD TABLE "Opinions";
                INSERT INTO "Opinions" (host, "when", body) VALUES
                    ('https://WWW.Shop1.example/', '2026-02-01 10:00:00.5+09', 'middle'), ('shop1.example', now(), 'x')""");
        sync.editConfig(config -> {
            config.withObject("companies").remove("id");
            config.putObject("reviews")
                    .put("table", "\"Opinions\"")
                    .put("id", "id")
                    .put("company", "host")
                    .putObject("columns")
                    .put("text", "body");
        });
        assertFails(sync.runSyncCommand("postgres"), "reviews.created_at");

        sync.editConfig(config -> config.withObject("reviews").put("created_at", "when"));
        sync.startConnector();
        sync.waitUntilConfirmed();
        sync.execute("""
                UPDATE "Opinions" SET "when" = '2025-01-01', body = 'oldest' WHERE body = 'x';
                UPDATE "Opinions" SET body = 'edited' WHERE body = 'middle';
                INSERT INTO "Opinions" (host, "when", body) VALUES ('shop1.example', '2026-03-01', 'newest')""");
        sync.waitUntilConfirmed();

        assertThat(sync.exportRecords().values().stream().filter(value -> value.has("text")))
                .map(value -> value.get("text").stringValue())
                .containsExactly("newest", "edited", "oldest");
    }

    @Test
    void wrongSetupNamesItsCause() throws Exception {
        assertFails(sync.runSyncCommand("status"), "has not run yet");
        sync.execute("DROP SCHEMA finchpost_sync");
        assertFails(sync.runSyncCommand("postgres"), "CREATE SCHEMA finchpost_sync");
        sync.execute("ALTER TABLE reviews ENABLE ROW LEVEL SECURITY");
        assertFails(sync.runSyncCommand("postgres"), "row-level security");
        sync.execute("DROP PUBLICATION finchpost_sync");
        assertFails(sync.runSyncCommand("postgres"), "CREATE PUBLICATION finchpost_sync FOR TABLE public.companies");
        sync.execute("ALTER TABLE reviews REPLICA IDENTITY DEFAULT");
        assertFails(
                sync.runSyncCommand("postgres"), "replica identity of public.reviews lacks the column 'company_id'");
        sync.execute("ALTER TABLE companies RENAME domain TO site");
        assertFails(sync.runSyncCommand("postgres"), "has no column 'domain'", "site");
        sync.editConfig(config ->
                config.put("database", config.get("database").stringValue().replace("secret", "wr0ng%")));
        CommandResult refused = sync.runSyncCommand("postgres");
        assertFails(refused, "password authentication failed");
        assertThat(refused.errors()).doesNotContain("wr0ng");
        sync.editConfig(config -> config.withObject("/reviews/columns").put("stars", "stars"));
        assertFails(sync.runSyncCommand("postgres"), "unknown member 'stars'");
    }

    private void startConnector() throws Exception {
        sync.startConnector();
        sync.waitUntilEqual();
        sync.waitUntilConfirmed();
    }

    private void reconcileRecords() throws Exception {
        assertThat(sync.runSyncCommand("reconcile").exitCode()).isZero();
        sync.waitUntilConfirmed();
    }
}
