package com.finchpost.benchmark.network;

import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.IntervalStatistics;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * The clients' side of one overload and the recovery from it.
 *
 * @param timelyRate answers per second from mirrors and shields within {@link OverloadBrowsers#MAX_TIMELY_WAIT}
 * @param originAttempts per lookup, without {@code starvedOriginAttempts}
 * @param starvedOriginAttempts per lookup: those of clients without an answer for 30 s
 * @param recoverySeconds infinite if service was not normal at the end
 * @param overlapShare lookups of a client that had another one pending, which a larger population would lower
 * @param generatorDelayMillis the mean of the worst second
 * @param isDisturbed whether the generator stalled, lacked descriptors or saw a clock step at any time of the run
 */
record OverloadStage(
        double capacity,
        double timelyRate,
        double successRatio,
        double attempts,
        double originAttempts,
        double starvedOriginAttempts,
        double handshakes,
        double recoverySeconds,
        double overlapShare,
        double generatorDelayMillis,
        boolean isDisturbed) {
    /** A second is normal if this share of its lookups is timely. */
    private static final double MIN_NORMAL_TIMELY_SHARE = 0.95;

    private static final double MAX_GENERATOR_DELAY_MILLIS = 100;

    static OverloadStage measureStage(
            LoadReport report,
            OverloadBrowsers browsers,
            long startSecond,
            int overloadSeconds,
            int recoverySeconds,
            double capacity) {
        long recoverySecond = startSecond + overloadSeconds;
        long endSecond = recoverySecond + recoverySeconds;
        IntervalStatistics overload =
                report.selectSeconds(startSecond, recoverySecond).getTotal();
        LoadReport period = report.selectSeconds(startSecond, endSecond);
        IntervalStatistics total = period.getTotal();
        double lookupCount = overload.countLookups(ClientClass.values());
        // Attempts continue after the overload, so all count, except one for each lookup of the recovery.
        double attemptCount = total.getCount(LoadCounter.LOOKUP_ATTEMPTS)
                + total.getCount(LoadCounter.TIME_ATTEMPTS)
                - (total.countLookups(ClientClass.values()) - lookupCount);
        long starvedCount = browsers.countStarvedOriginAttempts(startSecond, endSecond);
        long normalSecond = LongStream.range(recoverySecond, endSecond)
                .filter(second ->
                        !isNormal(report.selectSeconds(second, second + 1).getTotal()))
                .map(second -> second + 1)
                .max()
                .orElse(recoverySecond);
        return new OverloadStage(
                capacity,
                browsers.computeTimelyRate(report, startSecond, recoverySecond),
                1 - overload.computePerLookup(LoadCounter.FAILED_LOOKUPS),
                attemptCount / lookupCount,
                (total.getCount(LoadCounter.ORIGIN_ATTEMPTS) - starvedCount) / lookupCount,
                starvedCount / lookupCount,
                total.getCount(LoadCounter.HANDSHAKES) / lookupCount,
                normalSecond == endSecond ? Double.POSITIVE_INFINITY : normalSecond - recoverySecond,
                browsers.countOverlappingLookups(startSecond, recoverySecond) / lookupCount,
                period.findWorstWindow(1, second -> second.getCount(LoadCounter.GENERATOR_DELAY_MILLIS)),
                !report.listDisturbances().isEmpty());
    }

    OverloadStage withCapacity(double newCapacity) {
        return new OverloadStage(
                newCapacity,
                timelyRate,
                successRatio,
                attempts,
                originAttempts,
                starvedOriginAttempts,
                handshakes,
                recoverySeconds,
                overlapShare,
                generatorDelayMillis,
                isDisturbed);
    }

    /** Returns the worst value of each figure among {@code stages}. */
    static Figures summarizeWorst(List<OverloadStage> stages) {
        double generatorDelayMillis = findMax(stages, OverloadStage::generatorDelayMillis);
        return new Figures()
                .putRounded("timely_goodput_ratio", -findMax(stages, stage -> -stage.timelyRate / stage.capacity))
                .putRounded("success_ratio", -findMax(stages, stage -> -stage.successRatio))
                .putRounded("attempts_per_lookup", findMax(stages, OverloadStage::attempts))
                .putRounded("origin_attempts_per_lookup", findMax(stages, OverloadStage::originAttempts))
                .putRounded("starved_origin_attempts_per_lookup", findMax(stages, OverloadStage::starvedOriginAttempts))
                .putRounded("handshakes_per_lookup", findMax(stages, OverloadStage::handshakes))
                .putRounded("recovery_s", findMax(stages, OverloadStage::recoverySeconds))
                .putRounded("overlap_share", findMax(stages, OverloadStage::overlapShare))
                .putRounded("generator_delay_ms", generatorDelayMillis)
                .putBoolean(
                        "generator_kept_up",
                        generatorDelayMillis <= MAX_GENERATOR_DELAY_MILLIS
                                && stages.stream().noneMatch(OverloadStage::isDisturbed));
    }

    private static boolean isNormal(IntervalStatistics second) {
        return second.countAnswersWithin(OverloadBrowsers.MAX_TIMELY_WAIT)
                >= MIN_NORMAL_TIMELY_SHARE * second.countLookups(ClientClass.values());
    }

    private static double findMax(List<OverloadStage> stages, ToDoubleFunction<OverloadStage> figure) {
        return stages.stream().mapToDouble(figure).max().orElseThrow();
    }
}
