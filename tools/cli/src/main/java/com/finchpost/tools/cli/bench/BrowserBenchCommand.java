package com.finchpost.tools.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.benchmark.network.BenchmarkResult;
import com.finchpost.benchmark.network.BrowserBenchmark;
import com.finchpost.benchmark.network.BrowserScenario;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.LinkConditions;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Runs {@link BrowserBenchmark} on a fleet, and then the single-browser scenarios of {@code web/extension/benchmark}. */
@Command(
        name = "browser",
        description = "Measure the extension in Chromium over emulated wide-area links. Needs a source checkout.")
public final class BrowserBenchCommand implements WideAreaBenchCommand {
    private static final List<String> PAGE_SCENARIOS =
            List.of("badge", "idle", "other-pages", "round-trips", "reuse", "failover", "failing-search");

    /** For the page scenarios. The origin is in region 0, so that time proofs cross regions. */
    private static final int BROWSER_REGION_INDEX = 1;

    /** With more browsers or modelled clients, a lookup waits for a processor (journal/browser-benchmark.md). */
    private static final int BROWSERS_PER_PROCESSOR = 2;

    private static final double MODEL_RATE_FACTOR = 0.4;

    private final Path homeDirectory =
            Path.of(System.getProperty("finchpost.home", ".")).toAbsolutePath();

    @Mixin
    private FleetOptions options;

    @Option(
            names = "--scenarios",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Many browsers on the fleet: reference, lossy, slow-link, dns. Pages of one browser, on a small"
                            + " cluster of their own: badge, idle, other-pages, round-trips, reuse, failover, failing-search."
                            + " Default: the first five. Fleet scenarios can be repeated, and baseline is reference with --baseline.")
    private List<String> scenarios = List.of("reference", "lossy", "slow-link", "dns", "badge");

    @Option(
            names = "--browsers",
            description = "Browsers on the fleet, each with one lookup per second. It scales with the processors.")
    private int browserCount = BROWSERS_PER_PROCESSOR * Runtime.getRuntime().availableProcessors();

    @Option(names = "--lookups", description = "The browsers' lookups per scenario. It replaces --duration.")
    private int lookupCount = 3000;

    @Option(names = "--access-millis", description = "What the access link of slow-link adds to each round trip.")
    private int accessMillis = 80;

    @Option(names = "--samples", description = "Samples per figure of a page scenario.")
    private int sampleCount = 30;

    @Option(names = "--page-mirrors", description = "Mirrors of the page scenarios, in two regions.")
    private int pageMirrorCount = 24;

    @Option(
            names = "--cluster-option",
            paramLabel = "OPTION",
            description = "Extra 'cluster up' option for the page scenarios.")
    private List<String> clusterOptions = new ArrayList<>();

    @Option(names = "--block-udp", description = "Lose every UDP packet in the page scenarios.")
    private boolean blockUdp;

    @Option(
            names = "--checkout",
            paramLabel = "DIRECTORY",
            description = "Measure the extension of another source checkout, after 'npm ci' in its web directory.")
    private @Nullable Path checkoutDirectory;

    @Option(
            names = "--baseline",
            paramLabel = "DIRECTORY",
            description =
                    "Like --checkout, for the scenario baseline, which can alternate with reference on one fleet.")
    private @Nullable Path baselineDirectory;

    @Option(names = "--chromium-option", paramLabel = "OPTION", description = "Extra option for Chromium.")
    private List<String> chromiumOptions = new ArrayList<>();

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description = "Append the timed steps of each lookup on the fleet, as JSON lines. It adds to the waits.")
    private @Nullable Path traceFile;

    @Override
    public int runBenchmark() throws Exception {
        checkOptions();
        options.scaleDefaultRate(MODEL_RATE_FACTOR);
        List<BrowserScenario> fleetScenarios = scenarios.stream()
                .flatMap(name -> Stream.of(BrowserScenario.values())
                        .filter(scenario -> scenario.getName().equals(name)))
                .toList();
        List<String> driverCommand = buildCommand("benchmark:pool", checkoutDirectory);
        if (traceFile != null) {
            driverCommand.add("--trace=" + traceFile.toAbsolutePath());
        }
        var settings = new BrowserBenchmark.Settings(
                driverCommand,
                buildCommand("benchmark:pool", baselineDirectory),
                browserCount,
                lookupCount,
                accessMillis);
        BenchmarkResult result = fleetScenarios.isEmpty()
                ? new BenchmarkResult(new Figures(), List.of(), 0)
                : new BrowserBenchmark(options.createSettingsAtReferenceRatios(), settings, options::printProgress)
                        .run(fleetScenarios);
        JsonNode pageFigures = measurePages();
        pageFigures.forEachEntry(
                (name, value) -> result.figures().putRounded(name, value.isNull() ? Double.NaN : value.asDouble()));
        long wrongAnswerCount =
                result.wrongAnswerCount() + pageFigures.path("wrong_answers").asLong(0);
        return options.printResult(new BenchmarkResult(
                result.figures().putCount("wrong_answers", wrongAnswerCount), result.timeline(), wrongAnswerCount));
    }

    private void checkOptions() {
        checkArgument(
                Files.isDirectory(homeDirectory.resolve("web/node_modules")),
                "%s has no node_modules; run 'npm ci' in the web directory of a source checkout",
                homeDirectory.resolve("web"));
        List<String> names = Stream.concat(
                        Stream.of(BrowserScenario.values()).map(BrowserScenario::getName), PAGE_SCENARIOS.stream())
                .toList();
        scenarios.forEach(
                name -> checkArgument(names.contains(name), "--scenarios has \"%s\"; expected any of %s", name, names));
        checkArgument(
                scenarios.contains(BrowserScenario.BASELINE.getName()) == (baselineDirectory != null),
                "--baseline and the scenario baseline need each other");
        checkArgument(sampleCount > 0, "--samples is %s; expected at least 1", sampleCount);
        checkArgument(browserCount > 0, "--browsers is %s; expected at least 1", browserCount);
        checkArgument(lookupCount > 0, "--lookups is %s; expected at least 1", lookupCount);
        checkArgument(accessMillis >= 0, "--access-millis is %s; expected at least 0", accessMillis);
    }

    /** Uses a network of its own, in which sockets that bind no address are in the browser's region. */
    private JsonNode measurePages() throws IOException, InterruptedException {
        List<String> pageScenarios =
                scenarios.stream().filter(PAGE_SCENARIOS::contains).toList();
        if (pageScenarios.isEmpty()) {
            return Json.MAPPER.createObjectNode();
        }
        Path outputFile = Files.createTempFile("finchpost-pages-", ".json");
        outputFile.toFile().deleteOnExit();
        List<String> command = buildCommand("benchmark:pages", checkoutDirectory);
        command.addAll(List.of(
                "--output=" + outputFile, "--samples=" + sampleCount, "--cluster-option=--mirrors=" + pageMirrorCount));
        pageScenarios.forEach(name -> command.add("--scenario=" + name));
        clusterOptions.forEach(option -> command.add("--cluster-option=" + option));
        LinkConditions reference = LinkConditions.REFERENCE;
        var conditions = new LinkConditions(reference.roundTrips(), 0, 0, blockUdp, reference.unreachableHosts());
        int exitCode = EmulatedNetwork.runCommand(command, conditions, BROWSER_REGION_INDEX);
        if (exitCode != 0) {
            throw new IOException("the page scenarios exited with status " + exitCode);
        }
        return Json.MAPPER.readTree(Files.readAllBytes(outputFile));
    }

    private List<String> buildCommand(String scriptName, @Nullable Path checkout) {
        List<String> command = new ArrayList<>(List.of(
                "npm", "--silent", "--prefix", homeDirectory.resolve("web").toString(), "run", scriptName, "--"));
        command.add("--checkout=" + requireNonNullElse(checkout, homeDirectory).toAbsolutePath());
        chromiumOptions.forEach(option -> command.add("--chromium-option=" + option));
        return command;
    }
}
