package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.GrowthBenchmark;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.DurableFiles;
import com.finchpost.harness.data.Dataset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "growth",
        description = "Grow a dataset to ten times its size under load and faults, so that its shards split.")
public final class GrowthBenchCommand extends PrintingCommand implements Callable<Integer> {
    @Option(names = "--records", description = "Imported records.")
    private long recordCount = 30_000;

    @Option(names = "--seed", description = "Seeds the data.")
    private long seed = 1;

    @Option(
            names = "--mirrors",
            description = "Mirrors. With fewer than 3 copies of a shard, the origin also moves shards.")
    private int mirrorCount = 75;

    @Option(names = "--rate", description = "Lookups per second.")
    private int lookupsPerSecond = 200;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The time in which the data grows.")
    private int durationSeconds = 240;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws Exception {
        var benchmark =
                new GrowthBenchmark(new Dataset(seed, recordCount), mirrorCount, lookupsPerSecond, durationSeconds);
        Path directory = Files.createTempDirectory("finchpost-bench-");
        try {
            GrowthBenchmark.Result result = benchmark.runBenchmark(directory);
            getOutput().println(result.summarize().format(json));
            return result.report().countWrongAnswers() == 0 ? 0 : 1;
        } finally {
            DurableFiles.deleteRecursively(directory);
        }
    }
}
