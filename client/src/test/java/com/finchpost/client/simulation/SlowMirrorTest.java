package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's own mirror delays correct answers, each by little enough that no retry overtakes it. Time is virtual. */
@Tag("simulation")
class SlowMirrorTest {
    private static final int SEED_COUNT = 20;
    private static final int DEADLINE_MILLIS = 10_000;
    private static final int IDLE_MILLIS = 1_000;

    /** Stops the hedges, and is too short to move the client. */
    private static final int REPORTED_QUEUE_MILLIS = 120;

    private SimulatedFleet fleet;
    private SimulatedDevice device;
    private SimulatedNode slowMirror;

    /** journal/bugs/slow-mirror-keeps-its-client.md */
    @ParameterizedTest
    @CsvSource({"false, false, 1500", "true, false, 1500", "true, true, 1500", "true, true, 7000"})
    void clientLeavesTheMirror(boolean isBrowser, boolean hasShields, int delayMillis) {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            startClient(isBrowser, hasShields, seed);
            raiseDelay(delayMillis);

            assertThat(runSlowLookups(delayMillis)).as("seed %d", seed).isNotEqualTo(slowMirror);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void concurrentLookupsMeetTheirDeadlineAfterTheMirrorStalls(boolean isBrowser, boolean hasShields) {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            startClient(isBrowser, hasShields, seed);
            raiseDelay(4_000);
            slowMirror.behavior = Behavior.STALLING;
            List<SimulatedNode> winners = new ArrayList<>();

            for (int count = 0; count < 3; count++) {
                device.startLookup(DEADLINE_MILLIS, winners::add);
                fleet.time.advanceTime(100);
            }
            fleet.time.advanceTime(DEADLINE_MILLIS);

            assertThat(winners).as("seed %d", seed).hasSize(3).doesNotContainNull();
        }
    }

    /** Expected to fail: docs/known-issues.md. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientLeavesAMirrorWhoseAnswersAreNeverLate(boolean isBrowser) {
        startClient(isBrowser, true, 1);
        raiseDelay(400);
        SimulatedNode winner = runSlowLookups(400);

        assertThatThrownBy(() -> assertThat(winner).isNotEqualTo(slowMirror)).isInstanceOf(AssertionError.class);
    }

    /** Expected to fail: docs/known-issues.md. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lookupLeavesAStalledMirrorWithinTwoSecondsAfterItsLateAnswers(boolean isBrowser) {
        startClient(isBrowser, true, 1);
        raiseDelay(4_000);
        slowMirror.behavior = Behavior.STALLING;
        List<SimulatedNode> winners = new ArrayList<>();

        device.startLookup(2_000, winners::add);
        fleet.time.advanceTime(DEADLINE_MILLIS);

        assertThat(winners).hasSize(1);
        assertThatThrownBy(() -> assertThat(winners).doesNotContainNull()).isInstanceOf(AssertionError.class);
    }

    private void startClient(boolean isBrowser, boolean hasShields, int seed) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        if (isBrowser) {
            fleet.useBrowsers();
        }
        fleet.hasShields = hasShields;
        fleet.forwardedShare = 0;
        fleet.addNodes(10).setMirrors(_ -> true, Behavior.HONEST);
        device = new SimulatedDevice(fleet, 0, "r0", SimulatedDevice.Recorder.NONE);
        for (int count = 0; count < 20; count++) {
            slowMirror = runLookup();
        }
        slowMirror.addedQueueMillis = REPORTED_QUEUE_MILLIS;
        runLookup();
    }

    /** Raises the delay in steps that stay below the retry timeout, while the mirror wins. */
    private void raiseDelay(int maxDelayMillis) {
        for (int delayMillis : new int[] {590, 1_500, 4_000, 7_000}) {
            slowMirror.addedDelayMillis = Math.min(delayMillis, maxDelayMillis);
            if (!slowMirror.equals(runLookup()) || delayMillis >= maxDelayMillis) {
                return;
            }
        }
    }

    /** Returns the last winner after 2 minutes, in which timely answers keep the client's least sample low. */
    private SimulatedNode runSlowLookups(int delayMillis) {
        double endMillis = fleet.time.nowMillis + 120_000;
        for (int index = 0; fleet.time.nowMillis < endMillis; index++) {
            slowMirror.addedDelayMillis = index % 8 == 0 ? 0 : index % 8 == 1 ? delayMillis / 2 : delayMillis;
            runLookup();
        }
        slowMirror.addedDelayMillis = 0;
        return runLookup();
    }

    private SimulatedNode runLookup() {
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(DEADLINE_MILLIS, winners::add);
        while (winners.isEmpty()) {
            fleet.time.advanceTime(10);
        }
        fleet.time.advanceTime(IDLE_MILLIS);
        assertThat(winners).doesNotContainNull();
        return winners.getFirst();
    }
}
