package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The nodes that one device asks, and their order, in virtual time. */
@Tag("simulation")
class SingleSearchTest {
    private final SimulatedFleet fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1);
    private SimulatedDevice device;

    @Test
    void forgingMirrorIsAskedLastForADayAndNeverDropped() {
        startFleet(2, Behavior.HONEST, Behavior.HONEST);
        SimulatedNode forger = runLookup(15_000);
        forger.behavior = Behavior.FORGING;
        assertThat(runLookup(15_000)).isNotNull().isNotEqualTo(forger);
        fleet.time.advanceTime(23 * 3_600_000);
        fleet.setMirrors(_ -> true, Behavior.REFUSING);
        fleet.setOrigins(Behavior.REFUSING);
        forger.behavior = Behavior.HONEST;

        assertThat(runLookup(60_000)).isEqualTo(forger);
        assertThat(device.askedNodes.subList(0, device.askedNodes.indexOf(forger) + 1))
                .containsAll(fleet.mirrors);
    }

    @Test
    void onlyHonestMirrorAmong1400IsFoundEvenIfDelisted() {
        startFleet(175, Behavior.SILENT, Behavior.SILENT);
        SimulatedNode honest = fleet.mirrors.getLast();
        honest.behavior = Behavior.HONEST;
        device.policy.setDirectory(fleet.createDirectory(Set.of(honest.address.url()), Map.of()));

        assertThat(runLookup(75_000)).isEqualTo(honest);
    }

    @Test
    void clientThatHasNeededTheOriginFindsAMirrorWhenTheOriginFails() {
        startFleet(50, Behavior.SILENT, Behavior.HONEST);
        assertThat(runLookup(5_000).isOrigin).isTrue();
        fleet.setMirrors(_ -> true, Behavior.HONEST);
        fleet.setOrigins(Behavior.SILENT);

        // A mirror is asked within 500 ms, and a distant one needs 3 round trips.
        assertThat(runLookup(1_000)).isIn(fleet.mirrors);
    }

    @Test
    void mirrorsThatRefuseConnectionsGetFewAttemptsInSeveralRegions() {
        startFleet(50, Behavior.REFUSING, Behavior.REFUSING);

        assertThat(runLookup(8_999)).isNull();
        assertThat(device.askedNodes.stream().filter(node -> !node.isOrigin))
                .hasSizeLessThan(20)
                .filteredOn(mirror -> mirror.regionIndex != 0)
                .hasSizeGreaterThanOrEqualTo(4);
    }

    @Test
    void searchFailsOnlyAfterTwoAttemptsOnEveryNode() {
        startFleet(13, Behavior.REFUSING, Behavior.REFUSING);

        assertThat(runLookup(600_000)).isNull();
        assertThat(fleet.mirrors).allMatch(node -> Collections.frequency(device.askedNodes, node) >= 2);
        assertThat(fleet.origins).allMatch(node -> Collections.frequency(device.askedNodes, node) >= 2);
    }

    @Test
    void mirrorThatRecoversWhileTheTimersAreDelayedIsAskedAgain() {
        startFleet(1, Behavior.REFUSING, Behavior.REFUSING);
        SimulatedNode recovering = fleet.mirrors.getFirst();
        device.policy.setDirectory(
                new NodeDirectory(fleet.directory.getOrigins().subList(0, 3), List.of(recovering.address)));
        fleet.time.scheduleAction(6_000, () -> device.timerDelayMillis = 9_000);
        fleet.time.scheduleAction(8_000, () -> recovering.behavior = Behavior.HONEST);

        assertThat(runLookup(60_000)).isEqualTo(recovering);
    }

    @Test
    void mirrorThatRecoversIsFoundWhileTheOthersStall() {
        startFleet(1, Behavior.STALLING, Behavior.STALLING);
        SimulatedNode recovering = fleet.mirrors.getFirst();
        recovering.behavior = Behavior.REFUSING;
        fleet.time.scheduleAction(7_000, () -> recovering.behavior = Behavior.HONEST);

        assertThat(runLookup(60_000)).isEqualTo(recovering);
    }

    @ParameterizedTest
    @CsvSource({"175, 256, 90000", "3, 256, 90000", "175, 64, 14000", "175, 64, 90000"})
    void lookupSucceedsOnASlowDownlink(int mirrorsPerRegion, int kilobitsPerSecond, int answerBytes) {
        fleet.downlink = new SimulatedDownlink(fleet.time, kilobitsPerSecond, answerBytes);
        startFleet(mirrorsPerRegion, Behavior.HONEST, Behavior.HONEST);

        for (int count = 0; count < 5; count++) {
            assertThat(runLookup(30_000)).as("lookup %s", count).isNotNull();
            assertThat(device.askedNodes).hasSizeLessThan(30);
        }
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void stallingMirrorsDoNotHideAnHonestOne(boolean stallsAfterHeaders) {
        fleet.stallsAfterHeaders = stallsAfterHeaders;
        startFleet(175, Behavior.STALLING, Behavior.SILENT);

        assertThat(runLookup(75_000)).isNull();
        assertThat(device.askedNodes).containsAll(fleet.mirrors);
    }

    @ParameterizedTest
    @CsvSource({"r0, 256, 90000", ", 256, 90000", "r0, 64, 14000", ", 64, 14000"})
    void browserLookupSucceedsOnASlowDownlink(String region, int kilobitsPerSecond, int answerBytes) {
        startSlowBrowser(region, kilobitsPerSecond, answerBytes);

        for (int count = 0; count < 5; count++) {
            assertThat(runLookup(20_000)).as("lookup %s", count).isNotNull();
        }
    }

    /** Expected to fail: journal/bugs/slow-link-hedging-collapse.md. */
    @Test
    void browserLookupSucceedsIfOneDownloadTakesOverFiveSeconds() {
        startSlowBrowser("r0", 64, 90_000);

        SimulatedNode winner = runLookup(60_000);
        assertThatThrownBy(() -> assertThat(winner).isNotNull()).isInstanceOf(AssertionError.class);
    }

    @Test
    void downloadThatMakesProgressNeverTimesOut() {
        fleet.downlink = new SimulatedDownlink(fleet.time, 64, 900_000);
        startFleet(1, Behavior.HONEST, Behavior.SILENT);
        SimulatedNode mirror = fleet.mirrors.getFirst();
        device.policy.setDirectory(new NodeDirectory(List.of(), List.of(mirror.address)));

        assertThat(runLookup(115_000)).isEqualTo(mirror);
        assertThat(device.askedNodes).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"6000", "12000", "20000"})
    void browserOfASmallNetworkSoonReturnsToAMirrorThatWasBusy(int busyMillis) {
        fleet.useBrowsers();
        fleet.regionCount = 1;
        startFleet(2, Behavior.STALLING, Behavior.REFUSING);
        SimulatedNode mirror = fleet.mirrors.getFirst();
        mirror.behavior = Behavior.HONEST;
        assertThat(runLookup(1_000)).isEqualTo(mirror);
        mirror.behavior = Behavior.BUSY;
        fleet.time.scheduleAction(busyMillis, () -> mirror.behavior = Behavior.HONEST);

        assertThat(runLookup(busyMillis + 3_000)).isEqualTo(mirror);
    }

    /** Expected to fail: journal/client-failover.md. */
    @Test
    void pendingLookupEndsWithinThreeSecondsAfterAnOverload() {
        fleet.useBrowsers();
        fleet.addNodes(20).setOrigins(Behavior.SILENT);
        List<SimulatedNode> winners = new ArrayList<>();
        fleet.setMirrors(_ -> true, Behavior.BUSY);
        for (int count = 0; count < 50; count++) {
            new SimulatedDevice(fleet, 0, "r0", SimulatedDevice.Recorder.NONE).startLookup(60_000, winners::add);
        }
        fleet.time.advanceTime(8_000);
        fleet.setMirrors(_ -> true, Behavior.HONEST);
        fleet.time.advanceTime(3_000);
        int timelyCount = winners.size();
        fleet.time.advanceTime(15_000);

        assertThat(winners).hasSize(50).doesNotContainNull();
        assertThatThrownBy(() -> assertThat(timelyCount).isEqualTo(50)).isInstanceOf(AssertionError.class);
    }

    @Test
    void lostMirrorsWithOpenConnectionsDoNotSuspendTheHedges() {
        startFleet(175, Behavior.HONEST, Behavior.HONEST);
        for (int count = 0; count < 3; count++) {
            runLookup(5_000).behavior = Behavior.BUSY;
        }
        fleet.setMirrors(_ -> true, Behavior.SILENT);
        fleet.setOrigins(Behavior.REFUSING);
        fleet.time.scheduleAction(5_500, () -> fleet.setOrigins(Behavior.HONEST));

        assertThat(runLookup(10_000)).isIn(fleet.origins);
    }

    @Test
    void browserWhoseMirrorsAreBlockedPostponesTheOriginOnlyOnce() {
        fleet.useBrowsers();
        startFleet(175, Behavior.REFUSING, Behavior.HONEST);

        assertThat(runLookup(9_000)).isIn(fleet.origins);
        fleet.time.advanceTime(3_600_000);
        device.restartDevice();
        assertThat(runLookup(3_500)).isIn(fleet.origins);
    }

    @Test
    void browserWithShortDeadlinesReachesTheOriginWhileMirrorsAreBlocked() {
        fleet.useBrowsers();
        startFleet(175, Behavior.REFUSING, Behavior.HONEST);

        runLookup(5_000);
        assertThat(runLookup(5_000)).isIn(fleet.origins);
    }

    @Test
    void scanReaches1400SilentMirrorsWithin45Seconds() {
        startFleet(175, Behavior.SILENT, Behavior.SILENT);

        assertThat(runLookup(45_000)).isNull();
        assertThat(device.askedNodes).containsAll(fleet.mirrors);
    }

    @ParameterizedTest
    @CsvSource({"0", "700", "1399"})
    void browserContinuesItsScanAcrossSearchesAndKeepsTheResult(int honestIndex) {
        fleet.useBrowsers();
        startFleet(175, Behavior.SILENT, Behavior.SILENT);
        SimulatedNode honest = fleet.mirrors.get(honestIndex);
        honest.behavior = Behavior.HONEST;
        List<SimulatedNode> winners = new ArrayList<>();
        device.askedNodes = new ArrayList<>();

        // The user leaves the page just after the scan has reached the honest mirror.
        for (int elapsedMillis = 0; !device.askedNodes.contains(honest); elapsedMillis += 50) {
            assertThat(elapsedMillis).isLessThan(45 * 60_000);
            if (elapsedMillis % 60_000 == 0) {
                device.startLookup(60_000, winners::add);
            }
            fleet.time.advanceTime(50);
        }
        device.cancelLookups();
        assertThat(winners).containsOnlyNulls();

        // A socket is free after at most 135 s, and the next pass would reach that mirror after 33 minutes.
        assertThat(runLookup(140_000)).isEqualTo(honest);
        device.restartDevice();
        assertThat(runLookup(1_000)).isEqualTo(honest);
    }

    /** Expected to fail: journal/bugs/k3-one-honest-mirror.md. */
    @Test
    void browserReaches1400SilentMirrorsInOneSearch() {
        fleet.useBrowsers();
        startFleet(175, Behavior.SILENT, Behavior.SILENT);

        assertThat(runLookup(60_000)).isNull();
        assertThatThrownBy(() -> assertThat(device.askedNodes).containsAll(fleet.mirrors))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void overlappingLookupsLimitTheirHandshakesAfterTheRootsHaveExpired() {
        startFleet(175, Behavior.FROZEN, Behavior.REFUSING);
        fleet.time.advanceTime(310_000);

        for (int second = 0; second < 120; second++) {
            if (second == 60) {
                fleet.resetCounters();
            }
            device.startLookup(10_000, _ -> {});
            fleet.time.advanceTime(1_000);
        }
        assertThat(fleet.handshakeCount / 60).isBetween(15L, 30L);
    }

    @Test
    void consecutiveLookupsLimitTheirConnectionsAfterOnePassOverExpiredRoots() {
        startFleet(175, Behavior.FROZEN, Behavior.REFUSING);
        fleet.time.advanceTime(310_000);
        Set<SimulatedNode> askedNodes = new HashSet<>();
        for (int count = 0; count < 5; count++) {
            assertThat(runLookup(10_000)).isNull();
            askedNodes.addAll(device.askedNodes);
        }
        assertThat(askedNodes).containsAll(fleet.mirrors);

        // A mirror that has just been asked is at the end of the next pass.
        SimulatedNode honest = device.askedNodes.reversed().stream()
                .filter(node -> !node.isOrigin)
                .skip(2)
                .findFirst()
                .orElseThrow();
        honest.behavior = Behavior.HONEST;
        fleet.resetCounters();
        int lookupCount = 1;
        while (runLookup(10_000) == null) {
            assertThat(++lookupCount).isLessThan(70);
        }
        assertThat(fleet.connectCount / lookupCount).isLessThan(50);
    }

    /** Expected to fail: journal/bugs/expired-roots-handshake-storm.md. */
    @Test
    void firstPassOverExpiredRootsLimitsItsConnections() {
        startFleet(175, Behavior.FROZEN, Behavior.REFUSING);
        fleet.time.advanceTime(310_000);
        assertThat(runLookup(10_000)).isNull();
        fleet.resetCounters();

        assertThat(runLookup(10_000)).isNull();
        assertThatThrownBy(() -> assertThat(fleet.connectCount).isLessThan(100)).isInstanceOf(AssertionError.class);
    }

    @Test
    void refusedLookupsLimitTheirRequestsToASilentOriginAndStillFail() {
        assertThat(runRefusedLookupsBesideNewOnes()).hasSize(500).containsOnlyNulls();
    }

    /** Returns the winners of the lookups that have ended after 70 s. */
    private List<SimulatedNode> runRefusedLookupsBesideNewOnes() {
        List<SimulatedNode> winners = startRefusedLookups();
        fleet.time.advanceTime(4_900);
        assertThat(fleet.origins)
                .allSatisfy(origin -> assertThat(Collections.frequency(device.askedNodes, origin))
                        .isBetween(1, 64));

        // New lookups keep competing for the origin.
        for (int count = 0; count < 650; count++) {
            device.startLookup(10_000, _ -> {});
            fleet.time.advanceTime(100);
        }
        return winners;
    }

    @Test
    void lookupsBeyondTheRequestLimitReachAnOriginThatRecovers() {
        List<SimulatedNode> winners = startRefusedLookups();
        fleet.time.advanceTime(12_000);
        fleet.setOrigins(Behavior.HONEST);

        fleet.time.advanceTime(30_000);
        assertThat(winners).hasSize(500).isSubsetOf(fleet.origins);
    }

    @ParameterizedTest
    @CsvSource({"HONEST", "BUSY", "SILENT"})
    void pauseDoesNotCountTowardTheRetryDuration(Behavior finalBehavior) {
        startFleet(1, Behavior.BUSY, Behavior.REFUSING);
        SimulatedNode mirror = fleet.mirrors.getFirst();
        device.policy.setDirectory(new NodeDirectory(List.of(), List.of(mirror.address)));
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(600_000, winners::add);
        fleet.time.advanceTime(35_000);
        device.timerDelayMillis = 30_000;
        fleet.time.advanceTime(10_000);
        device.timerDelayMillis = 0;
        mirror.behavior = finalBehavior;

        // The lookup has 60 s, and the pause of 30 s. The timeout of a repeated attempt can add 20 s.
        fleet.time.advanceTime(38_000);
        assertThat(winners).hasSize(finalBehavior == Behavior.HONEST ? 1 : 0);
        fleet.time.advanceTime(finalBehavior == Behavior.SILENT ? 28_000 : 8_000);
        assertThat(winners).containsExactly(finalBehavior == Behavior.HONEST ? mirror : null);
    }

    @Test
    void exhaustedLookupDoesNotFailAConcurrentOneWithAnotherQuery() {
        startFleet(175, Behavior.BUSY, Behavior.REFUSING);
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(200_000, winners::add);
        fleet.time.advanceTime(1);
        device.holder = fleet.mirrors.getLast();
        device.startLookup(200_000, winners::add);
        fleet.time.advanceTime(199_000);

        assertThat(winners).containsExactlyInAnyOrder(null, fleet.mirrors.getLast());
    }

    /** Returns the list that receives the winners of 500 lookups, which every mirror refuses while the origin is silent. */
    private List<SimulatedNode> startRefusedLookups() {
        startFleet(1, Behavior.BUSY, Behavior.SILENT);
        device.policy.setDirectory(
                new NodeDirectory(fleet.directory.getOrigins(), List.of(fleet.mirrors.getFirst().address)));
        device.askedNodes = new ArrayList<>();
        List<SimulatedNode> winners = new ArrayList<>();
        for (int count = 0; count < 500; count++) {
            device.startLookup(600_000, winners::add);
        }
        return winners;
    }

    private void startSlowBrowser(String region, int kilobitsPerSecond, int answerBytes) {
        fleet.useBrowsers();
        fleet.downlink = new SimulatedDownlink(fleet.time, kilobitsPerSecond, answerBytes);
        fleet.downlink.completesAbortedTransfers = true;
        fleet.addNodes(175).setMirrors(_ -> true, Behavior.HONEST);
        device = new SimulatedDevice(fleet, 0, region, SimulatedDevice.Recorder.NONE);
    }

    private void startFleet(int mirrorsPerRegion, Behavior mirrorBehavior, Behavior originBehavior) {
        fleet.addNodes(mirrorsPerRegion).setMirrors(_ -> true, mirrorBehavior);
        fleet.setOrigins(originBehavior);
        device = new SimulatedDevice(fleet, 0, "r0", SimulatedDevice.Recorder.NONE);
    }

    /** Returns the winner, or null. */
    private SimulatedNode runLookup(int deadlineMillis) {
        List<SimulatedNode> winners = new ArrayList<>();
        device.askedNodes = new ArrayList<>();
        device.startLookup(deadlineMillis, winners::add);
        fleet.time.advanceTime(deadlineMillis + 1);
        return winners.getFirst();
    }
}
