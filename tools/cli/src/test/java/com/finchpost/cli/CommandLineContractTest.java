package com.finchpost.cli;

import static com.finchpost.cli.CommandResult.runCommand;
import static com.finchpost.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The documented commands, on one cluster of separate processes with TLS, partial mirrors and a liar. */
@Tag("integration")
class CommandLineContractTest {
    @TempDir
    static Path directory;

    private static Path cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = directory.resolve("cluster with spaces");
        Path records = writeFile("""
                \uFEFF{"company": "WWW.Shop.Example", "key": "review/2", "value": "older"}\r
                \r
                {"company": "https://shop.example/", "key": "score", "value": "4.5 ★"}\r
                {"company": "shop.example", "key": "review/1", "value": "newer"}""");
        runSuccessfully(
                "cluster",
                "up",
                "--directory",
                cluster,
                "--mirrors",
                3,
                "--mirror-coverage",
                0.25,
                "--faulty",
                "tamper=1",
                "--import",
                records,
                "--tls",
                "--detach");
    }

    @AfterAll
    static void stopCluster() {
        runSuccessfully("cluster", "down", "--directory", cluster);
        assertThat(listNodes()).allMatch(node -> node.get("pid").isNull());
    }

    @Test
    void lookupPrintsImportedRecordsAndAnAbsenceAtOneVersion() {
        List<JsonNode> lines = runSuccessfully(
                        "lookup",
                        "--config",
                        cluster.resolve("client.json"),
                        "--state",
                        directory.resolve("state"),
                        "--json",
                        "SHOP.example.",
                        "absent.example")
                .lines()
                .map(Json.MAPPER::readTree)
                .toList();

        assertThat(lines.get(0).get("company").stringValue()).isEqualTo("shop.example");
        assertThat(lines.get(0).get("score").stringValue()).isEqualTo("4.5 ★");
        assertThat(lines.get(0).get("reviews").findValuesAsString("value")).containsExactly("newer", "older");
        assertThat(lines.get(1).get("score").isNull()).isTrue();
        assertThat(lines.get(1).get("version").longValue())
                .isEqualTo(lines.get(0).get("version").longValue());
    }

    @Test
    void statusShowsEachProcessAndOneLeader() {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(listNodes())
                        .filteredOn(node -> node.get("leader").booleanValue())
                        .hasSize(1));
        List<JsonNode> nodes = listNodes();

        assertThat(nodes).map(node -> node.get("pid").longValue()).hasSize(6).doesNotHaveDuplicates();
        assertThat(nodes).map(node -> node.get("behavior").stringValue()).containsOnlyOnce("tamper");
        assertThat(nodes).allMatch(node -> node.get("version").longValue() > 0);
    }

    @Test
    void acknowledgedWriteSurvivesKillingEveryNodeAndWipingOne() throws IOException {
        long version = Json.MAPPER
                .readTree(runSuccessfully(
                        "write",
                        "--config",
                        cluster.resolve("admin.json"),
                        writeFile(formatPut("durable.example", "saved"))))
                .get("version")
                .longValue();

        runSuccessfully(
                "cluster",
                "kill",
                "--directory",
                cluster,
                "origin-0",
                "origin-1",
                "origin-2",
                "mirror-0",
                "mirror-1",
                "mirror-2");
        runSuccessfully("cluster", "start", "--directory", cluster, "--wipe", "origin-0", "mirror-0");
        runSuccessfully("cluster", "up", "--directory", cluster, "--detach");

        JsonNode answer = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> lookupCompany("durable.example"),
                        line -> line.get("version").longValue() >= version);
        assertThat(answer.get("score").stringValue()).isEqualTo("saved");
    }

    @Test
    void badInputNamesItsCauseAndChangesNothing() throws IOException {
        Path admin = cluster.resolve("admin.json");
        AdminConfig config = JsonFiles.readFile(admin, AdminConfig.class);
        Path wrongCredential =
                writeFile(Json.encodeLine(new AdminConfig(1, config.origins(), "wrong", config.caCertificate())));
        String validLine = formatPut("unchanged.example", "1");

        assertFails(
                runCommand("write", "--config", admin, writeFile(validLine + "{\"operations\": [")),
                "line 2",
                "invalid JSON");
        assertFails(
                runCommand(
                        "write", "--config", admin, writeFile(validLine + formatPut("a.example", "x".repeat(131_073)))),
                "line 2",
                "131072");
        assertFails(runCommand("write", "--config", wrongCredential, writeFile(validLine)), "refused", "token");

        runSuccessfully("write", "--config", admin, writeFile(formatPut("later.example", "1")));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !lookupCompany("later.example").get("score").isNull());
        assertThat(lookupCompany("unchanged.example").get("score").isNull()).isTrue();
    }

    @Test
    void invalidImportNamesTheLineAndCreatesNoCluster() throws IOException {
        Path failed = directory.resolve("failed");

        assertFails(
                runCommand(
                        "cluster",
                        "up",
                        "--directory",
                        failed,
                        "--detach",
                        "--import",
                        writeFile("\n{\"company\": \"a.example\", \"key\": \"score\"}")),
                "line 2",
                "value");

        assertThat(LocalCluster.existsIn(failed)).isFalse();
    }

    private static void assertFails(CommandResult result, String... expectedFragments) {
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output() + result.errors())
                .contains(expectedFragments)
                .doesNotContain("\tat ");
    }

    private static JsonNode lookupCompany(String company) {
        return Json.MAPPER.readTree(runSuccessfully(
                "lookup",
                "--config",
                cluster.resolve("client.json"),
                "--state",
                directory.resolve("state"),
                "--json",
                company));
    }

    private static List<JsonNode> listNodes() {
        return Json.MAPPER
                .readTree(runSuccessfully("cluster", "status", "--directory", cluster, "--json"))
                .get("nodes")
                .valueStream()
                .toList();
    }

    private static String formatPut(String company, String score) {
        return Json.encodeLine(Transaction.of(Operation.ofPut(company, "score", score))) + "\n";
    }

    private static Path writeFile(String content) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "input", ".jsonl"), content);
    }
}
