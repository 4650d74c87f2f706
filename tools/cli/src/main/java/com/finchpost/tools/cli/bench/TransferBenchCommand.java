package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.TransferBenchmark;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.Figures;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "transfer",
        description =
                "Measure backup, seeding, repair, the archive and the feed between two regions, from a single source.")
public final class TransferBenchCommand extends PrintingCommand implements WideAreaBenchCommand {
    @Option(names = "--records", description = "The size of the generated data.")
    private long recordCount = 400_000;

    @Option(
            names = "--shards",
            description = "Mirrors repair one shard after another. A real shard has millions of records.")
    private int shardCount = 1;

    @Option(names = "--seed", description = "Seeds the data.")
    private long seed = 1;

    @Option(names = "--loss", paramLabel = "PERCENT", description = "Packets lost in each direction.")
    private double lossPercent = 1;

    @Option(names = "--phases", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private Set<TransferBenchmark.Phase> phases = EnumSet.allOf(TransferBenchmark.Phase.class);

    @Option(
            names = "--cut",
            paramLabel = "SECONDS",
            description = "Cuts all links for this long, 15 s into each transfer.")
    private int cutSeconds;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Ends each transfer.")
    private int timeoutSeconds = 180;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public int runBenchmark() throws Exception {
        Figures figures = TransferBenchmark.run(
                new TransferBenchmark.Settings(
                        new Dataset(seed, recordCount),
                        shardCount,
                        lossPercent,
                        Duration.ofSeconds(cutSeconds),
                        Duration.ofSeconds(timeoutSeconds)),
                phases);
        getOutput().println(figures.format(json));
        return 0;
    }
}
