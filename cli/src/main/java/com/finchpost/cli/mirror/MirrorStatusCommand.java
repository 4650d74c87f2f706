package com.finchpost.cli.mirror;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.status.MirrorStatus;
import com.finchpost.mirror.status.StatusFormatter;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code finchpost mirror status}. */
@Command(
        name = "status",
        description =
                "Show a running mirror's freshness, shards, peers, traffic and problems. Exits 0 only if it has no problem.")
public final class MirrorStatusCommand extends PrintingCommand implements Callable<Integer> {
    /** A status file that a killed mirror left behind. */
    private static final long MAX_STATUS_AGE_MILLIS = 10_000;

    @Option(
            names = "--config",
            defaultValue = MirrorCommand.DEFAULT_CONFIG_FILE,
            paramLabel = "FILE",
            description = "The mirror's configuration.")
    private Path configFile;

    @Option(names = "--json", description = "Print the body of GET /v1/status.")
    private boolean json;

    static void printProblem(MirrorStatus.Problem problem, PrintWriter output) {
        output.println("Problem: " + TerminalText.escapeControls(problem.cause()));
        output.println("  " + problem.remedy());
    }

    @Override
    public Integer call() throws IOException {
        MirrorStatus status = readStatus(MirrorConfig.readFile(configFile));
        PrintWriter output = getOutput();
        if (json) {
            output.println(Json.encodeLine(status));
        } else {
            output.println(StatusFormatter.formatHeadline(status));
            StatusFormatter.formatRows(status).forEach((label, text) -> output.printf("  %-12s %s%n", label, text));
            status.problems().forEach(problem -> printProblem(problem, output));
        }
        return status.problems().isEmpty() ? 0 : 1;
    }

    private MirrorStatus readStatus(MirrorConfig config) throws IOException {
        Path statusFile = config.resolvePath(MirrorRunner.STATUS_FILE_NAME);
        if (Files.exists(statusFile)) {
            MirrorStatus status = JsonFiles.readFile(statusFile, MirrorStatus.class);
            if (System.currentTimeMillis() - status.timeMillis() <= MAX_STATUS_AGE_MILLIS) {
                return status;
            }
        }
        throw new IllegalStateException("mirror " + config.id()
                + " is not running; start it with: finchpost mirror run --config " + configFile);
    }
}
