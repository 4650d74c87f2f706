package com.finchpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.protocol.codec.Json;
import com.finchpost.transport.LoopbackPorts;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The database and the configuration of docs/database.md, and a connector process. */
final class SyncFixture implements AutoCloseable {
    private static final String TABLES = """
            CREATE TABLE companies (
                id int PRIMARY KEY, domain text NOT NULL, name text, rating numeric(2, 1), review_count int);
            CREATE TABLE reviews (
                id bigserial PRIMARY KEY, company_id int NOT NULL REFERENCES companies ON DELETE CASCADE,
                status text NOT NULL DEFAULT 'published', author text, stars int DEFAULT 5, body text, votes int,
                created_at timestamptz NOT NULL DEFAULT '2026-11-30 23:00:00+00');
            ALTER TABLE reviews ALTER body SET STORAGE EXTERNAL;
            INSERT INTO companies SELECT n, 'shop' || n || '.example', 'Shop ' || n, 4.5, 0 FROM generate_series(1, 5) n""";

    private final PostgresServer server;
    private final Path directory;
    private final int metricsPort = LoopbackPorts.findFreePort();
    private final Path credentialFile;
    private @Nullable Process connector;

    SyncFixture(PostgresServer server, Path directory, Path credentialFile) throws IOException, SQLException {
        this.server = server;
        this.directory = directory;
        this.credentialFile = credentialFile;
        executeIn("postgres", "CREATE DATABASE shop");
        execute(TABLES + ";" + readExample("sql"));
        Files.writeString(
                getConfigFile(), readExample("json").replace("localhost:5432", "127.0.0.1:" + server.getPort()));
        editConfig(config ->
                config.put("credential", credentialFile.toString()).put("metrics_listen", "127.0.0.1:" + metricsPort));
    }

    void editConfig(Consumer<ObjectNode> editor) throws IOException {
        ObjectNode config = (ObjectNode) Json.MAPPER.readTree(getConfigFile());
        editor.accept(config);
        Files.writeString(getConfigFile(), config.toString());
    }

    void startConnector() throws IOException {
        connector = OriginFixture.createProcess("sync", "postgres", "--config=" + getConfigFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .start();
    }

    void killConnector() throws InterruptedException {
        if (connector != null) {
            connector.destroyForcibly().waitFor();
        }
    }

    CommandResult runSyncCommand(String name, Object... options) {
        return CommandResult.runCommand(
                ObjectArrays.concat(new Object[] {"sync", name, "--config=" + getConfigFile()}, options, Object.class));
    }

    Connection connect() throws SQLException {
        return server.connect("shop");
    }

    /** Runs the statements in one transaction. */
    void execute(String sql) throws SQLException {
        executeIn("shop", sql);
    }

    List<String> queryTexts(String sql) throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            List<String> texts = new ArrayList<>();
            while (rows.next()) {
                texts.add(rows.getString(1));
            }
            return texts;
        }
    }

    /** Returns the export's values by {@code "COMPANY KEY"}. */
    Map<String, JsonNode> exportRecords() {
        Map<String, JsonNode> records = new TreeMap<>();
        CommandResult.runSuccessfully("export", "--config=" + credentialFile)
                .lines()
                .map(Json.MAPPER::readTree)
                .forEach(line -> records.put(
                        line.get("company").stringValue() + " "
                                + line.get("key").stringValue(),
                        Json.MAPPER.readTree(line.get("value").stringValue())));
        return records;
    }

    /** Returns what the tables publish, in the form of {@link #exportRecords}. */
    Map<String, JsonNode> readExpectedRecords() throws SQLException {
        Map<String, JsonNode> records = new TreeMap<>();
        for (String line : queryTexts("""
                SELECT jsonb_build_array(domain, NULL, jsonb_strip_nulls(to_jsonb(c) - 'id' - 'domain'))
                FROM companies c WHERE rating IS NOT NULL
                UNION ALL SELECT jsonb_build_array(domain, r.id, jsonb_strip_nulls(jsonb_build_object(
                    'author', author, 'rating', stars, 'text', body, 'date', (created_at AT TIME ZONE 'UTC')::date)))
                FROM reviews r JOIN companies c ON c.id = company_id WHERE status = 'published'""")) {
            JsonNode row = Json.MAPPER.readTree(line);
            String key = row.get(1).isNull() ? "score" : formatKey(row.get(1).longValue());
            records.put(row.get(0).stringValue() + " " + key, row.get(2));
        }
        return records;
    }

    static String formatKey(long reviewId) {
        return "review/" + new BigInteger("9".repeat(20)).subtract(BigInteger.valueOf(reviewId));
    }

    void waitUntilEqual() {
        waitUntil(() -> assertThat(exportRecords()).isEqualTo(readExpectedRecords()));
    }

    /** Returns once the connector has confirmed every earlier commit, and so has handled it. */
    void waitUntilConfirmed() throws SQLException {
        String position = queryTexts("SELECT pg_current_wal_insert_lsn()").getFirst();
        waitUntil(() -> assertThat(queryTexts("SELECT 1 FROM pg_replication_slots, finchpost_sync.connector"
                        + " WHERE fingerprint LIKE '%/%' AND confirmed_flush_lsn > '" + position + "'"))
                .hasSize(1));
    }

    void waitUntil(ThrowingRunnable assertion) {
        try {
            await().atMost(Duration.ofSeconds(90))
                    .ignoreExceptionsMatching(e -> e instanceof SQLException || e instanceof IOException)
                    .failFast("the connector has exited", () -> !connector.isAlive())
                    .untilAsserted(assertion);
        } catch (RuntimeException e) {
            throw new AssertionError("the connector's log is:\n" + readLog(), e);
        }
    }

    double readMetric(String series) throws IOException {
        try (var body = URI.create("http://127.0.0.1:" + metricsPort + "/metrics")
                .toURL()
                .openStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(series + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                    .findFirst()
                    .orElseThrow();
        }
    }

    String readLog() {
        try {
            return Files.readString(getLogFile());
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** Returns one {@code "OP COMPANY KEY"} per operation in the origin's audit trail. */
    Stream<String> listAppliedOperations() {
        return CommandResult.runSuccessfully("audit", "--json", "--config=" + credentialFile)
                .lines()
                .flatMap(line -> Json.MAPPER.readTree(line).get("operations").valueStream())
                .map(operation -> operation.get("op").stringValue() + " "
                        + operation.get("company").stringValue() + " "
                        + operation.path("key").asString(""));
    }

    @Override
    public void close() throws InterruptedException, SQLException {
        killConnector();
        executeIn("postgres", "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'shop'");
        executeIn("postgres", "DROP DATABASE shop WITH (FORCE)");
        executeIn("postgres", "DROP ROLE finchpost");
    }

    private void executeIn(String database, String sql) throws SQLException {
        try (Connection connection = server.connect(database);
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private Path getConfigFile() {
        return directory.resolve("sync.json");
    }

    private Path getLogFile() {
        return directory.resolve("connector.log");
    }

    private static String readExample(String language) throws IOException {
        String page = Files.readString(Path.of("../../docs/database.md"));
        int startIndex = page.indexOf('\n', page.indexOf("```" + language));
        return page.substring(startIndex, page.indexOf("```", startIndex));
    }
}
