package com.finchpost.client;

/** A mirror's event loop as a FIFO queue, with a simplified form of its admission control. */
final class SimulatedProcessor {
    // Costs are multiples of that of a request.
    static final double REQUEST_COST = 1;
    static final double HANDSHAKE_COST = 4;
    static final double REFUSAL_COST = 0.5;

    private static final double HANDSHAKE_LIMIT_DELAY_MILLIS = 25;
    private static final double PROBE_INTERVAL_MILLIS = 20;

    /** Requests are shed while the queue is longer than {@code shedDelayMillis}. */
    record Settings(double requestMillis, double shedDelayMillis) {
        static final Settings UNLIMITED = new Settings(0, Double.MAX_VALUE);
    }

    private final VirtualTime time;
    private final Settings settings;
    private double queueEndMillis;
    private double nextHandshakeMillis;

    SimulatedProcessor(VirtualTime time, Settings settings) {
        this.time = time;
        this.settings = settings;
    }

    /** Returns the milliseconds until the work is complete. */
    double enqueueWork(double cost) {
        queueEndMillis = time.readTimerMillis() + getDelayMillis() + cost * settings.requestMillis();
        return getDelayMillis();
    }

    boolean shedsRequests() {
        return getDelayMillis() > settings.shedDelayMillis();
    }

    boolean tryAdmitHandshake() {
        if (getDelayMillis() > HANDSHAKE_LIMIT_DELAY_MILLIS && time.readTimerMillis() < nextHandshakeMillis) {
            return false;
        }
        nextHandshakeMillis = time.readTimerMillis() + getDelayMillis() + PROBE_INTERVAL_MILLIS;
        return true;
    }

    private double getDelayMillis() {
        return Math.max(0, queueEndMillis - time.readTimerMillis());
    }
}
