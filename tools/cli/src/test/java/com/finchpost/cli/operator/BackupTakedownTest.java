package com.finchpost.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.origin.OriginCluster;
import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class BackupTakedownTest {
    private static final String TEXT = "text-under-court-order";
    private static final String RECORDS = OriginFixture.formatRecord("shop.example", "review/17", TEXT);

    @TempDir
    private Path directory;

    @Test
    void backupHasNoBytesOfAnEarlierTakedown() throws Exception {
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(RECORDS)) {
            origin.runSuccessfully("review", "takedown", "shop.example", "17");
            origin.runSuccessfully("backup", "--output=" + directory.resolve("backup"));
        }

        for (Path file : MoreFiles.listFiles(directory.resolve("backup"))) {
            assertThat(Files.readString(file, ISO_8859_1).contains(TEXT))
                    .as("%s has the text", file)
                    .isFalse();
        }
    }

    @Test
    void finishedBackupLeavesNoCheckpointOnTheNode() throws Exception {
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(RECORDS)) {
            origin.runSuccessfully("backup", "--output=" + directory.resolve("backup"));

            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(directory.resolve("network/a/data/backups"))
                            .isEmptyDirectory());
        }
    }

    @Test
    void spreadFailsForATakedownThatARestoreLost() throws Exception {
        String version;
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(RECORDS)) {
            origin.runSuccessfully("backup", "--output=" + directory.resolve("backup"));
            version = origin.runSuccessfully("review", "takedown", "shop.example", "17")
                    .replaceFirst("(?s).*?version (\\d+).*", "$1");
        }
        assertThat(CommandResult.runInDirectory(directory, DamagedBackupTest.RESTORE)
                        .exitCode())
                .isZero();

        try (OriginCluster restored = new OriginCluster(directory.resolve("restored"))) {
            restored.startNode("a");
            String config = "--config=" + restored.files.getAdminConfigFile();

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> CommandResult.runCommand("review", "spread", config, "1")
                                    .exitCode()
                            == 0);
            OriginFixture.assertFails(
                    CommandResult.runCommand("review", "spread", config, version), "was lost in a restore");
        }
    }
}
