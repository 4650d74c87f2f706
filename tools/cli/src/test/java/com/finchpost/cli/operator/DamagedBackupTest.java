package com.finchpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.origin.StoreDamage;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedBackupTest {
    @TempDir
    private Path directory;

    @Test
    void restoreRefusesABackupWithAFlippedBit() throws Exception {
        try (OriginFixture origin = new OriginFixture(directory).startNetwork(StoreDamage.createRecords())) {
            origin.runSuccessfully("backup", "--output=" + directory.resolve("backup"));
        }
        StoreDamage.flipBit(directory.resolve("backup"));

        CommandResult result = CommandResult.runInDirectory(
                directory,
                "restore --backup @backup --spec @network.json --directory @restored --accept-data-loss"
                        + " --offline-key @network/offline/offline-1.key --offline-key @network/offline/offline-2.key");

        OriginFixture.assertFails(result, "the backup is damaged");
        assertThat(directory.resolve("restored")).isEmptyDirectory();
    }
}
