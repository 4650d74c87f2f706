package com.finchpost.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class ArchiveChaosTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {"archive-restore", "archiver-kill,archiver-pause", "archiver-full-disk,archiver-compaction"})
    void restoreFromTheArchiveKeepsEveryPromise(String scenarios) {
        String report = CommandResult.runSuccessfully(
                "chaos", "--directory=" + directory, "--archive", "--mirrors=2", "--scenarios=" + scenarios);

        assertThat(report)
                .contains("restores from an archive", "writes compared with a restored audit trail", "PASSED");
    }
}
