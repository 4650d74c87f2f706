package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.Condition;
import com.finchpost.benchmark.network.NetworkBenchmark;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "network",
        description = "Measure the verified lookup's wait on a faulty fleet over emulated wide-area links.")
public final class NetworkBenchCommand implements WideAreaBenchCommand {
    @Mixin
    private FleetOptions options;

    @Option(names = "--no-peers", description = "Skip the central API and the fleet without faults.")
    private boolean skipPeers;

    @Option(
            names = "--skip",
            split = ",",
            paramLabel = "CONDITION",
            description = "Conditions to leave out after the steady state: ${COMPLETION-CANDIDATES}.")
    private List<Condition> skippedConditions = new ArrayList<>();

    @Override
    public int runBenchmark() throws Exception {
        Set<Condition> conditions = EnumSet.allOf(Condition.class);
        conditions.removeAll(skippedConditions);
        return options.printResult(
                new NetworkBenchmark(options.createSettingsAtReferenceRatios(), conditions, options::printProgress)
                        .run(!skipPeers));
    }
}
