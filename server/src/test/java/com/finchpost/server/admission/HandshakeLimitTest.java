package com.finchpost.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.server.admission.HandshakeLimit.Backlog;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeLimitTest {
    private final HandshakeLimit limit = new HandshakeLimit(0);
    private long nowNanos;

    @Test
    void burstThatIsNotRefusedSetsNoLimit() {
        for (int window = 0; window < 5; window++) {
            assertThat(runWindow(Backlog.WAITING, 1000)).isEqualTo(1000);
        }
    }

    @Test
    void limitSettlesNearTheCapacityAndEndsWithTheOverload() {
        int capacity = 20;
        Backlog backlog = Backlog.STANDING;
        int admittedCount = 0;
        int servedCount = 0;
        for (int window = -20; window < 100; window++) {
            int count = runWindow(backlog, 1000);
            backlog = count > capacity ? (window < -10 ? Backlog.STANDING : Backlog.WAITING) : Backlog.NONE;
            admittedCount += window < 0 ? 0 : count;
            servedCount += window < 0 ? 0 : Math.min(count, capacity);
        }
        assertThat(servedCount).isGreaterThan(100 * capacity * 85 / 100);
        assertThat(admittedCount).isLessThan(100 * capacity * 11 / 10);

        IntStream.range(0, 3).forEach(_ -> runWindow(Backlog.NONE, 5));
        assertThat(runWindow(Backlog.NONE, 1000)).isEqualTo(1000);
    }

    @Test
    void floodingAddressLeavesRoomForOthers() {
        IntStream.range(0, 30).forEach(_ -> runWindow(Backlog.STANDING, 1000));
        nowNanos += HandshakeLimit.WINDOW_NANOS;
        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> tryConnect(Backlog.STANDING, 7))
                        .count())
                .isEqualTo(1);
        assertThat(tryConnect(Backlog.STANDING, 8)).isTrue();
    }

    /** Returns how many of {@code clientCount} distinct clients are admitted. */
    private int runWindow(Backlog backlog, int clientCount) {
        nowNanos += HandshakeLimit.WINDOW_NANOS;
        return (int) IntStream.range(0, clientCount)
                .filter(key -> tryConnect(backlog, key))
                .count();
    }

    private boolean tryConnect(Backlog backlog, int clientKey) {
        return !limit.recordArrival(backlog, nowNanos) || limit.tryAdmitClient(clientKey);
    }
}
