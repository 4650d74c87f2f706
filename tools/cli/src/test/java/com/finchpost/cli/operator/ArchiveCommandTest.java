package com.finchpost.cli.operator;

import static com.finchpost.cli.CommandResult.runCommand;
import static com.finchpost.cli.CommandResult.runSuccessfully;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.Segment;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class ArchiveCommandTest {
    @TempDir
    Path directory;

    @Test
    void verificationReplaysTheClustersArchiveAndNamesDamage() throws Exception {
        Path archive = directory.resolve("archive");
        Path network = directory.resolve("network");
        String config = "--config=" + network.resolve("archiver/archiver.json");
        String work = "--work-directory=" + directory;
        try (LocalCluster cluster = LocalCluster.create(
                network, new ClusterSpec().origins(1).mirrors(0).archive(archive))) {
            cluster.startAll();
            runSuccessfully("cluster", "kill", "--directory=" + network, "archiver");
            assertThat(runSuccessfully("cluster", "status", "--directory=" + network, "--json"))
                    .contains("\"archiver\":{\"id\":\"archiver\",\"directory\":\"" + archive + "\",\"pid\":null}")
                    .doesNotContain("\"role\":\"archiver\"");
            long version = requireNonNull(
                    cluster.writeTransactions(List.of(Transaction.of(Operation.ofPut("shop.example", "score", "5"))))
                            .getFirst()
                            .version());
            runSuccessfully("cluster", "start", "--directory=" + network, "archiver");

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> parseRecoveredVersion(runSuccessfully("archive", "verify", config, work)) >= version);

            String admin = "--config=" + cluster.getNetworkFiles().getAdminConfigFile();
            assertThat(runCommand(
                                    "archive",
                                    "init",
                                    admin,
                                    "--archive=" + archive,
                                    "--output=" + archive.resolve("archiver.json"))
                            .errors())
                    .contains("must be outside " + archive);
            assertThat(runCommand(
                                    "archive",
                                    "init",
                                    admin,
                                    "--archive=" + archive,
                                    "--output=" + directory.resolve("second.json"))
                            .errors())
                    .contains("credential 'archiver' already exists");

            Object[] secondInit = {
                "archive",
                "init",
                admin,
                "--archive=" + archive,
                "--output=" + directory.resolve("second.json"),
                "--name=second"
            };
            assertThat(runCommand(secondInit).errors()).contains("already has an archiver");
            runSuccessfully("admin", "revoke-credential", admin, "archiver");
            runSuccessfully(secondInit);
        }
        Path keyFile = network.resolve("offline/archive.key");
        Timeline timeline =
                ArchiveReader.open(archive, ArchiveKey.readFile(keyFile)).requireLatestTimeline();
        Segment segment = timeline.segments().getLast();
        Files.delete(archive.resolve(segment.getFileName()));
        Files.write(archive.resolve(timeline.bases().getFirst().getFileName()), new byte[100]);

        CommandResult result =
                runCommand("archive", "verify", "--archive=" + archive, "--archive-key=" + keyFile, work);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors())
                .contains("log entries " + segment.firstIndex() + " to " + segment.lastIndex())
                .contains("the base backup of version "
                        + timeline.bases().getFirst().version());
    }

    private static long parseRecoveredVersion(String output) {
        return Long.parseLong(output.replaceFirst("(?s).*recover version (\\d+).*", "$1"));
    }
}
