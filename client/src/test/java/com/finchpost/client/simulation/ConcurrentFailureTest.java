package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent lookups while every node refuses connections: journal/bugs/concurrent-lookups-fail-late.md. */
@Tag("simulation")
class ConcurrentFailureTest {
    private static final int DEADLINE_MILLIS = 3_600_000;

    private final List<SimulatedNode> winners = new ArrayList<>();
    private SimulatedFleet fleet;
    private SimulatedDevice device;

    @ParameterizedTest
    @CsvSource({"38, 1, 45000", "38, 16, 45000", "38, 32, 45000", "175, 1, 60000", "175, 32, 60000"})
    void lookupsFailAsEarlyAsASingleOne(int mirrorsPerRegion, int lookupCount, int maxMillis) {
        startOutage(1, mirrorsPerRegion);
        startLookups(lookupCount);
        fleet.time.advanceTime(maxMillis);

        assertThat(winners).hasSize(lookupCount).containsOnlyNulls();
    }

    /** The mirror has also failed earlier lookups, and its first new failure may be that of any of the concurrent ones. */
    @ParameterizedTest
    @CsvSource({"2000", "8000"})
    void everyLookupOutlastsAnInterruptionOfTheOnlyHonestMirror(int interruptionMillis) {
        for (int index = 0; index < 48; index++) {
            startOutage(index, 6);
            device.startLookup(DEADLINE_MILLIS, _ -> {});
            fleet.time.advanceTime(120_000);
            SimulatedNode honest = fleet.mirrors.get(index);
            device.askedNodes = new ArrayList<>();
            startLookups(8);
            while (winners.isEmpty() && !device.askedNodes.contains(honest)) {
                fleet.time.advanceTime(10);
            }
            fleet.time.advanceTime(interruptionMillis);
            honest.behavior = Behavior.HONEST;
            fleet.time.advanceTime(120_000);

            assertThat(winners).as("mirror %d", index).hasSize(8).containsOnly(honest);
        }
    }

    private void startOutage(int seed, int mirrorsPerRegion) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        fleet.addNodes(mirrorsPerRegion).setMirrors(_ -> true, Behavior.REFUSING);
        fleet.setOrigins(Behavior.REFUSING);
        device = new SimulatedDevice(fleet, 0, null, SimulatedDevice.Recorder.NONE);
        winners.clear();
    }

    private void startLookups(int lookupCount) {
        for (int count = 0; count < lookupCount; count++) {
            device.startLookup(DEADLINE_MILLIS, winners::add);
        }
    }
}
