package com.finchpost.origin.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.transport.RawClock;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long TEN_MINUTES = 600_000;
    private static final List<String> THREE = List.of("0", "1", "2");
    private static final List<String> FIVE = List.of("0", "1", "2", "3", "4");

    private long elapsedMillis;
    private long localSkewMillis;
    /** The error that a wrong rate has added to both local clocks. */
    private long driftMillis;

    private boolean isRawClockSlewed = true;

    private final ClusterClock clock = new ClusterClock(
            () -> Instant.ofEpochMilli(getTrueMillis() + localSkewMillis + driftMillis),
            () -> elapsedMillis + driftMillis,
            () -> elapsedMillis + (isRawClockSlewed ? driftMillis : 0));

    @Test
    void wrongLocalClockDoesNotMoveClusterTime() {
        for (long skewMillis : List.of(TEN_MINUTES, -TEN_MINUTES)) {
            localSkewMillis = skewMillis;
            reportSkews(skewMillis, 0, 0);
            assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
            reportSkews(skewMillis, 0, 0, 0);
            assertThat(clock.readMillis(FIVE)).hasValue(getTrueMillis());
        }
    }

    @Test
    void minorityOrExpiredSamplesGiveNoTime() {
        reportSkews(0, 0);
        assertThat(clock.readMillis(FIVE)).isEmpty();
        assertThat(clock.readMillis(THREE)).isPresent();
        elapsedMillis += 3_001;
        assertThat(clock.readMillis(THREE)).isEmpty();
    }

    @Test
    void earlierMedianSelectsBetweenTwoDisagreeingClocks() {
        reportSkews(0, 0, 0);
        assertThat(clock.readMillis(THREE)).isPresent();
        for (long skewMillis : List.of(TEN_MINUTES, -TEN_MINUTES)) {
            elapsedMillis += 3_600_000;
            reportSkews(skewMillis, 0);
            reportOutvotedClock(skewMillis);
            assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
        }
    }

    @Test
    void restartedNodeNeedsPeerHoldoverWhenTwoClocksDisagree() {
        reportSkews(TEN_MINUTES, 0);
        assertThat(clock.readMillis(THREE)).isEmpty();
        reportOutvotedClock(TEN_MINUTES);
        assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
    }

    @Test
    void restartedNodeWithASlowClockAdoptsThePeerHoldover() {
        localSkewMillis = -TEN_MINUTES;
        clock.recordReport("0", clock.createReport(), 0);
        clock.recordReport("1", new ClusterClock.Report(getTrueMillis(), getTrueMillis()), 0);
        assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
    }

    @ParameterizedTest
    @CsvSource({"3000, true", "320000, true", "3000, false", "320000, false"})
    void pausedNodeSetsNoClusterTimeUntilTheThirdReturns(long pauseMillis, boolean restartsPeer) {
        ClusterClock peer = createCorrectClock();
        exchangeReports(peer);
        assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
        assertThat(peer.readMillis(THREE)).hasValue(getTrueMillis());
        elapsedMillis += pauseMillis;
        driftMillis -= pauseMillis;
        peer = restartsPeer ? createCorrectClock() : peer;
        for (int sample = 0; sample < 100; sample++) {
            advanceWithDrift(0);
            exchangeReports(peer);
            assertThat(clock.readUpperBoundMillis(THREE)).isEmpty();
            assertThat(peer.readUpperBoundMillis(THREE)).isEmpty();
        }
        for (ClusterClock member : List.of(clock, peer)) {
            member.recordReport("2", createCorrectClock().createReport(), 0);
            assertThat(member.readMillis(THREE)).hasValue(getTrueMillis());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {TEN_MINUTES, -TEN_MINUTES})
    void steppedClockLosesAgainstARunningOrRestartedPeer(long stepMillis) {
        ClusterClock peer = createCorrectClock();
        exchangeReports(peer);
        assertThat(clock.readMillis(THREE)).isPresent();
        assertThat(peer.readMillis(THREE)).isPresent();
        localSkewMillis = stepMillis;
        for (ClusterClock other : List.of(peer, createCorrectClock())) {
            advanceWithDrift(0);
            exchangeReports(other);
            assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
            assertThat(other.readMillis(THREE)).hasValue(getTrueMillis());
        }
    }

    /** Expected failure (docs/known-issues.md): until its next samples, the node's readings equal those before the pause. */
    @Test
    void resumedNodeSignsNoTimeFromBeforeItsPause() {
        reportSkews(0, 0, 0);
        assertThat(clock.readMillis(THREE)).isPresent();
        elapsedMillis += TEN_MINUTES;
        driftMillis -= TEN_MINUTES;
        long upperBoundMillis = clock.readUpperBoundMillis(THREE).orElse(Long.MAX_VALUE);
        assertThrows(AssertionError.class, () -> assertThat(upperBoundMillis).isGreaterThanOrEqualTo(getTrueMillis()));
    }

    @Test
    void majoritySteppingBackSlowsTimeWithoutStoppingIt() {
        reportSkews(0, 0, 0);
        long beforeMillis = clock.readMillis(THREE).orElseThrow();
        elapsedMillis += 100_000;
        reportSkews(-TEN_MINUTES, -TEN_MINUTES, -TEN_MINUTES);
        assertThat(clock.readMillis(THREE)).hasValue(beforeMillis + 99_000);
    }

    @Test
    void suspensionInvalidatesSamples() {
        reportSkews(0, 0, 0);
        localSkewMillis += TEN_MINUTES;
        assertThat(clock.readMillis(THREE)).isEmpty();
    }

    @Test
    void holdoverBoundsThePresentForTenMinutesButDatesNoVersion() {
        localSkewMillis = -TEN_MINUTES;
        assertThat(clock.readUpperBoundMillis(THREE)).isEmpty();
        reportSkews(localSkewMillis, 0, 0);
        assertThat(clock.readUpperBoundMillis(THREE)).hasValue(getTrueMillis());
        elapsedMillis += TEN_MINUTES - 1_000;
        localSkewMillis += 1_000;
        assertThat(clock.readUpperBoundMillis(THREE)).hasValue(getTrueMillis() + 1_000 + 300);
        assertThat(clock.readMillis(THREE)).isEmpty();
        elapsedMillis += 1;
        assertThat(clock.readUpperBoundMillis(THREE)).isEmpty();
    }

    @Test
    void divergenceEndsTheHoldoverUntilAMajorityReturns() {
        for (long stepMillis : List.of(2_001L, -2_001L)) {
            reportSkews(0, 0, 0);
            assertThat(clock.readUpperBoundMillis(THREE)).isPresent();
            elapsedMillis += 10_000;
            localSkewMillis = stepMillis;
            assertThat(clock.readUpperBoundMillis(THREE)).isEmpty();
            localSkewMillis = 0;
            assertThat(clock.readUpperBoundMillis(THREE)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {41, -41, 500})
    void wrongLocalRateDoesNotMoveClusterTime(long driftPerSampleMillis) {
        for (int sample = 0; sample < 2_000; sample++) {
            advanceWithDrift(driftPerSampleMillis);
            reportSkews(driftMillis, 0, 0);
            assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 41, -41, 500})
    void twoClocksThatDriftApartGiveNoTimeUntilTheThirdReturns(long driftPerSampleMillis) {
        for (int sample = 0; sample < 5_000; sample++) {
            advanceWithDrift(driftPerSampleMillis);
            reportSkews(driftMillis, 0);
            assertThat(clock.readMillis(THREE).isPresent()).isEqualTo(Math.abs(driftMillis) <= 2_000);
            assertThat(clock.readUpperBoundMillis(THREE)).isEqualTo(clock.readMillis(THREE));
        }
        reportSkews(driftMillis, 0, 0);
        assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
    }

    @Test
    void clockThatWasTheOutlierOfThreeLosesAgainstTheRemainingOne() {
        localSkewMillis = 5_000;
        reportSkews(5_000, 0, 0);
        assertThat(clock.readMillis(THREE)).isPresent();
        elapsedMillis += TEN_MINUTES;
        driftMillis += 30_000;
        reportSkews(5_000 + driftMillis, 0);
        var _ = clock.readMillis(THREE);
        clock.recordReport("0", clock.createReport(), 0);
        assertThat(clock.readMillis(THREE)).hasValue(getTrueMillis());
    }

    @Test
    void holdoverBoundsThePresentWhileAClockThatWasAheadIsSlewed() {
        localSkewMillis = TEN_MINUTES;
        reportSkews(localSkewMillis, 0, 0);
        assertThat(clock.readUpperBoundMillis(THREE)).isPresent();
        elapsedMillis += 300_000;
        driftMillis -= 25_000;
        assertThat(clock.readUpperBoundMillis(THREE).orElseThrow())
                .isBetween(getTrueMillis(), getTrueMillis() + 10_000);
    }

    @Test
    void holdoverBoundsThePresentWhenACorrectClockStartsToBeSlewed() {
        isRawClockSlewed = false;
        reportSkews(0, 0, 0);
        assertThat(clock.readUpperBoundMillis(THREE)).isPresent();
        elapsedMillis += 300_000;
        driftMillis -= 25_000;
        assertThat(clock.readUpperBoundMillis(THREE)).hasValue(getTrueMillis() + 150);
    }

    @Test
    void correctedWallClockIgnoresReplayedTimesAndSetBacksButFollowsASuspension() {
        clock.raiseLowerBound(getTrueMillis() - TEN_MINUTES);
        assertThat(clock.readCorrectedWallClock().toEpochMilli()).isEqualTo(getTrueMillis());
        reportSkews(0, 0, 0);
        assertThat(clock.readMillis(THREE)).isPresent();
        elapsedMillis += 60_000;
        localSkewMillis = -TEN_MINUTES;
        assertThat(clock.readCorrectedWallClock().toEpochMilli()).isEqualTo(getTrueMillis());
        localSkewMillis = TEN_MINUTES;
        assertThat(clock.readCorrectedWallClock().toEpochMilli()).isEqualTo(getTrueMillis() + TEN_MINUTES);
    }

    @Test
    void slowWallClockThatIsCorrectedWithoutAMajorityIsNotCorrectedAgain() {
        localSkewMillis = -TEN_MINUTES;
        reportSkews(localSkewMillis, 0, 0);
        assertThat(clock.readMillis(THREE)).isPresent();
        elapsedMillis += 60_000;
        localSkewMillis = 0;
        assertThat(clock.readCorrectedWallClock().toEpochMilli()).isEqualTo(getTrueMillis());
    }

    @Test
    void rawClockCountsMilliseconds() throws InterruptedException {
        long startNanos = System.nanoTime();
        long startMillis = RawClock.readMillis();
        Thread.sleep(1_100);
        long rawElapsedMillis = RawClock.readMillis() - startMillis;
        assertThat(rawElapsedMillis).isBetween(950L, (System.nanoTime() - startNanos) / 850_000);
    }

    @Test
    void twoNodesThatEachBlameTheOthersClockGiveNoTime() {
        reportSkews(0, 0);
        assertThat(clock.readMillis(THREE)).isPresent();
        // A pause that both local clocks miss.
        elapsedMillis += 10_000;
        driftMillis -= 10_000;
        for (int sample = 0; sample < 100; sample++) {
            advanceWithDrift(0);
            clock.recordReport("0", clock.createReport(), 0);
            clock.recordReport("1", new ClusterClock.Report(getTrueMillis(), getTrueMillis()), 0);
            assertThat(clock.readUpperBoundMillis(THREE)).isEmpty();
        }
    }

    private ClusterClock createCorrectClock() {
        return new ClusterClock(() -> Instant.ofEpochMilli(getTrueMillis()), () -> elapsedMillis, () -> elapsedMillis);
    }

    /** Gives {@code clock}, which is member 0, and {@code peer} the reports of both. */
    private void exchangeReports(ClusterClock peer) {
        ClusterClock.Report localReport = clock.createReport();
        ClusterClock.Report peerReport = peer.createReport();
        for (ClusterClock member : List.of(clock, peer)) {
            member.recordReport("0", localReport, 0);
            member.recordReport("1", peerReport, 0);
        }
    }

    /** Records the report of member 0 after its holdover has revealed {@code skewMillis} to it. */
    private void reportOutvotedClock(long skewMillis) {
        clock.recordReport("0", new ClusterClock.Report(getTrueMillis() + skewMillis, getTrueMillis()), 0);
    }

    private void advanceWithDrift(long addedDriftMillis) {
        elapsedMillis += 500;
        driftMillis += addedDriftMillis;
    }

    private long getTrueMillis() {
        return START_MILLIS + elapsedMillis;
    }

    private void reportSkews(long... skewsMillis) {
        for (int index = 0; index < skewsMillis.length; index++) {
            clock.recordReport(FIVE.get(index), new ClusterClock.Report(getTrueMillis() + skewsMillis[index], null), 0);
        }
    }
}
