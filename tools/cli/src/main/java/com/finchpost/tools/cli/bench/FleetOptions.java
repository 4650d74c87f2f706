package com.finchpost.tools.cli.bench;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.benchmark.network.BenchmarkResult;
import com.finchpost.benchmark.network.FleetScale;
import com.finchpost.benchmark.network.FleetSettings;
import com.finchpost.harness.cluster.ReferenceScale;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.ClientProfile;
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

    private static final double ORIGIN_UPLINK_MBPS = 100;
    private static final double MIRROR_UPLINK_MBPS = 40;

    /** A small mirror's uplink carries 2.3 times its share of 134 lookups/s. */
    private static final double UPLINK_MBIT_PER_LOOKUP = MIRROR_UPLINK_MBPS / (2.3 * 134);

    /** A browser keeps every socket, about ten after a failover, and the generator may have 20,000 descriptors. */
    private static final int MAX_DEFAULT_CLIENT_COUNT = 1_200;

    enum Preset {
        SCALED,
        PEAK
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--preset",
            description = "The defaults. scaled: by the number of processors. peak: 25 mirrors in 2 regions, with 134"
                    + " lookups/s on each running one; it needs 32 processors.")
    private Preset preset = Preset.SCALED;

    @Option(names = "--profile", description = "The clients' policy and connections: browser or java.")
    private ClientProfile profile = ClientProfile.BROWSER;

    @Option(
            names = "--origin-uplink-mbps",
            description =
                    "Uplink of each origin node. Default: 100 in bench network and region-loss, and otherwise no limit.")
    private @Nullable Double originUplinkMbps;

    @Option(
            names = "--mirror-uplink-mbps",
            description =
                    "Uplink of each mirror. Default: 40 in bench network and region-loss, and otherwise no limit.")
    private @Nullable Double mirrorUplinkMbps;

    @Option(names = "--origins", description = "Origin nodes, each in another region." + SCALED_DEFAULT)
    private @Nullable Integer originCount;

    @Option(names = "--mirrors", description = "Mirrors, offline ones included." + SCALED_DEFAULT)
    private @Nullable Integer mirrorCount;

    @Option(
            names = "--shields",
            description =
                    "Shields. Default: one per region in bench network, browser and region-loss, and otherwise none.")
    private @Nullable Integer shieldCount;

    @Option(
            names = "--shield-uplink-mbps",
            description =
                    "Uplink of each shield. Default: enough for half of a region's lookups, and at least a mirror's.")
    private @Nullable Double shieldUplinkMbps;

    @Option(
            names = "--regions",
            description = "Regions, with round trips of 30 ms inside and 150 ms between them. Default: 8.")
    private @Nullable Integer regionCount;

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

    @Option(names = "--clients", description = "The most simulated clients. Default: twice the rate, up to 1,200.")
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

    private double defaultRateFactor = 1;
    private FleetScale defaultScale =
            FleetScale.selectScale(Runtime.getRuntime().availableProcessors());

    void setDefaults(FleetScale scale, int defaultClientCount) {
        defaultScale = scale;
        clientCount = requireNonNullElse(clientCount, defaultClientCount);
    }

    /** For a benchmark that needs processors for other clients too. */
    void scaleDefaultRate(double factor) {
        defaultRateFactor = factor;
    }

    FleetSettings createSettingsAtReferenceRatios() {
        return createSettingsAtReferenceRatios(ReadTraffic.Pattern.REFERENCE);
    }

    /**
     * The default edit rate gives each mirror the reference network's reads per edit, and so its local share. Every node
     * has a finite uplink.
     */
    FleetSettings createSettingsAtReferenceRatios(ReadTraffic.Pattern pattern) {
        FleetSettings defaults = createSettings();
        return createSettings(
                pattern,
                requireNonNullElse(shieldCount, defaults.regionCount()),
                requireNonNullElse(
                        editRate,
                        ReferenceScale.computeEditsPerSecond(
                                defaults.traffic().lookupsPerSecond(), defaults.mirrorCount())),
                requireNonNullElse(originUplinkMbps, ORIGIN_UPLINK_MBPS),
                requireNonNullElse(mirrorUplinkMbps, MIRROR_UPLINK_MBPS));
    }

    FleetSettings createSettings() {
        return createSettings(
                ReadTraffic.Pattern.REFERENCE,
                requireNonNullElse(shieldCount, 0),
                editRate,
                originUplinkMbps,
                mirrorUplinkMbps);
    }

    private FleetSettings createSettings(
            ReadTraffic.Pattern pattern,
            int shields,
            @Nullable Integer editsPerSecond,
            @Nullable Double originMbps,
            @Nullable Double mirrorMbps) {
        FleetScale scale = preset == Preset.PEAK ? FleetScale.PEAK : defaultScale;
        double lookupsPerSecond = requireNonNullElse(rate, defaultRateFactor * scale.lookupsPerSecond());
        int defaultClientCount = (int) Math.min(Math.ceil(2 * lookupsPerSecond), MAX_DEFAULT_CLIENT_COUNT);
        int regions = requireNonNullElse(regionCount, scale.regionCount());
        return new FleetSettings(
                requireNonNullElse(originCount, scale.originCount()),
                requireNonNullElse(mirrorCount, scale.mirrorCount()),
                shields,
                regions,
                requireNonNullElse(mirrorCoverage, scale.mirrorCoverage()),
                new Dataset(
                        seed == null ? ThreadLocalRandom.current().nextLong(1_000_000) : seed,
                        requireNonNullElse(recordCount, scale.recordCount())),
                ReadTraffic.ofReference(lookupsPerSecond, requireNonNullElse(clientCount, defaultClientCount))
                        .withPattern(pattern),
                requireNonNullElse(editsPerSecond, scale.editsPerSecond()),
                warmupSeconds,
                durationSeconds,
                regionIsKnown,
                profile,
                originMbps,
                mirrorMbps,
                shieldUplinkMbps != null || mirrorMbps == null
                        ? shieldUplinkMbps
                        : Double.valueOf(
                                Math.max(mirrorMbps, lookupsPerSecond / regions / 2 * UPLINK_MBIT_PER_LOOKUP)));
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
