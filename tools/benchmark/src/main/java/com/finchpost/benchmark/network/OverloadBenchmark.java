package com.finchpost.benchmark.network;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.load.ClientProfile;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.IntervalStatistics;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Offers a healthy fleet multiples of its capacity, open-loop, with normal load before and after each. Figures without
 * a prefix are the worst of all limits and multiples. journal/overload-benchmark.md explains the model.
 */
public final class OverloadBenchmark {
    /** What a browser of release 0.6.0 receives per lookup of the default dataset. It defines an uplink's capacity. */
    private static final double REFERENCE_BYTES_PER_LOOKUP = 11_700;

    private static final double MIRROR_UPLINK_MBPS = 2;
    private static final double ORIGIN_UPLINK_MBPS = 1;

    private static final double NORMAL_LOAD_SHARE = 0.4;

    /** A browser's first lookup costs about three ordinary ones. */
    private static final double STARTING_LOAD_SHARE = 0.3;

    private static final int NORMAL_SECONDS = 8;

    /** Keeps the handshakes of the starting browsers from overloading the fleet. */
    private static final int MAX_STARTING_CLIENTS = 24;

    /** Beside busy loops, a lookup takes about 0.5 s before the processor is full, so lower values measure that latency. */
    private static final List<Integer> CALIBRATION_CONCURRENCIES = List.of(48, 96, 192, 288, 384);

    private static final int CALIBRATION_STEP_SECONDS = 5;
    private static final int CALIBRATION_WARMUP_SECONDS = 30;
    private static final int CALIBRATION_CLIENT_COUNT = 800;

    /** High enough for the mirrors to compile their code and fill their caches before their capacity is measured. */
    private static final double CALIBRATION_WARMUP_RATE = 2_000;

    private static final double CALIBRATION_ARRIVAL_RATE = 1_000;

    /** The resource that determines the fleet's capacity. */
    public enum Limit {
        /** The capacity is the uplinks of all mirrors and shields over the reference's bytes per lookup. */
        UPLINKS,
        /** The capacity is the best rate measured while the mirrors and shields share part of one processor. */
        PROCESSORS
    }

    /** The stages of each fleet. A null {@code processorCapacity} is measured. */
    public record Plan(
            List<Integer> multiples,
            int recoverySeconds,
            int competingProcessCount,
            @Nullable Double processorCapacity) {
        public Plan {
            checkArgument(
                    !multiples.isEmpty() && multiples.stream().allMatch(multiple -> multiple >= 1),
                    "multiples are %s; expected positive numbers",
                    multiples);
            checkArgument(recoverySeconds >= 1, "recovery is %s s; expected at least 1", recoverySeconds);
        }
    }

    private final FleetSettings settings;
    private final Plan plan;
    private final Consumer<String> progress;
    private final Figures details = new Figures();
    private final List<OverloadStage> stages = new ArrayList<>();
    private final List<ControlPlaneMonitor.Summary> controlPlanes = new ArrayList<>();
    private final List<Figures> timeline = new ArrayList<>();
    private long wrongAnswerCount;

    public OverloadBenchmark(FleetSettings settings, Plan plan, Consumer<String> progress) {
        checkArgument(settings.profile() == ClientProfile.BROWSER, "bench overload needs --profile browser");
        checkArgument(settings.warmupSeconds() >= 1, "warm-up is %s s; expected at least 1", settings.warmupSeconds());
        this.settings = settings;
        this.plan = plan;
        this.progress = progress;
    }

    public BenchmarkResult run(List<Limit> limits) throws IOException, InterruptedException, ExecutionException {
        for (Limit limit : limits) {
            progress.accept("Starting a fleet that is limited by its " + formatName(limit));
            // Seeding through the small uplinks would take minutes.
            try (Fleet fleet = Fleet.start(
                    settings.createClusterSpec()
                            .uplinkMbps(null)
                            .shieldUplinkMbps(null)
                            .originUplinkMbps(null),
                    EventLoops.create(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2)))) {
                measureFleet(fleet, limit);
            }
        }
        Figures figures = OverloadStage.summarizeWorst(stages)
                .putAll("", ControlPlaneMonitor.summarizeWorst(controlPlanes))
                .putCount("wrong_answers", wrongAnswerCount)
                .putCount("processors", Runtime.getRuntime().availableProcessors())
                .putCount("mirrors", settings.mirrorCount())
                .putCount("shields", settings.shieldCount())
                .putCount("seed", settings.dataset().seed())
                .putAll("", details);
        return new BenchmarkResult(figures, timeline, wrongAnswerCount);
    }

    private void measureFleet(Fleet fleet, Limit limit) throws IOException, InterruptedException, ExecutionException {
        List<ClusterNode> servers = fleet.cluster.getNodes().stream()
                .filter(ClusterNode::runsMirrorProgram)
                .toList();
        double originMbps = requireNonNullElse(settings.originUplinkMbps(), ORIGIN_UPLINK_MBPS);
        if (limit == Limit.UPLINKS) {
            double mirrorMbps = requireNonNullElse(settings.mirrorUplinkMbps(), MIRROR_UPLINK_MBPS);
            ToDoubleFunction<ClusterNode> uplinkMbps = node -> switch (node.role()) {
                case MIRROR -> mirrorMbps;
                case SHIELD -> requireNonNullElse(settings.shieldUplinkMbps(), mirrorMbps);
                case ORIGIN, WITNESS, ARCHIVER -> originMbps;
            };
            fleet.restartWithUplinks(fleet.cluster.getNodes(), uplinkMbps);
            double bytesPerSecond = servers.stream().mapToDouble(uplinkMbps).sum() * 1e6 / 8;
            measureStages(fleet, limit, bytesPerSecond / REFERENCE_BYTES_PER_LOOKUP, null);
            return;
        }
        fleet.restartWithUplinks(fleet.cluster.getOrigins(), _ -> originMbps);
        try (var processor = new SharedProcessor(fleet.cluster, servers, plan.competingProcessCount())) {
            double capacity =
                    plan.processorCapacity() == null ? measureCapacity(fleet, processor) : plan.processorCapacity();
            measureStages(fleet, limit, capacity, processor);
        }
    }

    /** Returns the best rate of timely answers among several closed loops. */
    private double measureCapacity(Fleet fleet, SharedProcessor processor)
            throws IOException, InterruptedException, ExecutionException {
        progress.accept("Measuring the processor's capacity");
        List<ReadTraffic.Stage> steps = new ArrayList<>();
        steps.add(new ReadTraffic.Stage(0, CALIBRATION_WARMUP_RATE, 0, MAX_STARTING_CLIENTS, true));
        int offsetSeconds = CALIBRATION_WARMUP_SECONDS;
        for (int concurrency : CALIBRATION_CONCURRENCIES) {
            steps.add(new ReadTraffic.Stage(offsetSeconds, CALIBRATION_ARRIVAL_RATE, 0, concurrency, false));
            offsetSeconds += CALIBRATION_STEP_SECONDS;
        }
        LoadSchedule schedule = LoadSchedule.startNow(0, offsetSeconds);
        var browsers = new OverloadBrowsers(fleet, settings, schedule);
        FutureTask<Boolean> confinement = confineAt(processor, schedule, CALIBRATION_WARMUP_SECONDS - 1);
        LoadReport report = fleet.runLoad(withStages(CALIBRATION_CLIENT_COUNT, steps), schedule, browsers);
        confinement.get();
        processor.releaseProcesses();
        wrongAnswerCount += report.countWrongAnswers();
        return steps.stream()
                .skip(1)
                .mapToLong(step -> schedule.startSecond() + step.offsetSeconds())
                .mapToDouble(second -> browsers.computeTimelyRate(report, second, second + CALIBRATION_STEP_SECONDS))
                .max()
                .orElseThrow();
    }

    private void measureStages(Fleet fleet, Limit limit, double capacity, @Nullable SharedProcessor processor)
            throws IOException, InterruptedException, ExecutionException {
        progress.accept("Offering %s times %.0f lookups/s".formatted(plan.multiples(), capacity));
        double normalRate = NORMAL_LOAD_SHARE * capacity;
        List<ReadTraffic.Stage> traffic = new ArrayList<>(List.of(
                new ReadTraffic.Stage(0, STARTING_LOAD_SHARE * capacity, 0, MAX_STARTING_CLIENTS, true),
                new ReadTraffic.Stage(settings.warmupSeconds(), normalRate, 0)));
        int firstOffset = settings.warmupSeconds() + NORMAL_SECONDS;
        int periodSeconds = settings.durationSeconds() + plan.recoverySeconds();
        int endOffset = firstOffset;
        for (int multiple : plan.multiples()) {
            traffic.add(new ReadTraffic.Stage(endOffset, multiple * capacity, 0));
            traffic.add(new ReadTraffic.Stage(endOffset + settings.durationSeconds(), normalRate, 0));
            endOffset += periodSeconds;
        }
        LoadSchedule schedule = LoadSchedule.startNow(0, endOffset);
        var browsers = new OverloadBrowsers(fleet, settings, schedule);
        FutureTask<Boolean> confinement = confineAt(processor, schedule, settings.warmupSeconds());
        LoadReport report;
        ControlPlaneMonitor.Summary controlPlane;
        long normalSecond = schedule.startSecond() + settings.warmupSeconds();
        try (var monitor = new ControlPlaneMonitor(fleet.cluster, normalSecond, schedule.startSecond() + endOffset)) {
            browsers.setPageListener(monitor::recordPage);
            report = fleet.runLoadDespiteDisturbances(
                    withStages(settings.traffic().clientCount(), traffic), schedule, browsers);
            controlPlane = monitor.finishMonitoring();
        }
        confinement.get();
        wrongAnswerCount += report.countWrongAnswers();
        timeline.addAll(report.listTimeline());
        controlPlanes.add(controlPlane);

        long firstSecond = schedule.startSecond() + firstOffset;
        IntervalStatistics normal =
                report.selectSeconds(normalSecond, firstSecond).getTotal();
        List<OverloadStage> measured = new ArrayList<>();
        for (int index = 0; index < plan.multiples().size(); index++) {
            long startSecond = firstSecond + (long) index * periodSeconds;
            measured.add(OverloadStage.measureStage(
                    report, browsers, startSecond, settings.durationSeconds(), plan.recoverySeconds(), capacity));
        }
        // An overloaded processor can exceed its calibration, because it batches more work.
        double bestRate = limit == Limit.UPLINKS
                ? capacity
                : measured.stream().mapToDouble(OverloadStage::timelyRate).reduce(capacity, Math::max);
        String prefix = formatName(limit) + "_";
        details.putRounded(prefix + "capacity", bestRate)
                .putCount(
                        prefix + "clients",
                        Math.min(browsers.countClients(), settings.traffic().clientCount()))
                .putRounded(prefix + "normal_bytes_per_lookup", normal.computePerLookup(LoadCounter.BYTES_RECEIVED))
                .putAll(prefix, ControlPlaneMonitor.summarizeWorst(List.of(controlPlane)));
        for (int index = 0; index < measured.size(); index++) {
            stages.add(measured.get(index).withCapacity(bestRate));
            details.putAll(
                    prefix + plan.multiples().get(index) + "x_",
                    OverloadStage.summarizeWorst(List.of(stages.getLast())));
        }
    }

    private FleetSettings withStages(int clientCount, List<ReadTraffic.Stage> trafficStages) {
        return settings.withTraffic(new ReadTraffic(
                trafficStages.getFirst().lookupsPerSecond(),
                clientCount,
                ReadTraffic.REFERENCE_COLD_SHARE,
                ReadTraffic.REFERENCE_NEW_SHARE,
                0,
                trafficStages,
                ReadTraffic.Pattern.REFERENCE));
    }

    private static FutureTask<Boolean> confineAt(
            @Nullable SharedProcessor processor, LoadSchedule schedule, int offsetSeconds) {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            if (processor != null) {
                schedule.waitForMeasuredShare((double) offsetSeconds / schedule.durationSeconds());
                processor.confineProcesses();
            }
            return true;
        });
        Thread.startVirtualThread(task);
        return task;
    }

    private static String formatName(Limit limit) {
        return limit.name().toLowerCase(Locale.ROOT);
    }
}
