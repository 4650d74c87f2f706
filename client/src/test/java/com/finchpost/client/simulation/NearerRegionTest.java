package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import com.finchpost.client.simulation.SimulatedNode.Costs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client without a configured region starts in a neighbouring one, while its own refuses connections. */
@Tag("simulation")
class NearerRegionTest {
    private static final int NEIGHBOR_ROUND_TRIP_MILLIS = 60;
    private static final int MAX_MOVE_MILLIS = 40_000;
    private static final int SIMULATED_MILLIS = 3_600_000;

    @ParameterizedTest
    @CsvSource({"60, 0", "80, 0", "80, 700", "80, 3000"})
    void clientMovesWithin40Seconds(int roundTripMillis, int lateMillis) {
        for (int seed = 0; seed < 50; seed++) {
            assertThat(measureMove(seed, roundTripMillis, lateMillis, 0))
                    .as("seed %d", seed)
                    .isLessThan(MAX_MOVE_MILLIS);
        }
    }

    /** journal/bugs/delayed-probe-keeps-a-neighbouring-region.md */
    @ParameterizedTest
    @CsvSource({"0", "700", "3000"})
    void clientMovesWithin40SecondsAfterADelayedProbe(int lateMillis) {
        for (int seed = 0; seed < 50; seed++) {
            assertThat(measureMove(seed, 80, lateMillis, 100))
                    .as("seed %d", seed)
                    .isLessThan(MAX_MOVE_MILLIS);
        }
    }

    /**
     * Returns the milliseconds from the near region's return to its first answer. The last answer before the return is
     * {@code lateMillis} late, and probes take {@code probeDelayMillis} longer for 5 s after it.
     */
    private static double measureMove(int seed, int roundTripMillis, int lateMillis, int probeDelayMillis) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        fleet.regionCount = 2;
        fleet.hasCloseRegions = true;
        fleet.forwardedShare = 0;
        fleet.addNodes(4).setMirrors(_ -> true, Behavior.HONEST);
        fleet.setRegions(region -> region == 0, Behavior.REFUSING);
        var device = new SimulatedDevice(fleet, 0, null, SimulatedDevice.Recorder.NONE);
        int addedMillis = roundTripMillis - NEIGHBOR_ROUND_TRIP_MILLIS;
        delayNeighbors(fleet, addedMillis);
        fleet.setOrigins(Behavior.REFUSING);
        assertThat(runLookup(fleet, device).regionIndex).isOne();
        // The first probes fail meanwhile.
        fleet.time.advanceTime(500);
        delayNeighbors(fleet, addedMillis + lateMillis);
        assertThat(runLookup(fleet, device).regionIndex).isOne();
        fleet.time.advanceTime(100);

        delayNeighbors(fleet, addedMillis);
        fleet.setOrigins(Behavior.HONEST);
        fleet.setRegions(region -> region == 0, Behavior.HONEST);
        for (SimulatedNode mirror : fleet.mirrors) {
            mirror.hasExternalQueue = true;
            mirror.costs = new Costs(0, probeDelayMillis, 0, 0);
            fleet.time.scheduleAction(5_000, () -> mirror.costs = Costs.NONE);
        }
        double startMillis = fleet.time.nowMillis;
        while (fleet.time.nowMillis - startMillis < SIMULATED_MILLIS) {
            SimulatedNode winner = runLookup(fleet, device);
            if (winner.regionIndex == 0 && !winner.isOrigin) {
                break;
            }
            fleet.time.advanceTime(100);
        }
        return fleet.time.nowMillis - startMillis;
    }

    private static void delayNeighbors(SimulatedFleet fleet, int delayMillis) {
        fleet.mirrors.stream()
                .filter(mirror -> mirror.regionIndex == 1)
                .forEach(mirror -> mirror.addedDelayMillis = delayMillis);
    }

    private static SimulatedNode runLookup(SimulatedFleet fleet, SimulatedDevice device) {
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(10_000, winners::add);
        while (winners.isEmpty()) {
            fleet.time.advanceTime(10);
        }
        return winners.getFirst();
    }
}
