package com.finchpost.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
    private static final int ROUND_TRIP_MILLIS = 150;

    private final TransferWindow window = new TransferWindow();

    private void completeCalls(IntUnaryOperator latencyMillisBySize) {
        for (int index = 0; index < 1_000; index++) {
            int size = window.getSize();
            window.recordLatency(TimeUnit.MILLISECONDS.toNanos(latencyMillisBySize.applyAsInt(size)), size, size);
        }
    }

    @Test
    void windowReachesItsMaximumWhileItAddsNoLatency() {
        completeCalls(_ -> ROUND_TRIP_MILLIS);

        assertThat(window.getSize()).isEqualTo(TransferWindow.MAX_SIZE);
    }

    @Test
    void windowShrinksToTheTargetLatencyWhenTheLinkBecomesSlow() {
        completeCalls(_ -> ROUND_TRIP_MILLIS);

        // Each call in flight adds 100 ms, and the target is 650 ms.
        completeCalls(size -> ROUND_TRIP_MILLIS + 100 * size);

        assertThat(window.getSize()).isBetween(4, 6);
    }

    /** The window sees only latency, so it triples what such a link holds, and the excess is lost and sent again. */
    @Test
    void knownIssueWindowFitsALinkWithAShortQueue() {
        int fragmentMillis = PeerClient.FRAGMENT_BYTES * Byte.SIZE / 5_000;
        int queueMillis = 50;
        window.recordLatency(TimeUnit.MILLISECONDS.toNanos(ROUND_TRIP_MILLIS), TransferWindow.INITIAL_SIZE, 1);

        completeCalls(size -> Math.max(ROUND_TRIP_MILLIS, fragmentMillis * size));

        int capacity = Math.ceilDiv(ROUND_TRIP_MILLIS + queueMillis, fragmentMillis);
        assertThrows(AssertionError.class, () -> assertThat(window.getSize()).isLessThanOrEqualTo(2 * capacity));
    }

    @Test
    void lateCallsOfOneRoundTripAtMostHalveTheWindow() {
        completeCalls(_ -> ROUND_TRIP_MILLIS);

        for (int pendingCount = TransferWindow.MAX_SIZE; pendingCount > 0; pendingCount--) {
            window.recordLatency(TimeUnit.SECONDS.toNanos(3), TransferWindow.MAX_SIZE, pendingCount);
        }

        assertThat(window.getSize()).isEqualTo(TransferWindow.MAX_SIZE / 2);
    }

    @Test
    void mostlyUnusedWindowKeepsItsSize() {
        window.recordLatency(TimeUnit.MILLISECONDS.toNanos(ROUND_TRIP_MILLIS), TransferWindow.INITIAL_SIZE, 1);
        window.recordLatency(TimeUnit.SECONDS.toNanos(2), TransferWindow.INITIAL_SIZE, 1);

        assertThat(window.getSize()).isEqualTo(TransferWindow.INITIAL_SIZE);
    }
}
