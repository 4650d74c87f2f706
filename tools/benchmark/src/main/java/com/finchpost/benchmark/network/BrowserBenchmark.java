package com.finchpost.benchmark.network;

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
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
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
     * @param browserCount the browsers in use, and also their lookups per second
     * @param lookupCount the lookups per scenario
     * @param accessMillis the delay of {@link BrowserScenario#SLOW_LINK}
     */
    public record Settings(List<String> driverCommand, int browserCount, int lookupCount, int accessMillis) {}

    private final FleetSettings fleetSettings;
    private final Settings settings;
    private final Consumer<String> progress;
    private final Figures figures = new Figures();
    private final List<Figures> timeline = new ArrayList<>();
    private long wrongAnswerCount;

    public BrowserBenchmark(FleetSettings fleetSettings, Settings settings, Consumer<String> progress) {
        this.fleetSettings = fleetSettings;
        this.settings = settings;
        this.progress = progress;
    }

    /** The result's figures omit {@code wrong_answers}. */
    public BenchmarkResult run(Collection<BrowserScenario> scenarios)
            throws IOException, InterruptedException, ExecutionException {
        progress.accept("Starting " + fleetSettings.mirrorCount() + " mirrors: 20% offline, 10% of the rest faulty");
        int poolSize =
                settings.browserCount() + Math.max(MIN_SPARE_COUNT, settings.browserCount() / BROWSERS_PER_SPARE);
        try (Fleet fleet = Fleet.start(fleetSettings.createClusterSpec().referenceFaults())) {
            for (boolean usesNames : List.of(false, true)) {
                List<BrowserScenario> group = scenarios.stream()
                        .filter(scenario -> (scenario == BrowserScenario.DNS) == usesNames)
                        .toList();
                if (group.isEmpty()) {
                    continue;
                }
                progress.accept("Starting " + poolSize + " browsers");
                try (var pool = BrowserPool.start(fleet, settings.driverCommand(), poolSize, usesNames)) {
                    for (BrowserScenario scenario : group) {
                        measureScenario(fleet, pool, scenario);
                    }
                }
            }
        }
        figures.putCount("browsers", settings.browserCount())
                .putCount("mirrors", fleetSettings.mirrorCount())
                .putCount("seed", fleetSettings.dataset().seed());
        return new BenchmarkResult(figures, timeline, wrongAnswerCount);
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

        String prefix = scenario.getFigurePrefix();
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
