package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.ArchiveBenchmark;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.Figures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "archive",
        description = "Measure writes without and with an archiver in another region, and its catch-up rate.")
public final class ArchiveBenchCommand extends PrintingCommand implements WideAreaBenchCommand {
    @Option(names = "--records", description = "The size of the generated data.")
    private long recordCount = 100_000;

    @Option(names = "--loss", paramLabel = "PERCENT", description = "Packets lost in each direction.")
    private double lossPercent = 1;

    @Option(names = "--rounds", description = "Pairs of measured intervals.")
    private int roundCount = 3;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of each interval.")
    private int durationSeconds = 30;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public int runBenchmark() throws Exception {
        Figures figures = ArchiveBenchmark.run(new Dataset(1, recordCount), lossPercent, roundCount, durationSeconds);
        getOutput().println(figures.format(json));
        return 0;
    }
}
