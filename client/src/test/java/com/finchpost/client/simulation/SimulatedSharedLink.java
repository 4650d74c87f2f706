package com.finchpost.client.simulation;

import java.util.function.BooleanSupplier;

/**
 * A bottleneck that carries what all devices receive: a FIFO queue with tail drop. A message is queued or dropped whole, and a
 * dropped one is retransmitted with exponential backoff. There is no congestion window, and no spurious retransmission.
 */
final class SimulatedSharedLink {
    private static final double INITIAL_RETRANSMISSION_MILLIS = 1_000;

    double bytesPerMilli;

    /** The total transmission time of the queued messages, past and present. */
    double busyMillis;

    private final EventQueue time;
    private final double maxQueueMillis;
    private double queueEndMillis;

    SimulatedSharedLink(EventQueue time, double bytesPerMilli, double maxQueueMillis) {
        this.time = time;
        this.bytesPerMilli = bytesPerMilli;
        this.maxQueueMillis = maxQueueMillis;
    }

    /** Once {@code isAbandoned} is true, the message is not sent or retransmitted. A queued message is always delivered. */
    void sendMessage(int byteCount, BooleanSupplier isAbandoned, Runnable onArrival) {
        sendMessage(byteCount, isAbandoned, onArrival, INITIAL_RETRANSMISSION_MILLIS);
    }

    private void sendMessage(int byteCount, BooleanSupplier isAbandoned, Runnable onArrival, double timeoutMillis) {
        if (isAbandoned.getAsBoolean()) {
            return;
        }
        if (queueEndMillis - time.nowMillis > maxQueueMillis) {
            time.scheduleAction(timeoutMillis, () -> sendMessage(byteCount, isAbandoned, onArrival, 2 * timeoutMillis));
            return;
        }
        double transmissionMillis = byteCount / bytesPerMilli;
        busyMillis += transmissionMillis;
        queueEndMillis = Math.max(queueEndMillis, time.nowMillis) + transmissionMillis;
        time.scheduleAction(queueEndMillis - time.nowMillis, onArrival);
    }
}
