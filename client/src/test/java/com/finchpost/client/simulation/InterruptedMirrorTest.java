package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only honest mirror refuses connections for some seconds from its first request, however late in a search that is. */
@Tag("simulation")
class InterruptedMirrorTest {
    private static final int DEADLINE_MILLIS = 120_000;

    @ParameterizedTest
    @CsvSource({
        "false, FORGING, 2000",
        "false, FORGING, 8000",
        "false, REFUSING, 8000",
        "true, FORGING, 2000",
        "true, FORGING, 8000"
    })
    void searchOutlastsTheInterruption(boolean isBrowser, Behavior others, int interruptionMillis) {
        assertThat(IntStream.range(0, 48).filter(index -> !findsMirror(isBrowser, others, interruptionMillis, index)))
                .as("indexes of mirrors that are not found")
                .isEmpty();
    }

    private static boolean findsMirror(boolean isBrowser, Behavior others, int interruptionMillis, int index) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, index);
        if (isBrowser) {
            fleet.useBrowsers();
        }
        fleet.addNodes(6).setMirrors(_ -> true, others);
        fleet.setOrigins(Behavior.REFUSING);
        SimulatedNode honest = fleet.mirrors.get(index);
        honest.behavior = Behavior.REFUSING;
        var device = new SimulatedDevice(fleet, 0, null, SimulatedDevice.Recorder.NONE);
        device.askedNodes = new ArrayList<>();
        List<SimulatedNode> winners = new ArrayList<>();

        device.startLookup(DEADLINE_MILLIS, winners::add);
        while (winners.isEmpty() && !device.askedNodes.contains(honest)) {
            fleet.time.advanceTime(10);
        }
        fleet.time.advanceTime(interruptionMillis);
        honest.behavior = Behavior.HONEST;
        fleet.time.advanceTime(DEADLINE_MILLIS);

        return winners.contains(honest);
    }
}
