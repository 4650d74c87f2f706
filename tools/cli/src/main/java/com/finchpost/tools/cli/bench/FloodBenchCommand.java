package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.mirror.FloodBenchmark;
import com.finchpost.cli.terminal.PrintingCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "flood", description = "Flood a local mirror from many addresses, and measure the other clients.")
public final class FloodBenchCommand extends PrintingCommand implements Callable<Integer> {
    @Option(names = "--uplink-mbps", description = "The mirror's uplink.")
    private double uplinkMbps = 40;

    @Option(names = "--addresses", description = "Flooding addresses.")
    private int addressCount = 1000;

    @Option(names = "--load", description = "The flood, as a multiple of the mirror's capacity.")
    private double loadFactor = 10;

    @Option(names = "--duration", description = "Seconds of flood.")
    private int seconds = 60;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        var settings = new FloodBenchmark.Settings(uplinkMbps, addressCount, loadFactor, Duration.ofSeconds(seconds));
        getOutput().println(FloodBenchmark.run(settings).format(json));
        return 0;
    }
}
