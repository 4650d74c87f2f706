package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.restore.RestoreBenchmark;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Time a restore from a generated archive, and print JSON.")
public final class RestoreBenchCommand extends PrintingCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            required = true,
            description = "Keeps the archive, which a later run with the same options reuses.")
    private Path directory;

    @Option(names = "--records", description = "Number of generated records in the base backup.")
    private long recordCount = 600_000;

    @Option(names = "--versions", description = "Versions in the log, with 300 edits each.")
    private int versionCount = 3_600;

    @Option(names = "--seed", description = "Seed of the dataset.")
    private long seed = 1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RestoreBenchmark benchmark = new RestoreBenchmark(new Dataset(seed, recordCount), versionCount, directory);
        getOutput().println(Json.encodeLine(benchmark.run()));
        return 0;
    }
}
