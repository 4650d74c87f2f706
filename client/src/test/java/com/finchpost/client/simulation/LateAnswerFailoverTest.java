package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes go silent while a late answer keeps the retry timeout raised: journal/bugs/late-answer-disables-failover.md. */
@Tag("simulation")
class LateAnswerFailoverTest {
    private static final int SEED_COUNT = 10;
    private static final int DEADLINE_MILLIS = 10_000;

    enum Outage {
        REGION,
        REGION_AND_ORIGIN,
        ALL_MIRRORS
    }

    private SimulatedFleet fleet;
    private SimulatedDevice device;

    @ParameterizedTest
    @EnumSource
    void everyLookupMeetsItsDeadline(Outage outage) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            for (int lateMillis : List.of(600, 1_000, 1_300, 1_500, 2_000, 3_000, 4_500)) {
                startOutage(outage, seed, lateMillis);

                assertThat(runLookups(6, DEADLINE_MILLIS))
                        .as("seed %d, lateMillis %d", seed, lateMillis)
                        .doesNotContainNull();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void lookupsWithShorterDeadlinesShareOneWait(Outage outage) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            startOutage(outage, seed, 4_500);

            assertThat(runLookups(6, 4_000).subList(2, 6)).as("seed %d", seed).doesNotContainNull();
        }
    }

    /** {@code seed} also selects whether the client is a browser, and whether the fleet has shields. */
    private void startOutage(Outage outage, int seed, int lateMillis) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        if (seed % 2 == 1) {
            fleet.useBrowsers();
        }
        fleet.hasShields = seed % 4 >= 2;
        fleet.addNodes(12).setMirrors(_ -> true, Behavior.HONEST);
        device = new SimulatedDevice(fleet, 0, "r0", SimulatedDevice.Recorder.NONE);
        runLookups(20, DEADLINE_MILLIS);
        setAddedDelay(lateMillis);
        assertThat(runLookups(1, DEADLINE_MILLIS)).doesNotContainNull();
        setAddedDelay(0);
        fleet.time.advanceTime(5_000);
        fleet.setRegions(region -> region == 0 || outage == Outage.ALL_MIRRORS, Behavior.SILENT);
        fleet.setOrigins(outage == Outage.REGION_AND_ORIGIN ? Behavior.SILENT : Behavior.HONEST);
    }

    private void setAddedDelay(int delayMillis) {
        Stream.of(fleet.mirrors, fleet.shields, fleet.origins)
                .flatMap(List::stream)
                .forEach(node -> node.addedDelayMillis = delayMillis);
    }

    /** Returns the winners of consecutive lookups, with null for a failed one. */
    private List<SimulatedNode> runLookups(int lookupCount, int deadlineMillis) {
        List<SimulatedNode> winners = new ArrayList<>();
        for (int index = 0; index < lookupCount; index++) {
            device.startLookup(deadlineMillis, winners::add);
            while (winners.size() == index) {
                fleet.time.advanceTime(10);
            }
        }
        return winners;
    }
}
