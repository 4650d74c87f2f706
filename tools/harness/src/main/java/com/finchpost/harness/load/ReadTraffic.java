package com.finchpost.harness.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The lookups of one generator. Each share is a fraction of all lookups.
 *
 * @param hotShare lookups of the most popular company, on top of its Zipf share
 * @param stages changes of {@code lookupsPerSecond} and {@code hotShare} during the measured interval
 */
public record ReadTraffic(
        double lookupsPerSecond,
        int clientCount,
        double coldShare,
        double newShare,
        double hotShare,
        List<Stage> stages,
        Pattern pattern) {
    public static final double REFERENCE_COLD_SHARE = 0.10;
    public static final double REFERENCE_NEW_SHARE = 0.02;
    static final double ABSENCE_SHARE = 0.25;

    private static final double MEDIAN_GAP_MILLIS = 60_000;

    /** Of the gaps, 61% exceed 30 s, 18% 10 minutes, and 11% 22 minutes. This is an assumption about shoppers. */
    private static final double GAP_LOG_DEVIATION = 2.5;

    private static final double MAX_GAP_MILLIS = Duration.ofDays(30).toMillis();

    /** What decides the state of a lookup's client. */
    public enum Pattern {
        /** {@code coldShare} and {@code newShare}. */
        REFERENCE,
        /** The log-normal gap since the client's previous lookup. */
        BROWSING
    }

    /**
     * The traffic from {@code offsetSeconds} after the warm-up until the next stage.
     *
     * @param maxConcurrency arrivals are skipped while this many lookups are pending, which makes the load closed-loop
     * @param addsClients whether every lookup comes from a new client until the population is complete
     */
    public record Stage(
            int offsetSeconds, double lookupsPerSecond, double hotShare, int maxConcurrency, boolean addsClients) {
        /** Creates an open-loop stage. */
        public Stage(int offsetSeconds, double lookupsPerSecond, double hotShare) {
            this(offsetSeconds, lookupsPerSecond, hotShare, Integer.MAX_VALUE, false);
        }

        public Stage {
            checkArgument(offsetSeconds >= 0, "stage offset is %s s; expected at least 0", offsetSeconds);
            checkArgument(lookupsPerSecond > 0, "rate is %s; expected a positive number", lookupsPerSecond);
            checkArgument(hotShare >= 0 && hotShare <= 1, "hot share is %s; expected 0 to 1", hotShare);
        }
    }

    public ReadTraffic {
        var _ = new Stage(0, lookupsPerSecond, hotShare);
        checkArgument(clientCount >= 1, "client count is %s; expected at least 1", clientCount);
        checkArgument(
                coldShare >= 0 && newShare >= 0 && coldShare + newShare <= 1,
                "cold share %s and new share %s must be fractions that sum to at most 1",
                coldShare,
                newShare);
        checkArgument(
                Comparators.isInStrictOrder(stages, Comparator.comparingInt(Stage::offsetSeconds)),
                "stages are %s; expected increasing offsets",
                stages);
    }

    public ReadTraffic(double lookupsPerSecond, int clientCount, double coldShare, double newShare, double hotShare) {
        this(lookupsPerSecond, clientCount, coldShare, newShare, hotShare, List.of(), Pattern.REFERENCE);
    }

    public static ReadTraffic ofReference(double lookupsPerSecond, int clientCount) {
        return new ReadTraffic(lookupsPerSecond, clientCount, REFERENCE_COLD_SHARE, REFERENCE_NEW_SHARE, 0);
    }

    public ReadTraffic withPattern(Pattern newPattern) {
        return new ReadTraffic(lookupsPerSecond, clientCount, coldShare, newShare, hotShare, stages, newPattern);
    }

    double computeMaxRate() {
        return stages.stream().mapToDouble(Stage::lookupsPerSecond).reduce(lookupsPerSecond, Math::max);
    }

    static Duration drawBrowsingGap(RandomGenerator random) {
        double millis = MEDIAN_GAP_MILLIS * Math.exp(GAP_LOG_DEVIATION * random.nextGaussian());
        return Duration.ofMillis((long) Math.min(millis, MAX_GAP_MILLIS));
    }

    /** Returns the traffic at {@code offsetSeconds} after the warm-up, which is negative during the warm-up. */
    Stage findStage(double offsetSeconds) {
        return stages.reversed().stream()
                .filter(stage -> stage.offsetSeconds() <= offsetSeconds)
                .findFirst()
                .orElseGet(() -> new Stage(0, lookupsPerSecond, hotShare));
    }
}
