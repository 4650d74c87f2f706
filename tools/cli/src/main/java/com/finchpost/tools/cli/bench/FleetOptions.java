package com.finchpost.tools.cli.bench;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.benchmark.network.BenchmarkResult;
import com.finchpost.benchmark.network.FleetScale;
import com.finchpost.benchmark.network.FleetSettings;
import com.finchpost.harness.cluster.ReferenceScale;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.ReadTraffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and the output of the benchmarks that put a fleet under load. */
final class FleetOptions {
    private static final String SCALED_DEFAULT = " Default: by the number of processors.";

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--origins", description = "Origin nodes, each in another region." + SCALED_DEFAULT)
    private @Nullable Integer originCount;

    @Option(names = "--mirrors", description = "Mirrors, offline ones included." + SCALED_DEFAULT)
    private @Nullable Integer mirrorCount;

    @Option(names = "--regions", description = "Regions, with round trips of 30 ms inside and 150 ms between them.")
    private int regionCount = 8;

    @Option(
            names = "--mirror-coverage",
            description = "Fraction of the shards that each mirror holds." + SCALED_DEFAULT)
    private @Nullable Double mirrorCoverage;

    @Option(names = "--records", description = "Generated records." + SCALED_DEFAULT)
    private @Nullable Long recordCount;

    @Option(names = "--seed", description = "Seeds the data and the choice of faulty mirrors. Default: random.")
    private @Nullable Long seed;

    @Option(names = "--rate", description = "Lookups per second." + SCALED_DEFAULT)
    private @Nullable Double rate;

    @Option(names = "--clients", description = "The most simulated clients. Default: twice the rate.")
    private @Nullable Integer clientCount;

    @Option(
            names = "--edit-rate",
            description =
                    "Edits per second. Default: by the number of processors; in bench network, by the lookups per mirror.")
    private @Nullable Integer editRate;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Unmeasured time in which the load rises.")
    private int warmupSeconds = 60;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Measured time.")
    private int durationSeconds = 30;

    @Option(names = "--known-region", description = "Configure new clients with their region.")
    private boolean regionIsKnown;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write one JSON line per second to this file.")
    private @Nullable Path timelineFile;

    @Option(names = "--json", description = "Print one JSON object. An infinite wait is null.")
    private boolean json;

    /** The default edit rate gives each mirror the reference network's reads per edit, and so its local share. */
    FleetSettings createSettingsAtReferenceRatios() {
        FleetSettings defaults = createSettings();
        return createSettings(requireNonNullElse(
                editRate,
                ReferenceScale.computeEditsPerSecond(defaults.traffic().lookupsPerSecond(), defaults.mirrorCount())));
    }

    FleetSettings createSettings() {
        return createSettings(editRate);
    }

    private FleetSettings createSettings(@Nullable Integer editsPerSecond) {
        FleetScale scale = FleetScale.selectScale(Runtime.getRuntime().availableProcessors());
        double lookupsPerSecond = requireNonNullElse(rate, scale.lookupsPerSecond());
        return new FleetSettings(
                requireNonNullElse(originCount, scale.originCount()),
                requireNonNullElse(mirrorCount, scale.mirrorCount()),
                regionCount,
                requireNonNullElse(mirrorCoverage, scale.mirrorCoverage()),
                new Dataset(
                        seed == null ? ThreadLocalRandom.current().nextLong(1_000_000) : seed,
                        requireNonNullElse(recordCount, scale.recordCount())),
                ReadTraffic.ofReference(
                        lookupsPerSecond, requireNonNullElse(clientCount, (int) Math.ceil(2 * lookupsPerSecond))),
                requireNonNullElse(editsPerSecond, scale.editsPerSecond()),
                warmupSeconds,
                durationSeconds,
                regionIsKnown);
    }

    void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }

    /** Returns the exit code. */
    int printResult(BenchmarkResult result) throws IOException {
        spec.commandLine().getOut().println(result.figures().format(json));
        if (timelineFile != null) {
            Files.write(
                    timelineFile,
                    result.timeline().stream()
                            .map(second -> second.format(true))
                            .toList());
        }
        return result.wrongAnswerCount() == 0 ? 0 : 1;
    }
}
