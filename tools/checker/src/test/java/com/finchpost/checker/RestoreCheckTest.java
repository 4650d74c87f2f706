package com.finchpost.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Version 2, signed at 20 s, is recovered. Version 3 is lost, and its write applies again in version 100. */
class RestoreCheckTest {
    private final TestHistory history = new TestHistory();

    @Test
    void acknowledgedVersionThatNobodyReadMayBeLost() {
        var _ = loseThirdVersion(false);
        assertThat(history.checkHistory().passed()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 23, true", "false, 30, true", "true, 23, true", "true, 24, false"})
    void servedVersionMayBeLostOnlyAfterTheTimeoutOfAStoppedArchiver(
            boolean archiverStopped, int servingTime, boolean isViolation) {
        history.addProbe(servingTime, loseThirdVersion(archiverStopped));
        assertThat(history.listViolatedPromises().contains(Promise.SAVED)).isEqualTo(isViolation);
    }

    @Test
    void keptWriteWithAnotherOutcomeViolatesAtMostOnce() {
        var _ = loseThirdVersion(false);
        history.addReply("second", 50, Event.Outcome.ACKNOWLEDGED, 100);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AT_MOST_ONCE);
    }

    @Test
    void auditTrailWithEveryCoveredWritePasses() {
        history.addEvent(new Event.AuditTrailRead(1, 2, Map.of("second", 2L)));
        assertThat(history.checkHistory().passed()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"first, 1", "second, 1"})
    void missingOrMisdatedAuditEntryViolatesDurability(String id, long version) {
        history.addEvent(new Event.AuditTrailRead(1, 2, Map.of(id, version)));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.SAVED);
    }

    /** Returns the root of version 3. */
    private String loseThirdVersion(boolean archiverStopped) {
        history.addWrite("third", 21, Event.Outcome.ACKNOWLEDGED, 3, "third=3");
        String lostRoot = history.signRoot(3, 21);
        history.addEvent(new Event.Restore(2, TestHistory.toMicros(20), 100, archiverStopped));
        history.addReply("third", 50, Event.Outcome.ACKNOWLEDGED, 100);
        history.addLookup("audit", 52, history.signRoot(100, 50), "a=2 b=2 first=1 second=2 third=3");
        return lostRoot;
    }
}
