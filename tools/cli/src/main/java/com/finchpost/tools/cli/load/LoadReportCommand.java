package com.finchpost.tools.cli.load;

import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "report", description = "Merge results and check their answers. Exits 1 if any answer was wrong.")
final class LoadReportCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_MISMATCHES = 20;

    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Print one JSON object. An infinite wait is null.")
    private boolean json;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write one JSON line per second to this file.")
    private @Nullable Path timelineFile;

    @Option(names = "--from", paramLabel = "UNIX_SECONDS", description = "The first second to report.")
    private long fromSecond;

    @Option(names = "--to", paramLabel = "UNIX_SECONDS", description = "The first second to leave out.")
    private long toSecond = Long.MAX_VALUE;

    @Option(
            names = "--unchecked",
            description = "Print only waits and costs, for results that an earlier report has checked.")
    private boolean unchecked;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "The results of one run's readers, and of every writer since the import.")
    private List<Path> resultFiles;

    @Override
    public Integer call() throws IOException {
        List<LoadResult> results = new ArrayList<>();
        for (Path file : resultFiles) {
            results.add(LoadResult.readFile(file));
        }
        LoadReport report = new LoadReport(results, !unchecked).selectSeconds(fromSecond, toSecond);
        if (unchecked) {
            spec.commandLine().getOut().println(report.summarize().format(json));
            return 0;
        }
        if (report.countWrongAnswers() > 0
                && results.stream().allMatch(result -> result.edits().isEmpty())) {
            spec.commandLine().getErr().println("No writer's result was given, so every edited page counts as wrong.");
        }
        spec.commandLine().getOut().println(report.summarize().format(json));
        report.listFailureCauses()
                .forEach(cause -> spec.commandLine().getErr().println(TerminalText.escapeControls(cause)));
        report.listDisturbances()
                .forEach(text ->
                        spec.commandLine().getErr().println("disturbance: " + TerminalText.escapeControls(text)));
        report.listMismatches().stream()
                .limit(MAX_PRINTED_MISMATCHES)
                .forEach(mismatch -> spec.commandLine().getErr().println("wrong answer: " + mismatch));
        if (timelineFile != null) {
            Files.write(
                    timelineFile,
                    report.listTimeline().stream()
                            .map(second -> second.format(true))
                            .toList());
        }
        return report.countWrongAnswers() == 0 ? 0 : 1;
    }
}
