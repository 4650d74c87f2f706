package com.finchpost.checker;

import static com.finchpost.checker.TestHistory.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client accepts a root at 330 s that expired at 320 s. */
class DeviceClocksTest {
    private final TestHistory history = new TestHistory();

    @BeforeEach
    void addStaleAnswer() {
        history.addEvent(new Event.Lookup(
                "reader", toMicros(328), toMicros(329), toMicros(330), "mirror", history.secondRoot, List.of(), false));
    }

    @Test
    void unprovenClockIsExcusedOnlyIfAFaultyNodeGuessesIt() {
        history.addTimeRequest(329);
        history.addDevice(300, -60, false, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);

        history.addDevice(301, -60, false, true);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "-60, 320000, false, true",
        "-60, 321000, false, false",
        "-60, , false, false",
        "0, 0, false, false",
        "-60, 0, true, false"
    })
    void clientWithShieldsIsExcusedOnlyByAStolenKeyAndSlowEvidence(
            int errorSeconds, Long stolenFromMillis, boolean hadProof, boolean isExcused) {
        history.addDevice(1, errorSeconds, false, true);
        history.addEvent(new Event.Shields("reader", toMicros(1), List.of(), false, stolenFromMillis));
        if (hadProof) {
            history.addTimeProof(25);
        }
        history.addTimeRequest(329);
        assertThat(history.listViolatedPromises().isEmpty()).isEqualTo(isExcused);
    }

    @Test
    void constantErrorIsNoExcuseAfterAProof() {
        history.addDevice(1, -60, false, true);
        history.addTimeProof(25);
        history.addTimeRequest(329);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void recoveryVoidsAProof() {
        history.addDevice(1, -60, false, true);
        history.addTimeProof(25);
        history.rotateKey();
        var stale = new Event.Lookup(
                "reader",
                toMicros(340),
                toMicros(340),
                toMicros(340),
                "mirror",
                history.signRoot(3, 30),
                List.of(),
                false);
        history.addEvent(stale);
        history.addTimeRequest(329);
        // Only the answer of the first epoch is a violation.
        assertThat(history.checkHistory().promises())
                .filteredOn(result -> result.violationCount() > 0)
                .singleElement()
                .extracting(Report.PromiseResult::violationCount)
                .isEqualTo(1L);
    }

    @Test
    void observedSetBackIsNoExcuse() {
        history.addTimeProof(25);
        history.addDevice(300, -60, true, true);
        history.addTimeRequest(329);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void unobservedSetBackExcusesOnlyItsOwnSize() {
        history.addTimeProof(25);
        history.addTimeRequest(329);
        history.addDevice(300, -5, false, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);

        history.addDevice(301, -10, false, false);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void clientThatAsksForNoProofOrReceivesOneIsNotExcused() {
        history.addTimeProof(25);
        history.addDevice(300, -60, false, false);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);

        history.addTimeProof(329);
        history.addTimeRequest(330);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void failedRequestIsAnExcuseOnlyWhileTheClientRemembersTheOutage() {
        history.addDevice(1, -60, false, true);
        history.addTimeRequest(22);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);

        history.addTimeRequest(23);
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void reachableSigningOriginNodeEndsEveryExcuse() {
        history.addTimeRequest(329);
        history.addDevice(300, -60, false, true, "origin");
        assertThat(history.listViolatedPromises()).isEmpty();

        history.addProbe(327, null);
        history.addProbe(331, null);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }
}
