package com.finchpost.origin.time;

import static com.finchpost.replica.time.Holdover.ELAPSED_MILLIS_PER_SLEW_MILLI;
import static com.finchpost.replica.time.Holdover.TOLERANCE_MILLIS;

import com.finchpost.replica.time.Holdover;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The median of a majority's wall clocks, extrapolated on this node's monotonic clock, so that reading it needs no
 * round trip. One wrong clock cannot move it, and it never decreases. Thread-safe; no I/O.
 */
public final class ClusterClock {
    private static final long MAX_SAMPLE_AGE_MILLIS = 3_000;

    /** When the median steps back, time slows to this rate until they meet. If it stopped, no root would expire. */
    private static final double MIN_RATE = 0.99;

    private final InstantSource wallClock;
    private final LongSupplier monotonicMillis;
    private final LongSupplier rawMillis;

    @GuardedBy("this")
    private final Map<String, Sample> samples = new HashMap<>();

    @GuardedBy("this")
    private @Nullable Reading lastMedian;

    /** The latest median, unless the clocks have since disagreed in a way that it cannot resolve. */
    @GuardedBy("this")
    private @Nullable Reading holdover;

    /** The members whose latest compared sample disagreed with the median. */
    @GuardedBy("this")
    private final Set<String> outlierIds = new HashSet<>();

    /** How far cluster time is ahead of the median, after that has stepped back. */
    @GuardedBy("this")
    private double excessMillis;

    /** The highest time that was read or sealed. */
    @GuardedBy("this")
    private long floorMillis;

    /** The last cluster time, while this node may hold over from it. */
    @GuardedBy("this")
    private @Nullable Holdover lastTime;

    /** Written under the lock. */
    private volatile Reading lowerBound;

    /** Like {@link #lastTime}, but never cleared. Written under the lock. */
    private volatile @Nullable Holdover lastKnownTime;

    /** A member's wall clock and, if it has a recent one, its extrapolated median. */
    public record Report(long wallMillis, @Nullable Long holdoverMillis) {}

    private record Sample(String memberId, Report report, long monotonicMillis, long localWallMillis) {
        long extrapolateTo(long nowMonotonicMillis) {
            return report.wallMillis() + nowMonotonicMillis - monotonicMillis;
        }
    }

    private record Reading(long timeMillis, long monotonicMillis) {
        long extrapolateTo(long nowMonotonicMillis, double rate) {
            return timeMillis + (long) ((nowMonotonicMillis - monotonicMillis) * rate);
        }
    }

    /** {@code rawMillis} is a monotonic clock that no time daemon slews. */
    public ClusterClock(InstantSource wallClock, LongSupplier monotonicMillis, LongSupplier rawMillis) {
        this.wallClock = wallClock;
        this.monotonicMillis = monotonicMillis;
        this.rawMillis = rawMillis;
        lowerBound = new Reading(0, monotonicMillis.getAsLong());
    }

    public synchronized Report createReport() {
        long now = monotonicMillis.getAsLong();
        return new Report(
                wallClock.millis(),
                holdover == null || now - holdover.monotonicMillis() > MAX_SAMPLE_AGE_MILLIS
                        ? null
                        : holdover.extrapolateTo(now, 1));
    }

    /** Records a member's report, dated at the middle of the round trip that has just ended. */
    synchronized void recordReport(String memberId, Report report, long roundTripMillis) {
        long ageMillis = roundTripMillis / 2;
        samples.put(
                memberId,
                new Sample(memberId, report, monotonicMillis.getAsLong() - ageMillis, wallClock.millis() - ageMillis));
    }

    /** Ensures that later readings are at least {@code timeMillis}, such as a timestamp that another node sealed. */
    public synchronized void raiseLowerBound(long timeMillis) {
        long now = monotonicMillis.getAsLong();
        floorMillis = Math.max(floorMillis, timeMillis);
        if (timeMillis > lowerBound.extrapolateTo(now, MIN_RATE)) {
            lowerBound = new Reading(timeMillis, now);
        }
    }

    /** Returns the latest known cluster time, extrapolated, or else the wall clock. Lock-free, and not fit for signing. */
    public long estimateMillis() {
        return lowerBound.timeMillis() == 0
                ? wallClock.millis()
                : lowerBound.extrapolateTo(monotonicMillis.getAsLong(), MIN_RATE);
    }

    /** Returns the wall clock without its last known error, and without any set-back since. Lock-free, and not fit for signing. */
    public Instant readCorrectedWallClock() {
        Holdover known = lastKnownTime;
        Instant wall = wallClock.instant();
        if (known == null) {
            return wall;
        }
        long carriedMillis = known.timeMillis() + monotonicMillis.getAsLong() - known.monotonicMillis();
        // A wall clock that agrees has no error any more.
        return Math.abs(wall.toEpochMilli() - carriedMillis) <= TOLERANCE_MILLIS
                ? wall
                : Instant.ofEpochMilli(
                        Math.max(carriedMillis, wall.toEpochMilli() + known.timeMillis() - known.wallMillis()));
    }

    /** Returns cluster time, or empty unless recent reports from a majority of {@code memberIds} determine it. */
    synchronized OptionalLong readMillis(List<String> memberIds) {
        long now = monotonicMillis.getAsLong();
        samples.keySet().retainAll(memberIds);
        List<Sample> recent = samples.values().stream()
                .filter(sample -> isRecent(sample, now))
                .toList();
        if (recent.size() <= memberIds.size() / 2) {
            return OptionalLong.empty();
        }
        OptionalLong median = computeMedian(recent, now);
        if (median.isEmpty()) {
            // Both are extrapolated on the local clock, which may be the wrong one.
            holdover = null;
            lastTime = null;
            return median;
        }
        holdover = new Reading(median.getAsLong(), now);
        if (isContested(holdover, recent)) {
            lastTime = null;
            return OptionalLong.empty();
        }
        for (Sample sample : recent) {
            if (isOutlier(sample, holdover)) {
                outlierIds.add(sample.memberId());
            } else {
                outlierIds.remove(sample.memberId());
            }
        }
        advanceFloor(holdover);
        lowerBound = new Reading(floorMillis, now);
        lastTime = new Holdover(floorMillis, now, wallClock.millis(), rawMillis.getAsLong());
        lastKnownTime = lastTime;
        return OptionalLong.of(floorMillis);
    }

    /**
     * A pause that both of a node's clocks miss also delays its holdover, so the other clock seems to have stepped forward.
     * An outlier is therefore outvoted only if its own holdover disproves it or, without one, if it is behind.
     */
    private static boolean isContested(Reading median, List<Sample> recent) {
        long opposingCount = recent.stream()
                .filter(sample -> isOutlier(sample, median))
                .filter(sample -> {
                    Long reported = sample.report().holdoverMillis();
                    return reported == null
                            ? sample.extrapolateTo(median.monotonicMillis()) > median.timeMillis()
                            : Math.abs(reported - sample.report().wallMillis()) <= TOLERANCE_MILLIS;
                })
                .count();
        return 2 * opposingCount >= recent.size();
    }

    private static boolean isOutlier(Sample sample, Reading median) {
        return Math.abs(sample.extrapolateTo(median.monotonicMillis()) - median.timeMillis()) > TOLERANCE_MILLIS;
    }

    /** The median measures the elapsed time, because the local rate may be wrong. The local clock only bridges a step. */
    @GuardedBy("this")
    private void advanceFloor(Reading median) {
        if (lastMedian != null) {
            long progressMillis = median.timeMillis() - lastMedian.timeMillis();
            long localMillis = median.monotonicMillis() - lastMedian.monotonicMillis();
            boolean isStep = progressMillis < -TOLERANCE_MILLIS || progressMillis > localMillis + TOLERANCE_MILLIS;
            long elapsedMillis = isStep ? localMillis : progressMillis;
            excessMillis = Math.max(0, excessMillis + elapsedMillis * MIN_RATE - progressMillis);
        }
        lastMedian = median;
        // Time stands still for a smaller difference, so that the jitter of samples does not accumulate.
        if (floorMillis - median.timeMillis() - excessMillis > TOLERANCE_MILLIS) {
            excessMillis = (double) (floorMillis - median.timeMillis());
        }
        floorMillis = Math.max(floorMillis, median.timeMillis() + (long) excessMillis);
    }

    /**
     * Returns a time that is not before the present: cluster time or, without a majority, the last one carried forward.
     * Empty if there was none in the last 10 minutes, or this node's two clocks have disagreed since.
     */
    synchronized OptionalLong readUpperBoundMillis(List<String> memberIds) {
        OptionalLong clusterMillis = readMillis(memberIds);
        if (clusterMillis.isPresent() || lastTime == null) {
            return clusterMillis;
        }
        OptionalLong upperBound =
                lastTime.computeUpperBound(monotonicMillis.getAsLong(), wallClock.millis(), rawMillis.getAsLong());
        if (upperBound.isEmpty()) {
            lastTime = null;
        }
        return upperBound;
    }

    /** The monotonic clock stops while a machine is suspended, so the wall clock must confirm a sample's age. */
    private boolean isRecent(Sample sample, long now) {
        long ageMillis = now - sample.monotonicMillis();
        return ageMillis <= MAX_SAMPLE_AGE_MILLIS
                && Math.abs(wallClock.millis() - sample.localWallMillis() - ageMillis) <= TOLERANCE_MILLIS;
    }

    @GuardedBy("this")
    private OptionalLong computeMedian(List<Sample> recent, long now) {
        List<Sample> sorted = recent.stream()
                .sorted(Comparator.comparingLong(sample -> sample.extrapolateTo(now)))
                .toList();
        List<Sample> middle = sorted.subList((sorted.size() - 1) / 2, sorted.size() / 2 + 1);
        long lower = middle.getFirst().extrapolateTo(now);
        long upper = middle.getLast().extrapolateTo(now);
        if (upper - lower <= TOLERANCE_MILLIS) {
            return OptionalLong.of(lower + (upper - lower) / 2);
        }
        // The clock that would break the tie is absent. An earlier median reveals a step, but not a drift.
        Reading reference = findHoldover(recent);
        if (reference == null) {
            return OptionalLong.empty();
        }
        long maxErrorMillis = TOLERANCE_MILLIS + (now - reference.monotonicMillis()) / ELAPSED_MILLIS_PER_SLEW_MILLI;
        List<Sample> plausible = new ArrayList<>(middle);
        plausible.removeIf(
                sample -> Math.abs(sample.extrapolateTo(now) - reference.extrapolateTo(now, 1)) > maxErrorMillis);
        if (plausible.size() > 1) {
            Set<String> excludedIds = Set.copyOf(outlierIds);
            plausible.removeIf(sample -> excludedIds.contains(sample.memberId()));
        }
        return plausible.size() == 1 ? OptionalLong.of(plausible.getFirst().extrapolateTo(now)) : OptionalLong.empty();
    }

    /** Ignores a peer's holdover that is behind the local wall clock, because that peer may have been paused. */
    @GuardedBy("this")
    private @Nullable Reading findHoldover(List<Sample> recent) {
        if (holdover != null) {
            return holdover;
        }
        for (Sample sample : recent) {
            Long reported = sample.report().holdoverMillis();
            if (reported != null && sample.localWallMillis() - reported <= TOLERANCE_MILLIS) {
                return new Reading(reported, sample.monotonicMillis());
            }
        }
        return null;
    }
}
