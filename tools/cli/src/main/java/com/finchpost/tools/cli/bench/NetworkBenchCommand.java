package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.network.Condition;
import com.finchpost.benchmark.network.NetworkBenchmark;
import com.finchpost.harness.load.ReadTraffic;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
            names = "--traffic",
            description = "reference: 10%% of the lookups are cold, and 2%% from a new client. browsing: each client"
                    + " idles for log-normal gaps, and makes its background requests.")
    private ReadTraffic.Pattern pattern = ReadTraffic.Pattern.REFERENCE;

    @Option(
            names = "--conditions",
            split = ",",
            paramLabel = "CONDITION",
            description = "What follows the steady state, in order: any of ${COMPLETION-CANDIDATES}.")
    private List<Condition> conditions = List.of(Condition.LOSSY, Condition.ORIGIN_OUTAGE, Condition.HALF_FLEET);

    @Option(names = "--skip", split = ",", paramLabel = "CONDITION", description = "Conditions to leave out.")
    private List<Condition> skippedConditions = new ArrayList<>();

    @Option(names = "--trace", paramLabel = "FILE", description = "Write each lookup's attempts as gzipped JSON Lines.")
    private @Nullable Path traceFile;

    @Override
    public int runBenchmark() throws Exception {
        Set<Condition> selected = new LinkedHashSet<>(conditions);
        selected.removeAll(skippedConditions);
        return options.printResult(
                new NetworkBenchmark(options.createSettingsAtReferenceRatios(pattern), selected, options::printProgress)
                        .run(!skipPeers, traceFile));
    }
}
