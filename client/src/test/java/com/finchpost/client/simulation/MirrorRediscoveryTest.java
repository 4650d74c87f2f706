package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import com.finchpost.client.simulation.SimulatedNode.Costs;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The fault scenarios {@code busy-region} and {@code block-page} in virtual time. Only the last of 4 regions stays usable. */
class MirrorRediscoveryTest {
    private static final int HONEST_REGION_INDEX = 3;
    private static final int LOOKUP_TIMEOUT_MILLIS = 60_000;
    private static final int LOOKUP_INTERVAL_MILLIS = 3_000;

    private SimulatedFleet fleet;
    private SimulatedDevice device;

    @Test
    void busyMirrorsGetAQuarterOfTheAttemptsAfterASlowLookup() {
        startFleet(1, 10, "r0");
        Costs slowCosts = new Costs(2_000, 0, 0, 0);
        fleet.mirrors.forEach(mirror -> mirror.costs = slowCosts);
        fleet.origins.forEach(origin -> origin.costs = slowCosts);
        runLookup();
        fleet.mirrors.forEach(mirror -> mirror.costs = Costs.NONE);
        fleet.setMirrors(index -> index != HONEST_REGION_INDEX, Behavior.BUSY);
        fleet.setOrigins(Behavior.REFUSING);

        assertThat(runLookup().regionIndex).isEqualTo(HONEST_REGION_INDEX);
        List<SimulatedNode> askedMirrors =
                device.askedNodes.stream().filter(node -> !node.isOrigin).toList();
        int repeatCount = askedMirrors.size() - Set.copyOf(askedMirrors).size();
        assertThat(repeatCount).isLessThanOrEqualTo(Math.ceilDiv(askedMirrors.size(), 4));
    }

    /** A block page counts as a network error. */
    @Test
    void lookupsLeaveTheOriginWithinThreeMinutesAfterABlockPage() {
        startFleet(9, 4, null);
        fleet.setMirrors(_ -> true, Behavior.REFUSING);
        assertThat(runLookup()).isIn(fleet.origins);
        fleet.setMirrors(_ -> true, Behavior.SILENT);
        fleet.setMirrors(index -> index == HONEST_REGION_INDEX, Behavior.HONEST);

        List<SimulatedNode> winners = new ArrayList<>();
        double endMillis = fleet.time.nowMillis + 180_000;
        while (fleet.time.nowMillis < endMillis) {
            winners.add(runLookup());
        }
        assertThat(winners).anyMatch(winner -> !winner.isOrigin);
    }

    private void startFleet(long seed, int mirrorsPerRegion, String configuredRegion) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        fleet.regionCount = HONEST_REGION_INDEX + 1;
        fleet.addNodes(mirrorsPerRegion).setMirrors(_ -> true, Behavior.HONEST);
        device = new SimulatedDevice(fleet, 0, configuredRegion, SimulatedDevice.Recorder.NONE);
    }

    /** Requires an answer, and returns its node {@code LOOKUP_INTERVAL_MILLIS} later. */
    private SimulatedNode runLookup() {
        List<SimulatedNode> winners = new ArrayList<>();
        device.askedNodes = new ArrayList<>();
        device.startLookup(LOOKUP_TIMEOUT_MILLIS, winners::add);
        while (winners.isEmpty()) {
            fleet.time.advanceTime(10);
        }
        fleet.time.advanceTime(LOOKUP_INTERVAL_MILLIS);
        assertThat(winners).doesNotContainNull();
        return winners.getFirst();
    }
}
