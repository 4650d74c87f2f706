package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.FleetScale;
import com.finchpost.benchmark.network.OverloadBenchmark;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "overload",
        description = {
            "Offer a small fleet multiples of its capacity, and measure goodput, attempts and recovery.",
            "The default fleet has 8 mirrors of 2 Mbit/s in 2 regions, any shields with the same uplink, origin nodes of 1 Mbit/s, and up to 1,400 browsers."
                    + " The browsers start during --warmup, and each multiple lasts --duration."
        })
public final class OverloadBenchCommand implements WideAreaBenchCommand {
    /** A browser may connect to every node, and the generator has 20,000 descriptors. */
    private static final int MAX_CLIENT_COUNT = 1_400;

    @Mixin
    private FleetOptions options;

    @Option(
            names = "--limits",
            split = ",",
            paramLabel = "RESOURCE",
            description = "What limits the capacity, with one fleet for each: uplinks, processors. Default: both.")
    private List<OverloadBenchmark.Limit> limits = List.of(OverloadBenchmark.Limit.values());

    @Option(names = "--multiples", split = ",", paramLabel = "N", description = "Of the capacity. Default: 2,4,8.")
    private List<Integer> multiples = List.of(2, 4, 8);

    @Option(names = "--recovery", paramLabel = "SECONDS", description = "Normal load after each multiple.")
    private int recoverySeconds = 25;

    @Option(
            names = "--competing-processes",
            paramLabel = "N",
            description = "Busy loops that share the mirrors' single processor when processors are the limit.")
    private int competingProcessCount = 12;

    @Option(
            names = "--processor-capacity",
            paramLabel = "RATE",
            description = "Lookups per second when processors are the limit. Default: measured first.")
    private @Nullable Double processorCapacity;

    @Override
    public int runBenchmark() throws Exception {
        options.setDefaults(FleetScale.OVERLOAD, MAX_CLIENT_COUNT);
        var plan = new OverloadBenchmark.Plan(multiples, recoverySeconds, competingProcessCount, processorCapacity);
        return options.printResult(
                new OverloadBenchmark(options.createSettings(), plan, options::printProgress).run(limits));
    }
}
