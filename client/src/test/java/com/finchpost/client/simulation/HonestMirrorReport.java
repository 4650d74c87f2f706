package com.finchpost.client.simulation;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Prints how long a client searches for the only honest mirror among 1,400, while the origin is silent. */
final class HonestMirrorReport {
    private static final int SEED_COUNT = 40;
    private static final int TIMEOUT_MILLIS = 3 * 3_600_000;

    private HonestMirrorReport() {}

    static void printReport() {
        IO.println("client  others deadline_s mean_s max_s");
        for (boolean isBrowser : List.of(true, false)) {
            for (Behavior others : List.of(Behavior.SILENT, Behavior.BUSY)) {
                for (int deadlineMillis : List.of(10_000, TIMEOUT_MILLIS)) {
                    var seconds = IntStream.range(0, SEED_COUNT)
                            .parallel()
                            .mapToDouble(seed -> measureSearchMillis(isBrowser, others, deadlineMillis, seed) / 1000)
                            .summaryStatistics();
                    IO.println("%-7s %-6s %10d %6.0f %5.0f"
                            .formatted(
                                    isBrowser ? "browser" : "java",
                                    others,
                                    deadlineMillis / 1000,
                                    seconds.getAverage(),
                                    seconds.getMax()));
                }
            }
        }
    }

    /** The client starts a lookup as soon as the last one has failed. */
    static double measureSearchMillis(boolean isBrowser, Behavior others, int deadlineMillis, int seed) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        if (isBrowser) {
            fleet.useBrowsers();
        }
        fleet.addNodes(175).setMirrors(_ -> true, others);
        fleet.setOrigins(Behavior.SILENT);
        SimulatedNode honest = fleet.mirrors.get(fleet.random.nextInt(fleet.mirrors.size()));
        honest.behavior = Behavior.HONEST;
        var device = new SimulatedDevice(fleet, 0, null, SimulatedDevice.Recorder.NONE);
        List<SimulatedNode> winners = new ArrayList<>();
        int lookupCount = 0;
        while ((winners.isEmpty() || winners.getLast() == null) && fleet.time.nowMillis < TIMEOUT_MILLIS) {
            if (winners.size() == lookupCount) {
                lookupCount++;
                device.startLookup(deadlineMillis, winners::add);
            }
            fleet.time.advanceTime(100);
        }
        return fleet.time.nowMillis;
    }
}
