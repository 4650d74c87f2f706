package com.finchpost.checker;

import static com.finchpost.checker.TestHistory.toMicros;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that has accepted version 2, and knows the nodes "origin" and "mirror", fails from 31 s to 90 s. */
class AvailabilityCheckTest {
    private final TestHistory history = new TestHistory();

    @BeforeEach
    void addFailedLookup() {

        history.addEvent(
                new Event.FailedLookup("reader", toMicros(31), toMicros(90), List.of("origin", "mirror"), "timeout"));
    }

    @Test
    void servingMirrorIsAWitness() {
        addProbes("mirror", history.secondRoot, null);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void nodeBehindTheFloorIsNoWitness() {
        addProbes("origin", history.firstRoot, null);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void nodeUnknownToTheClientIsNoWitness() {
        addProbes("other", history.secondRoot, null);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void misbehaviorExcusesAMirrorButNoServingOriginNode() {
        addMisbehavior("origin", "mirror");
        addProbes("mirror", history.secondRoot, null);
        assertThat(history.listViolatedPromises()).isEmpty();

        addProbes("origin", history.secondRoot, null);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void partialMirrorIsAWitnessOnlyWithAnHonestCopyOfEachMissingShard() {
        addMisbehavior("faulty");
        addProbes("mirror", history.secondRoot, List.of(1, 2));
        addProbes("first", history.secondRoot, List.of(0, 2));
        addProbes("faulty", history.secondRoot, List.of(0, 1));
        assertThat(history.listViolatedPromises()).isEmpty();

        addProbes("second", history.secondRoot, List.of(0, 1));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void returningNodeIsAWitnessOnlyAfterServingFor30Seconds() {
        addProbes("origin", history.secondRoot, null);
        history.addProbe(58, null);
        history.addProbe(59, history.secondRoot);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);

        history.addProbe(61, null);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void restartedMirrorIsAWitnessOnceItHasItsShards() {
        history.addEvent(new Event.Fault("kill", 0, toMicros(400), List.of("mirror"), List.of(), false));
        history.addEvent(
                new Event.Probe("mirror", toMicros(30), toMicros(30), history.secondRoot, true, List.of(1), true));
        history.addEvent(
                new Event.Probe("mirror", toMicros(91), toMicros(91), history.secondRoot, true, List.of(), true));
        assertThat(history.listViolatedPromises()).isEmpty();

        addProbes("mirror", history.secondRoot, null);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void unprovenClockExcusesAFailureOnlyIfItIsWrongAndNoSignerIsReachable() {
        addProbes("mirror", history.secondRoot, null);
        history.addDevice(27, -60, true, false);
        assertThat(history.listViolatedPromises()).isEmpty();

        history.addDevice(28, -60, true, false, "mirror");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);

        history.addDevice(29, 0, true, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void provenClockExcusesAFailureOnlyIfItsStepsForwardExpireTheRoot() {
        addProbes("mirror", history.secondRoot, null);
        history.addTimeProof(26);
        history.addDevice(27, 60, true, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);

        history.addDevice(28, 600, true, false);
        assertThat(history.listViolatedPromises()).isEmpty();

        history.addDevice(29, 0, true, false);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void stepThatIsUndoneUnobservedIsNoExcuse() {
        addProbes("mirror", history.secondRoot, null);
        history.addTimeProof(26);
        history.addDevice(27, 600, true, false);
        history.addDevice(28, 0, false, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void correctionOfAFastClockIsNoExcuse() {
        addProbes("mirror", history.secondRoot, null);
        history.addDevice(25, 600, false, false);
        history.addTimeProof(26);
        history.addDevice(27, 0, false, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void setBackExcusesAFailureOnlyIfItIsUnobserved() {
        addProbes("mirror", history.secondRoot, null);
        history.addTimeProof(26);
        history.addDevice(27, -60, true, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);

        history.addDevice(28, -120, false, false);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void stolenKeyExcusesOnlyAClientWithAForgedFloor() {
        addProbes("mirror", history.secondRoot, null);
        history.addEvent(new Event.StolenKey(1, toMicros(27), 1000));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);

        history.addLookup("reader", 29, history.signRoot(1000, 28), "r=0");
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void unmetExpectationViolatesAvailability() {
        history.addEvent(new Event.Expectation("the origin recovers", 0, 1, "timeout"));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AVAILABLE);
    }

    private void addMisbehavior(String... nodes) {
        history.addEvent(new Event.Fault("tamper", toMicros(30), toMicros(400), List.of(nodes), List.of(nodes), true));
    }

    /** With null {@code missingShards}, the node is complete. */
    private void addProbes(String node, String root, List<Integer> missingShards) {
        for (long time : List.of(toMicros(30), toMicros(91))) {
            history.addEvent(new Event.Probe(
                    node, time, time, root, missingShards == null, requireNonNullElse(missingShards, List.of()), true));
        }
    }
}
