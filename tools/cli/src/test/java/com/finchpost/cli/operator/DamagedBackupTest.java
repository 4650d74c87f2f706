package com.finchpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.origin.StoreDamage;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.write.Operation;
import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class DamagedBackupTest {
    static final String RESTORE =
            "restore --backup @backup --spec @network.json --directory @restored --accept-data-loss"
                    + " --offline-key @network/offline/offline-1.key --offline-key @network/offline/offline-2.key";

    @TempDir
    private Path directory;

    @Test
    void restoreRefusesABackupWithAFlippedBit() throws Exception {
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(StoreDamage.createRecords())) {
            origin.runSuccessfully("backup", "--output=" + directory.resolve("backup"));
        }
        StoreDamage.flipBit(directory.resolve("backup"));

        CommandResult result = CommandResult.runInDirectory(directory, RESTORE);

        OriginFixture.assertFails(result, "the backup is damaged");
        assertThat(directory.resolve("restored")).isEmptyDirectory();
    }

    @Test
    void attributeFilesOfMacOsAreNoDamage() throws Exception {
        Path backup = directory.resolve("backup");
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(StoreDamage.createRecords())) {
            origin.runSuccessfully("backup", "--output=" + backup);
        }
        for (Path file : MoreFiles.listFiles(backup)) {
            Files.write(backup.resolve("._" + file.getFileName()), new byte[4096]);
        }

        CommandResult.runSuccessfully("backup", "verify", backup);
    }

    @Test
    void verificationRefusesATruncatedManifest() throws Exception {
        Path backup = directory.resolve("backup");
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(StoreDamage.createRecords())) {
            origin.runSuccessfully(
                    "write", origin.writeFile(OriginFixture.formatEdit(Operation.ofPut("shop.example", "score", "1"))));
            origin.runSuccessfully("backup", "--output=" + backup);
        }
        Path checkpoint = directory.resolve("checkpoint");
        try (StateStore store = StateStore.open(directory.resolve("network/a/data/store"))) {
            store.createCheckpoint(checkpoint);
        }

        // The node's checkpoint has the form of a backup of release 0.5.0.
        for (Path store : List.of(checkpoint, backup)) {
            String expected = CommandResult.runSuccessfully("backup", "verify", store);
            Path manifest =
                    store.resolve(Files.readString(store.resolve("CURRENT")).strip());
            byte[] content = Files.readAllBytes(manifest);
            for (int length = content.length - 1; length > 0; length -= 50) {
                Files.write(manifest, Arrays.copyOf(content, length));
                CommandResult result = CommandResult.runCommand("backup", "verify", store);
                // The last records can be without effect on the contents.
                if (!result.output().equals(expected)) {
                    OriginFixture.assertFails(result, "damaged");
                }
            }
        }
    }

    @Test
    void terminatedRestoreLeavesNoStoreWithoutTheOtherFiles() throws Exception {
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(StoreDamage.createRecords())) {
            origin.runSuccessfully("backup", "--output=" + directory.resolve("backup"));
        }
        Path data = directory.resolve("restored/a/data");
        Process process = OriginFixture.createProcess(
                        (Object[]) RESTORE.replace("@", directory + "/").split(" ", -1))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(1))
                .until(() -> Files.exists(data.resolve("store")));

        process.destroy();
        process.waitFor();

        assertThat(data.resolve("log/identity.json")).exists();
        assertThat(directory.resolve("restored/admin.json")).exists();
    }
}
