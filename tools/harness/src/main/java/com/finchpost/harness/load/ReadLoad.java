package com.finchpost.harness.load;

import com.finchpost.client.CompanyPage;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.check.AnswerLog;
import com.finchpost.protocol.Limits;
import com.finchpost.transport.EventLoops;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop lookups with Poisson arrivals. A wait counts from the scheduled time, so it includes any lateness of the
 * generator itself. During the warm-up the rate and the population grow gradually, which gives the JIT compiler time.
 */
public final class ReadLoad {
    /** Ends every lookup, so it also limits the backlog to the arrivals of 10 s. */
    private static final long DEADLINE_NANOS = Duration.ofSeconds(10).toNanos();

    /** An arrival that the generator delays for longer fails, because starting it would only prolong the overload. */
    private static final long MAX_ARRIVAL_DELAY_NANOS = Duration.ofSeconds(9).toNanos();

    private static final double RAMP_SHARE_OF_WARMUP = 0.7;
    private static final double INITIAL_RATE_SHARE = 0.01;

    /** Builds the population. Much more would overload the fleet with handshakes before the measurement. */
    private static final double RAMP_NEW_SHARE = 0.03;

    /** Browsing traffic has no new clients after the ramp. */
    private static final double BROWSING_RAMP_NEW_SHARE = 0.1;

    private static final int MIN_RAMP_CONCURRENCY = 16;
    private static final double MAX_RAMP_WAIT_SECONDS = 0.25;

    private final Dataset dataset;
    private final ReadTraffic traffic;
    private final LoadSchedule schedule;
    private final LoadRecorder recorder;
    private final AnswerLog answers = new AnswerLog();
    private final RandomGenerator random = new SplittableRandom();
    private final Semaphore finishedLookups = new Semaphore(0);

    /** The scheduled time of the next arrival, after the schedule's start. Infinite while there is none. */
    private volatile long nextArrivalOffsetNanos = Long.MAX_VALUE;

    /** {@code minVersion} is the highest version that the client had returned when the lookup started. */
    private record Lookup(
            ClientPopulation.Selection selection,
            int rank,
            boolean absent,
            long minVersion,
            long scheduledNanos,
            long second) {}

    private ReadLoad(Dataset dataset, ReadTraffic traffic, LoadSchedule schedule) {
        this.dataset = dataset;
        this.traffic = traffic;
        this.schedule = schedule;
        recorder = new LoadRecorder(schedule);
    }

    /**
     * Blocks until the schedule and its last lookup have ended.
     *
     * @param eventLoops those of the clients
     * @param editLimit a bound above the index of every edit that is ever written to the network
     */
    public static LoadResult run(
            Dataset dataset,
            ReadTraffic traffic,
            LoadSchedule schedule,
            SimulatedClient.Factory clients,
            EventLoops eventLoops,
            long editLimit)
            throws IOException, InterruptedException {
        ReadLoad load = new ReadLoad(dataset, traffic, schedule);
        try (ClientPopulation population = new ClientPopulation(clients, load.recorder);
                var monitor =
                        new GeneratorMonitor(load.recorder, InstantSource.system(), load::measureArrivalDelayNanos)) {
            monitor.start();
            load.finishedLookups.acquire(load.scheduleLookups(
                    population, new ArrivalThrottle(traffic.computeMaxRate(), eventLoops.getGroup())));
        }
        return LoadResult.ofReads(
                dataset, load.recorder, load.answers.compact(dataset, editLimit, clients.getFilter()));
    }

    private int scheduleLookups(ClientPopulation population, ArrivalThrottle throttle)
            throws IOException, InterruptedException {
        int lookupCount = 0;
        // A generator that starts late joins the warm-up in progress.
        double firstOffsetSeconds =
                Math.clamp((System.nanoTime() - schedule.startNanos()) / 1e9, 0, schedule.warmupSeconds());
        for (double offsetSeconds = firstOffsetSeconds; offsetSeconds < schedule.getTotalSeconds(); ) {
            double rampSeconds = RAMP_SHARE_OF_WARMUP * schedule.warmupSeconds();
            double progress = offsetSeconds >= rampSeconds ? 1 : offsetSeconds / rampSeconds;
            nextArrivalOffsetNanos = (long) (offsetSeconds * 1e9);
            long scheduledNanos = schedule.startNanos() + nextArrivalOffsetNanos;
            LoadSchedule.waitUntil(scheduledNanos);

            ReadTraffic.Stage stage = traffic.findStage(offsetSeconds - schedule.warmupSeconds());
            double rate = stage.lookupsPerSecond() * Math.max(progress, INITIAL_RATE_SHARE);
            int pendingCount = lookupCount - finishedLookups.availablePermits();
            if (pendingCount >= stage.maxConcurrency()) {
                offsetSeconds += random.nextExponential() / rate;
                continue;
            }
            // The ramp skips arrivals too: a backlog from interpreted code would last into the measured interval.
            if (!throttle.awaitAdmission(scheduledNanos + MAX_ARRIVAL_DELAY_NANOS)) {
                recorder.getSecond(schedule.startSecond() + (long) offsetSeconds)
                        .recordFailure(drawClientClass(false));
            } else if (progress == 1 || pendingCount <= MIN_RAMP_CONCURRENCY + rate * MAX_RAMP_WAIT_SECONDS) {
                startLookup(
                        selectClient(population, stage, progress < 1),
                        stage.hotShare(),
                        scheduledNanos,
                        schedule.startSecond() + (long) offsetSeconds);
                lookupCount++;
            }
            offsetSeconds += random.nextExponential() / rate;
        }
        nextArrivalOffsetNanos = Long.MAX_VALUE;
        return lookupCount;
    }

    private long measureArrivalDelayNanos() {
        return LongMath.saturatedSubtract(System.nanoTime() - schedule.startNanos(), nextArrivalOffsetNanos);
    }

    private ClientPopulation.Selection selectClient(
            ClientPopulation population, ReadTraffic.Stage stage, boolean isRamp) throws IOException {
        if (stage.addsClients() && population.getSize() < traffic.clientCount()) {
            return population.selectClient(ClientClass.NEW, traffic.clientCount(), random);
        }
        if (traffic.pattern() == ReadTraffic.Pattern.REFERENCE) {
            return population.selectClient(drawClientClass(isRamp), traffic.clientCount(), random);
        }
        boolean addsClient =
                isRamp && population.getSize() < traffic.clientCount() && random.nextDouble() < BROWSING_RAMP_NEW_SHARE;
        return addsClient || population.getSize() == 0
                ? population.selectClient(ClientClass.NEW, traffic.clientCount(), random)
                : population.resumeClient(ReadTraffic.drawBrowsingGap(random), random);
    }

    private ClientClass drawClientClass(boolean isRamp) {
        if (isRamp && random.nextDouble() < RAMP_NEW_SHARE) {
            return ClientClass.NEW;
        }
        double draw = random.nextDouble();
        if (draw < traffic.newShare()) {
            return ClientClass.NEW;
        }
        return draw < traffic.newShare() + traffic.coldShare() ? ClientClass.COLD : ClientClass.WARM;
    }

    private void startLookup(ClientPopulation.Selection selection, double hotShare, long scheduledNanos, long second) {
        boolean hot = random.nextDouble() < hotShare;
        boolean absent = !hot && random.nextDouble() < ReadTraffic.ABSENCE_SHARE;
        int rank = hot ? 0 : dataset.sampleRank(random);
        ClientPopulation.Member member = selection.member();
        var lookup = new Lookup(selection, rank, absent, member.highestVersion().get(), scheduledNanos, second);
        member.pendingCount().incrementAndGet();
        var _ = member.client()
                .lookup()
                .apply(absent ? dataset.getAbsentCompany(rank) : dataset.getCompany(rank))
                .orTimeout(scheduledNanos + DEADLINE_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS)
                .whenComplete((page, _) -> {
                    recordOutcome(lookup, page);
                    if (selection.clientClass() != ClientClass.WARM) {
                        member.warmingUp().set(false);
                    }
                    member.pendingCount().decrementAndGet();
                    finishedLookups.release();
                });
    }

    private void recordOutcome(Lookup lookup, @Nullable CompanyPage page) {
        long waitNanos = System.nanoTime() - lookup.scheduledNanos();
        IntervalStatistics statistics = recorder.getSecond(lookup.second());
        if (page == null || waitNanos > DEADLINE_NANOS) {
            statistics.recordFailure(lookup.selection().clientClass());
        } else {
            statistics.recordWait(lookup.selection().clientClass(), waitNanos);
        }
        if (page != null) {
            checkAnswer(lookup, page);
        }
    }

    private void checkAnswer(Lookup lookup, CompanyPage page) {
        lookup.selection().member().highestVersion().accumulateAndGet(page.version(), Math::max);
        boolean stale = System.currentTimeMillis() - page.signedAt().toEpochMilli() > Limits.MAX_ROOT_AGE_MILLIS;
        boolean hasRecords = page.score() != null || !page.reviews().isEmpty();
        if (stale || page.version() < lookup.minVersion() || (lookup.absent() && hasRecords)) {
            recorder.recordWrongAnswer(lookup.second());
        } else if (!lookup.absent()) {
            answers.recordAnswer(lookup.rank(), page);
        }
    }
}
