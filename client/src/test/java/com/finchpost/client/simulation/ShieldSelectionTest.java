package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Browsers with a region prior, in a network with one shield per region. Time is virtual. */
@Tag("simulation")
class ShieldSelectionTest {
    private final SimulatedFleet fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1);

    @BeforeEach
    void addShields() {
        fleet.useBrowsers();
        fleet.hasShields = true;
        fleet.forwardedShare = 0.28;
    }

    @ParameterizedTest
    @CsvSource({"0, false, 150", "0.01, false, 200", "0, true, 150"})
    void steadyTrafficMeetsTheTargetAndSparesTheShields(double lossRate, boolean isOriginDown, int maxMillis) {
        fleet.link = new LinkModel(lossRate, 32);
        var clients = new SimulatedPopulation(fleet.addNodes(175), _ -> true, 400);
        if (isOriginDown) {
            fleet.stopOrigin();
        }
        clients.measureTraffic(40_000);

        assertThat(clients.computeWaitMillis(99)).isLessThan(maxMillis);
        assertThat(clients.computeShieldShare()).isLessThan(0.01);
        assertThat(fleet.originRequestCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"SILENT", "BUSY"})
    void shieldAnswersUntilTheVolunteersReturn(Behavior behavior) {
        var clients = new SimulatedPopulation(fleet.addNodes(20), _ -> true, 200);
        fleet.setMirrors(_ -> true, behavior);
        clients.measureTraffic(40_000);
        assertThat(clients.computeShieldShare()).isEqualTo(1);
        assertThat(fleet.originRequestCount).isZero();

        fleet.setMirrors(_ -> true, Behavior.HONEST);
        clients.offerTraffic(50_000);
        clients.measureTraffic(5_000);
        assertThat(clients.computeShieldShare()).isLessThan(0.01);
    }

    @Test
    void mirrorsThatAreOftenLateKeepTheirClientsAndGetFewMoreHandshakes() {
        fleet.delayedShare = 0.4;
        fleet.sourcelessShare = 0.002;
        var clients = new SimulatedPopulation(fleet.addNodes(20), _ -> true, 400);
        clients.offerTraffic(10_000);
        clients.measureTraffic(40_000);

        assertThat(clients.computeShieldShare()).isLessThan(0.03);
        assertThat(clients.computePerLookup(fleet.handshakeCount)).isLessThan(0.55);
    }

    @Test
    void clientsSoonReturnToTheirMeasuredRegionAfterALongLoss() {
        var clients = new SimulatedPopulation(fleet.addNodes(20), region -> region == 0, 200);
        fleet.setRegions(region -> region == 0, Behavior.SILENT);
        runLookupsFor(clients, 70_000);
        assertThat(clients.computeRemoteShare()).isEqualTo(1);
        fleet.setRegions(region -> region == 0, Behavior.HONEST);
        // Four probes, of which some join an unanswered handshake. Doubling intervals would send the next after 57 s.
        runLookupsFor(clients, 33_000);

        assertThat(clients.computeRemoteShare()).isLessThan(0.01);
    }

    @Test
    void newClientGetsItsTimeProofWithinTheRoundTripsOfItsLookup() {
        var clients = new SimulatedPopulation(fleet.addNodes(20), _ -> true, 400);
        clients.measureTraffic(20_000);

        assertThat(clients.computeWaitMillis(50, SimulatedPopulation.ClientClass.NEW))
                .isLessThan(4 * SimulatedFleet.REGIONAL_ROUND_TRIP_MILLIS);
    }

    @Test
    void clientWithoutAProofAsksEverySignerAndKeepsAskingMirrors() {
        fleet.addNodes(20).stopOrigin();
        fleet.shields.forEach(shield -> shield.behavior = Behavior.SILENT);
        SimulatedDevice device = createDevice();
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(60_000, winners::add);
        fleet.time.advanceTime(8_000);
        assertThat(device.timeRequestNodes).containsAll(fleet.shields).containsAll(fleet.origins);
        assertThat(winners).isEmpty();

        fleet.shields.getLast().behavior = Behavior.HONEST;
        fleet.time.advanceTime(20_000);
        assertThat(winners).hasSize(1).doesNotContainNull();
    }

    @ParameterizedTest
    @CsvSource({"SILENT", "BUSY", "FORGING"})
    void faultyShieldsDoNotHideTheOnlyHonestMirror(Behavior behavior) {
        fleet.addNodes(5).setRegions(_ -> true, behavior);
        fleet.setOrigins(Behavior.SILENT);
        fleet.mirrors.getLast().behavior = Behavior.HONEST;
        List<SimulatedNode> winners = new ArrayList<>();
        createDevice().startLookup(90_000, winners::add);
        fleet.time.advanceTime(90_000);

        assertThat(winners).containsExactly(fleet.mirrors.getLast());
    }

    @Test
    void busyNodesDelayTheOriginFor30Seconds() {
        fleet.addNodes(20).setRegions(_ -> true, Behavior.BUSY);
        List<SimulatedNode> winners = new ArrayList<>();
        createDevice().startLookup(60_000, winners::add);
        fleet.time.advanceTime(29_000);
        assertThat(winners).isEmpty();
        fleet.time.advanceTime(3_000);

        assertThat(winners).singleElement().isIn(fleet.origins);
    }

    /** Adds no new clients. */
    private void runLookupsFor(SimulatedPopulation clients, long durationMillis) {
        double endMillis = fleet.time.nowMillis + (double) durationMillis;
        while (fleet.time.nowMillis < endMillis) {
            clients.runOneLookupEach();
        }
    }

    private SimulatedDevice createDevice() {
        var device = new SimulatedDevice(fleet, 0, null, SimulatedDevice.Recorder.NONE);
        device.timeRequestNodes = new ArrayList<>();
        return device;
    }
}
