package com.finchpost.benchmark.network;

import static java.util.Objects.requireNonNull;

import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.IntervalStatistics;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadResult;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.load.WriteLoad;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Adds real browsers to the fleet and the load of {@link NetworkBenchmark}. The same generator drives them and the
 * modelled clients, so each scenario reports both on the same mirrors at the same time.
 */
public final class BrowserBenchmark {
    /** Makes it likely that the Poisson arrivals reach the requested number. */
    private static final double LOOKUP_MARGIN = 1.07;

    /** Enough for the new clients that arrive while the replaced ones are being reset. */
    private static final int BROWSERS_PER_SPARE = 6;

    private static final int MIN_SPARE_COUNT = 2;

    /**
     * The browsers of a measurement.
     *
     * @param driverCommand starts the driver of {@link BrowserPool}
     * @param baselineCommand the same for {@link BrowserScenario#BASELINE}
     * @param browserCount the browsers in use, and also their lookups per second
     * @param lookupCount the lookups per scenario
     * @param accessMillis the delay of {@link BrowserScenario#SLOW_LINK}
     */
    public record Settings(
            List<String> driverCommand,
            List<String> baselineCommand,
            int browserCount,
            int lookupCount,
            int accessMillis) {}

    private final FleetSettings fleetSettings;
    private final Settings settings;
    private final Consumer<String> progress;
    private final Figures figures = new Figures();
    private final List<Figures> timeline = new ArrayList<>();
    private final Multiset<BrowserScenario> runCounts = EnumMultiset.create(BrowserScenario.class);
    private long wrongAnswerCount;

    public BrowserBenchmark(FleetSettings fleetSettings, Settings settings, Consumer<String> progress) {
        this.fleetSettings = fleetSettings;
        this.settings = settings;
        this.progress = progress;
    }

    /** Runs {@code scenarios} in order, but those with DNS last. The result's figures omit {@code wrong_answers}. */
    public BenchmarkResult run(List<BrowserScenario> scenarios)
            throws IOException, InterruptedException, ExecutionException {
        progress.accept("Starting " + fleetSettings.mirrorCount() + " mirrors: 20% offline, 10% of the rest faulty");
        try (Fleet fleet = Fleet.start(fleetSettings.createClusterSpec().referenceFaults())) {
            List<BrowserScenario> addressScenarios = scenarios.stream()
                    .filter(scenario -> scenario != BrowserScenario.DNS)
                    .toList();
            boolean hasBaseline = scenarios.contains(BrowserScenario.BASELINE);
            boolean hasOthers = addressScenarios.stream().anyMatch(scenario -> scenario != BrowserScenario.BASELINE);
            try (var pool = hasOthers ? startPool(fleet, settings.driverCommand(), false) : null;
                    var baselinePool = hasBaseline ? startPool(fleet, settings.baselineCommand(), false) : null) {
                for (BrowserScenario scenario : addressScenarios) {
                    measureScenario(
                            fleet,
                            requireNonNull(scenario == BrowserScenario.BASELINE ? baselinePool : pool),
                            scenario);
                }
            }
            if (scenarios.contains(BrowserScenario.DNS)) {
                try (var pool = startPool(fleet, settings.driverCommand(), true)) {
                    for (int count = Collections.frequency(scenarios, BrowserScenario.DNS); count > 0; count--) {
                        measureScenario(fleet, pool, BrowserScenario.DNS);
                    }
                }
            }
        }
        figures.putCount("browsers", settings.browserCount())
                .putCount("mirrors", fleetSettings.mirrorCount())
                .putCount("seed", fleetSettings.dataset().seed());
        return new BenchmarkResult(figures, timeline, wrongAnswerCount);
    }

    private BrowserPool startPool(Fleet fleet, List<String> command, boolean usesNames)
            throws IOException, InterruptedException {
        int poolSize =
                settings.browserCount() + Math.max(MIN_SPARE_COUNT, settings.browserCount() / BROWSERS_PER_SPARE);
        progress.accept("Starting " + poolSize + " browsers");
        return BrowserPool.start(fleet, command, poolSize, usesNames);
    }

    /** Each scenario has a new population. Only the first warm-up must also wait for the JIT compiler. */
    private void measureScenario(Fleet fleet, BrowserPool pool, BrowserScenario scenario)
            throws IOException, InterruptedException, ExecutionException {
        progress.accept("Measuring: " + scenario.getName());
        fleet.setLinks(scenario.createConditions(settings.accessMillis()), List.of());
        LoadSchedule schedule =
                LoadSchedule.startNow(fleetSettings.warmupSeconds() / (timeline.isEmpty() ? 1 : 2), (int)
                        Math.ceil(LOOKUP_MARGIN * settings.lookupCount() / settings.browserCount()));
        long editLimit = fleet.countWrittenEdits() + WriteLoad.countEdits(schedule, fleetSettings.editsPerSecond());
        FutureTask<LoadReport> modelLoad = new FutureTask<>(
                () -> fleet.runLoad(fleetSettings, schedule, fleet.createClientFactory(fleetSettings)));
        Thread.ofPlatform().daemon().name("model-load").start(modelLoad);
        ReadTraffic traffic = ReadTraffic.ofReference(settings.browserCount(), settings.browserCount());
        LoadResult reads = ReadLoad.run(fleetSettings.dataset(), traffic, schedule, pool, fleet.eventLoops, editLimit);
        LoadReport model = modelLoad.get();
        LoadReport browsers = fleet.checkReads(reads);

        int runNumber = runCounts.add(scenario, 1) + 1;
        String prefix = (runNumber == 1 ? "" : "run" + runNumber + "_") + scenario.getFigurePrefix();
        IntervalStatistics total = browsers.getTotal();
        figures.putCount(prefix + "lookups", total.countLookups(ClientClass.values()))
                .putCount(prefix + "failed_lookups", total.getCount(LoadCounter.FAILED_LOOKUPS))
                .putRounded(prefix + "driver_mean_ms", pool.drainDriverMillis());
        putWaits(prefix, total);
        if (scenario != BrowserScenario.DNS) { // The modelled clients resolve no names.
            putWaits(prefix + "model_", model.getTotal());
        }
        timeline.addAll(browsers.listTimeline());
        wrongAnswerCount += browsers.countWrongAnswers() + model.countWrongAnswers();
    }

    private void putWaits(String prefix, IntervalStatistics statistics) {
        putPercentiles(prefix, statistics, ClientClass.values());
        for (ClientClass clientClass : ClientClass.values()) {
            putPercentiles(prefix + clientClass.name().toLowerCase(Locale.ROOT) + "_", statistics, clientClass);
        }
    }

    private void putPercentiles(String prefix, IntervalStatistics statistics, ClientClass... classes) {
        figures.putRounded(prefix + "p50_ms", statistics.computeWaitMillis(50, classes))
                .putRounded(prefix + "p99_ms", statistics.computeWaitMillis(99, classes));
    }
}
