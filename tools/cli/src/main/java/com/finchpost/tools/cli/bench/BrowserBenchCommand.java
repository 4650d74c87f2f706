package com.finchpost.tools.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.LinkConditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@code web/extension/benchmark} inside an emulated network. */
@Command(
        name = "browser",
        description = "Measure the extension in Chromium over emulated wide-area links. Needs a source checkout.")
public final class BrowserBenchCommand implements Callable<Integer> {
    /** The origin is in region 0, so that time proofs cross regions. */
    private static final int BROWSER_REGION_INDEX = 1;

    @Option(
            names = "--scenarios",
            split = ",",
            paramLabel = "NAME",
            description = "Any of badge, idle, other-pages, warm, lossy, round-trips, reuse, failover and"
                    + " failing-search. Default: all.")
    private List<String> scenarios = new ArrayList<>();

    @Option(names = "--samples", description = "Samples per figure. The lookups with loss get 20 times as many.")
    private int sampleCount = 30;

    @Option(names = "--mirrors", description = "Mirrors in two regions: 20%% offline, and 10%% of the rest faulty.")
    private int mirrorCount = 24;

    @Option(
            names = "--checkout",
            paramLabel = "DIRECTORY",
            description = "Measure the extension of another source checkout, after 'npm ci' in its web directory.")
    private @Nullable Path checkoutDirectory;

    @Option(names = "--cluster-option", paramLabel = "OPTION", description = "Extra option for 'cluster up'.")
    private List<String> clusterOptions = new ArrayList<>();

    @Option(names = "--chromium-option", paramLabel = "OPTION", description = "Extra option for Chromium.")
    private List<String> chromiumOptions = new ArrayList<>();

    @Option(names = "--block-udp", description = "Lose every UDP packet.")
    private boolean blockUdp;

    @Option(names = "--json", description = "Print one JSON object. An infinite wait is null.")
    private boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path home = Path.of(System.getProperty("finchpost.home", ".")).toAbsolutePath();
        Path webDirectory = home.resolve("web");
        checkArgument(
                Files.isDirectory(webDirectory.resolve("node_modules")),
                "%s has no node_modules; run 'npm ci' in the web directory of a source checkout",
                webDirectory);
        checkArgument(sampleCount > 0, "--samples is %s; expected at least 1", sampleCount);
        List<String> command = new ArrayList<>(
                List.of("npm", "--silent", "--prefix", webDirectory.toString(), "run", "benchmark", "--"));
        command.add("--samples=" + sampleCount);
        command.add("--checkout=" + (checkoutDirectory == null ? home : checkoutDirectory.toAbsolutePath()));
        command.add("--cluster-option=--mirrors=" + mirrorCount);
        scenarios.forEach(name -> command.add("--scenario=" + name));
        clusterOptions.forEach(option -> command.add("--cluster-option=" + option));
        chromiumOptions.forEach(option -> command.add("--chromium-option=" + option));
        if (json) {
            command.add("--json");
        }
        LinkConditions reference = LinkConditions.REFERENCE;
        var conditions = new LinkConditions(reference.roundTrips(), 0, 0, blockUdp, reference.unreachableHosts());
        return EmulatedNetwork.runCommand(command, conditions, BROWSER_REGION_INDEX);
    }
}
