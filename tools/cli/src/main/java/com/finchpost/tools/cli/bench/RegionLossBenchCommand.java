package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.RegionLossBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "region-loss",
        aliases = "blackout",
        description = "Silence the mirrors of whole regions under load, and restart their clients.")
public final class RegionLossBenchCommand implements WideAreaBenchCommand {
    @Mixin
    private FleetOptions options;

    @Option(names = "--lost-regions", description = "Regions to lose. With all of them, only the origin remains.")
    private int lostRegionCount = 2;

    @Option(names = "--keep-shields", description = "The shields of the lost regions keep running.")
    private boolean keepsShields;

    @Override
    public int runBenchmark() throws Exception {
        return options.printResult(
                RegionLossBenchmark.run(options.createSettingsAtReferenceRatios(), lostRegionCount, keepsShields));
    }
}
