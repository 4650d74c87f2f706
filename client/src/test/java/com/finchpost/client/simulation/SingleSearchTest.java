package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The nodes that one device asks, and their order, in virtual time. */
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
        device.policy.setDirectory(new NodeDirectory(
                fleet.directory.getOrigins(), fleet.directory.getMirrors(), Set.of(honest.address.url()), Map.of()));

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

    /** Expected to fail: journal/bug-slow-link-hedging-collapse.md. */
    @Test
    void browserLookupSucceedsOnASlowDownlink() {
        fleet.hasBrowsers = true;
        fleet.downlink = new SimulatedDownlink(fleet.time, 256, 90_000);
        fleet.downlink.completesAbortedTransfers = true;
        startFleet(175, Behavior.HONEST, Behavior.HONEST);

        SimulatedNode winner = runLookup(60_000);
        assertThatThrownBy(() -> assertThat(winner).isNotNull()).isInstanceOf(AssertionError.class);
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
        fleet.hasBrowsers = true;
        fleet.parameters = fleet.parameters.withValues(Map.of(
                "max_connection_starts", 32,
                "ended_connection_millis", 5000,
                "max_silent_connections", 96,
                "silent_connection_millis", 135_000));
        startFleet(175, Behavior.SILENT, Behavior.SILENT);
        SimulatedNode honest = fleet.mirrors.get(honestIndex);
        honest.behavior = Behavior.HONEST;

        while (runLookup(60_000) == null) {
            assertThat(fleet.time.nowMillis).isLessThan(45 * 60_000);
        }
        device.restartDevice();
        assertThat(runLookup(1_000)).isEqualTo(honest);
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
