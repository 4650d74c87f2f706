package com.finchpost.checker;

import static com.finchpost.checker.TestHistory.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StolenKeyCheckTest {
    private final TestHistory history = new TestHistory();

    @ParameterizedTest
    @CsvSource({
        "100, , 0, 300",
        "200, , 0, 600",
        "1400, , 0, 3600",
        "1, , 1, 300",
        "1, , 3, 1200",
        "1, , 70, 3600",
        "1400, honest, 0, 300",
        "1400, honest, 3, 300",
        "1400, unprobed, 0, 3600"
    })
    void forgedAnswerIsAViolationOnceTheDocumentedIntervalHasElapsed(
            int mirrorCount, String epochSource, int failureCount, int intervalSeconds) {
        history.addEvent(new Event.StolenKey(1, toMicros(27), 1000));
        String forgedRoot = history.signRoot(1000, 28);
        history.rotateKey();
        String recoveredRoot = history.signRoot(3, 30);
        for (int time : List.of(30, 39, 60)) {
            history.addProbe(time, recoveredRoot);
            history.addEvent(
                    new Event.Probe("honest", toMicros(time), toMicros(time), recoveredRoot, true, List.of(), true));
        }
        history.addEvent(new Event.Device("device", toMicros(30), 0, true, false, List.of(), null, null, ""));
        for (int count = 0; count < failureCount; count++) {
            addLookup(31, forgedRoot);
        }
        var mirrors = new Event.ConfiguredMirrors(mirrorCount, epochSource);
        history.addEvent(
                new Event.Device("device", toMicros(37), 0, true, false, List.of("origin"), null, mirrors, ""));
        addLookup(40, forgedRoot);
        addLookup(50, forgedRoot);

        history.addEvent(new Event.TimeJump(toMicros(37), toMicros(intervalSeconds - 10)));
        assertThat(history.listViolatedPromises()).isEmpty();

        history.addEvent(new Event.TimeJump(toMicros(38), toMicros(7)));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    private void addLookup(int timeSeconds, String root) {
        long time = toMicros(timeSeconds);
        history.addEvent(new Event.Lookup("device", time, time, time, "mirror", root, List.of(), false));
    }
}
