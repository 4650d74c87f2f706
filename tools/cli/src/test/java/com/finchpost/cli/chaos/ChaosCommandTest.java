package com.finchpost.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.harness.cluster.JvmCommand;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.LinkConditions;
import com.finchpost.tools.cli.ToolCommands;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("faults")
class ChaosCommandTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shortScheduleKeepsEveryPromise() {
        String report = executeCommand(
                "chaos",
                "--directory=" + directory,
                "--mirrors=6",
                "--scenarios=partition,old-disk,all-mirrors-lie,client-sleep");

        assertThat(report)
                .contains(
                        "data roots recomputed",
                        "rejected as bad_proof",
                        "rejected as stale",
                        "rejected as rollback",
                        "PASSED");
        assertThat(directory.resolve("timeline.svg")).content().contains(">old-disk<");
        assertThat(executeCommand(
                        "chaos", "check", directory.resolve("history.jsonl.gz").toString()))
                .isEqualTo(report);
    }

    @Test
    void leadersKeepSigningWhileLossyLinksAreOverloaded() throws IOException, InterruptedException {
        List<String> command = JvmCommand.buildCommand(
                List.of(),
                List.of(
                        ToolCommands.class.getName(),
                        "chaos",
                        "--directory=" + directory,
                        "--mirrors=3",
                        "--scenarios=lossy-links"));

        int exitCode = EmulatedNetwork.runCommand(command, LinkConditions.REFERENCE, null);

        String report = executeCommand(
                "chaos", "check", directory.resolve("history.jsonl.gz").toString());
        assertThat(report).contains("a stable leader's versions are at most 5 s apart", "PASSED");
        assertThat(exitCode).isZero();
    }

    private static String executeCommand(String... arguments) {
        var output = new StringWriter();
        int exitCode = ToolCommands.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .execute(arguments);
        assertThat(exitCode).withFailMessage(output::toString).isZero();
        return output.toString();
    }
}
