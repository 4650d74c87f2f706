package com.finchpost.tools.cli.chaos;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.chaos.ChaosOptions;
import com.finchpost.chaos.ChaosRun;
import com.finchpost.chaos.TimelinePlot;
import com.finchpost.chaos.scenario.Scenario;
import com.finchpost.chaos.workload.BurstWriter;
import com.finchpost.chaos.workload.Workload;
import com.finchpost.checker.History;
import com.finchpost.checker.HistoryChecker;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.checker.Report;
import com.finchpost.cli.ShutdownHooks;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ClientConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "chaos",
        description =
                "Run a seeded fault schedule on a new local cluster, and check the promises. Exits 1 unless all hold.")
public final class ChaosCommand extends PrintingCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "For the cluster, history, report and timeline. Default: a new temporary directory.")
    private @Nullable Path directory;

    @Option(
            names = "--seed",
            paramLabel = "NUMBER",
            description = "Decides the order and the parameters of the faults.")
    private long seed = 1;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Repeat the scenarios for this long. Default: run each once.")
    private @Nullable Integer durationSeconds;

    @Option(
            names = "--scenarios",
            split = ",",
            paramLabel = "NAME",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all but long-majority-loss.")
    private @Nullable List<Scenario> scenarios;

    @Option(names = "--origins", paramLabel = "COUNT", description = "3 or 5.")
    private int originCount = 3;

    @Option(names = "--mirrors", paramLabel = "COUNT", description = "19 or more show every behaviour at once.")
    private int mirrorCount = 20;

    @Option(
            names = "--mirror-coverage",
            paramLabel = "FRACTION",
            description = "The fraction of the shards that each mirror holds.")
    private double mirrorCoverage = 1;

    @Option(names = "--archive", description = "Run an archiver, and add the scenarios that restore from its archive.")
    private boolean archive;

    @Option(names = "--shields", description = "Run three shields, and by default the scenarios that need them.")
    private boolean shields;

    @Option(
            names = "--loop-disks",
            description =
                    "Mount an ext4 image for each origin node, which enables full-disk and power-loss. Needs root.")
    private boolean loopDisks;

    @Option(
            names = "--breakpoints",
            description =
                    "Open a debug port on loopback in each origin node, which enables the scenarios that stall threads. Needs a JDK.")
    private boolean breakpoints;

    @Option(
            names = "--bursts",
            description = "Also send bursts of large transactions, which fill versions to their size limit.")
    private boolean bursts;

    @Option(
            names = "--web-directory",
            paramLabel = "DIR",
            description = "Also run the TypeScript client, from a checkout's web directory after 'npm ci'.")
    private @Nullable Path webDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var options = new ChaosOptions(
                seed,
                durationSeconds == null ? null : Duration.ofSeconds(durationSeconds),
                requireNonNullElse(scenarios, List.of()),
                originCount,
                mirrorCount,
                mirrorCoverage,
                archive,
                shields,
                loopDisks,
                breakpoints,
                bursts,
                checkWebDirectory());
        Path outputDirectory = directory == null ? Files.createTempDirectory("finchpost-chaos") : directory;
        PrintWriter progress = getErrorOutput();
        progress.println("Writing to " + outputDirectory);
        try (var run = new ChaosRun(outputDirectory, options)) {
            ShutdownHooks.closeOnExit(run);
            return printReport(
                    run.runSchedule(
                            line -> progress.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + line)),
                    false);
        }
    }

    @Command(
            name = "record",
            description =
                    "Run the workload on a running test network, and record its history. The companies that it writes remain.")
    void recordHistory(
            @Option(
                            names = "--config",
                            required = true,
                            paramLabel = "FILE",
                            description = "The network's client.json.")
                    Path configFile,
            @Option(names = "--admin", required = true, paramLabel = "FILE", description = "The network's admin.json.")
                    Path adminFile,
            @Option(
                            names = "--duration",
                            required = true,
                            paramLabel = "SECONDS",
                            description = "Until the final audit, which needs an origin majority.")
                    int loadSeconds,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "FILE",
                            description = "The history to create; gzipped if it ends in .gz.")
                    Path outputFile,
            @Option(
                            names = "--clock-error-ms",
                            defaultValue = "1000",
                            paramLabel = "MILLIS",
                            description = "The most that this machine's clock differs from the origin's.")
                    int clockErrorMillis)
            throws IOException, InterruptedException {
        checkArgument(loadSeconds > 0, "--duration is %s; expected at least 1", loadSeconds);
        checkArgument(clockErrorMillis >= 0, "--clock-error-ms is %s; expected at least 0", clockErrorMillis);
        ClientConfig config = JsonFiles.readFile(configFile, ClientConfig.class);
        AdminConfig admin = JsonFiles.readFile(adminFile, AdminConfig.class);
        try (var history = new HistoryWriter(outputFile, config.trustRoot(), false, clockErrorMillis * 1000L);
                var workload = new Workload(history, config, admin, false, checkWebDirectory(), seed)) {
            workload.startLoad();
            try (var _ = bursts ? new BurstWriter(admin, workload.getWriters(), new SplittableRandom(seed)) : null) {
                Thread.sleep(Duration.ofSeconds(loadSeconds));
            }
            workload.finishLoad();
        }
    }

    @Command(name = "check", description = "Check the histories of one network. Exits 1 unless all promises hold.")
    int checkHistory(
            @Option(names = "--json", description = "Print the report as JSON.") boolean json,
            @Option(names = "--timeline", paramLabel = "FILE", description = "Also write an SVG timeline.") @Nullable
                    Path timelineFile,
            @Parameters(arity = "1..*", paramLabel = "FILE", description = "One history from each recorder.")
                    List<Path> files)
            throws IOException {
        History history = History.readFiles(files);
        if (timelineFile != null) {
            Files.writeString(timelineFile, TimelinePlot.renderSvg(history));
        }
        return printReport(HistoryChecker.checkHistory(history), json);
    }

    private @Nullable Path checkWebDirectory() {
        checkArgument(
                webDirectory == null || Files.isDirectory(webDirectory.resolve("node_modules")),
                "--web-directory %s has no node_modules; run 'npm ci' there",
                webDirectory);
        return webDirectory;
    }

    private int printReport(Report report, boolean json) {
        getOutput().println(json ? report.formatJson() : report.formatText());
        return report.passed() ? 0 : 1;
    }
}
