package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The fault scenario {@code block-page}: after every mirror has refused a client, only one of four regions returns. */
@Tag("simulation")
class OriginDepartureTest {
    private static final int LOOKUP_INTERVAL_MILLIS = 4_000;
    private static final int MAX_LOOKUP_COUNT = 45;

    @Test
    void clientLeavesTheOriginWithinThreeMinutes() {
        assertThat(IntStream.range(0, 200).filter(seed -> countOriginAnswers(seed) == MAX_LOOKUP_COUNT))
                .as("seeds")
                .isEmpty();
    }

    private static int countOriginAnswers(int seed) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        fleet.regionCount = 4;
        fleet.addNodes(4).setMirrors(_ -> true, Behavior.REFUSING);
        var device = new SimulatedDevice(fleet, 0, null, SimulatedDevice.Recorder.NONE);
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(60_000, winners::add);
        fleet.time.advanceTime(11_000);
        fleet.setMirrors(_ -> true, Behavior.SILENT);
        fleet.setRegions(region -> region == 3, Behavior.HONEST);
        for (int count = 0; count < MAX_LOOKUP_COUNT; count++) {
            device.startLookup(60_000, winners::add);
            fleet.time.advanceTime(LOOKUP_INTERVAL_MILLIS);
            if (!winners.getLast().isOrigin) {
                return count;
            }
        }
        return MAX_LOOKUP_COUNT;
    }
}
