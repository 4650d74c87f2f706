package com.finchpost.cli;

import static com.finchpost.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.JsonFiles;
import com.finchpost.origin.OriginNode;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Opens the files that src/test/releases/create-archive-fixture made with log format 5. */
@Tag("integration")
class ReleasedArchiveTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    private Path directory;

    @BeforeEach
    void extractFixture() throws IOException {
        ReleaseFixtures.extractFixture("0.6.0-archive", directory, directory);
    }

    /** The replay fails at any seal whose predecessor has another root. */
    @Test
    void archiveReplaysToTheSameVersion() throws IOException {
        assertThat(runSuccessfully("archive", "verify", "--config", directory.resolve("archiver.json")))
                .contains(readFile("verified.txt").lines().toList().getLast());
    }

    @Test
    void receiptVerifies() {
        assertThat(runSuccessfully(
                        "verify",
                        "--config",
                        directory.resolve("network/client.json"),
                        directory.resolve("receipt.json")))
                .contains("shop-1.example");
    }

    @ParameterizedTest
    @CsvSource({"2, false, 0", "2, true, 1", "3, false, 1"})
    void receiptWithoutWitnessesFailsIfItsKeyMayHaveBeenStolen(long keyEpoch, boolean isRecovery, int expectedExitCode)
            throws Exception {
        Path configFile = directory.resolve("network/client.json");
        TrustPolicy first = JsonFiles.readFile(configFile, ClientConfig.class)
                .decodeTrustRoot()
                .policy();
        TrustRoot later = TrustRoot.sign(
                new TrustPolicy(
                        first.networkId(),
                        keyEpoch,
                        isRecovery,
                        first.threshold(),
                        SigningKey.generate(first.networkId()).getVerifierKey(),
                        first.offlineKeys()),
                List.of(
                        SigningKey.parsePrivate(readFile("network/offline/offline-1.key")),
                        SigningKey.parsePrivate(readFile("network/offline/offline-2.key"))));
        ObjectNode config = Json.MAPPER.readValue(Files.readString(configFile), ObjectNode.class);
        config.put("trust_root", later.getEncoded().toUtf8());
        config.put("verifier_key", later.policy().onlineKey().toString());
        Files.writeString(configFile, config.toString());

        CommandResult result =
                CommandResult.runCommand("verify", "--config", configFile, directory.resolve("receipt.json"));

        assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
        assertThat(result.errors().contains("stolen")).isEqualTo(expectedExitCode != 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originKeepsRecordsAuditTrailCredentialsAndTakedowns(boolean isRestored) throws IOException {
        if (isRestored) {
            runSuccessfully(
                    "restore",
                    "--accept-data-loss",
                    "--archive=" + directory.resolve("archive"),
                    "--archive-key=" + directory.resolve("network/offline/archive.key"),
                    "--spec=" + directory.resolve("network.json"),
                    "--directory=" + directory.resolve("restored"),
                    "--offline-key=" + directory.resolve("network/offline/offline-1.key"),
                    "--offline-key=" + directory.resolve("network/offline/offline-2.key"));
        }
        Path configFile = directory.resolve(isRestored ? "restored" : "network", "origin-1", "origin.json");
        String credential = "--config=" + directory.resolve("moderator.json");

        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
                OriginNode origin = OriginNode.start(OriginConfig.readFile(configFile), runtime)) {
            await().atMost(TIMEOUT).until(() -> origin.getStatus().ready());

            assertThat(runSuccessfully("export", credential)).isEqualTo(readFile("export.jsonl"));
            assertThat(runSuccessfully("audit", "--json", credential))
                    .contains(readFile("audit.jsonl")
                            .lines()
                            .filter(line -> line.contains("delete"))
                            .toList());
            assertThat(CommandResult.runCommand(
                                    "review", "add", credential, "shop-0.example", "--id=101", "--value=New.")
                            .errors())
                    .contains("taken down");
            assertThat(CommandResult.runCommand(
                                    "review", "add", credential, "shop-3.example", "--id=100", "--value=New.")
                            .errors())
                    .contains("taken down");
        }
    }

    private String readFile(String name) throws IOException {
        return Files.readString(directory.resolve(name));
    }
}
