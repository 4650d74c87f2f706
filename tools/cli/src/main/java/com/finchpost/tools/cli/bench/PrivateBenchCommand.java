package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.PrivateLookupBenchmark;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "private",
        description = "Compare private scores with direct scores and pages, on the fleet of bench network.")
public final class PrivateBenchCommand implements WideAreaBenchCommand {
    @Mixin
    private FleetOptions options;

    @Option(names = "--loss", paramLabel = "PERCENT", description = "Packets lost on every link, each way.")
    private double lossPercent;

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description = "Write each private lookup's attempts as gzipped JSON Lines.")
    private @Nullable Path traceFile;

    @Override
    public int runBenchmark() throws Exception {
        return options.printResult(PrivateLookupBenchmark.run(
                options.createSettingsAtReferenceRatios(), lossPercent, traceFile, options::printProgress));
    }
}
