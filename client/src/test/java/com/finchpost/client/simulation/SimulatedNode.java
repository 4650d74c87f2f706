package com.finchpost.client.simulation;

import com.finchpost.protocol.QueueTime;
import com.finchpost.protocol.directory.NodeAddress;

/** A mirror or origin node. Its processor is a FIFO queue, with a simplified form of the real admission control. */
final class SimulatedNode {
    /** The processor time of each kind of work. Time requests and probes are small requests. */
    record Costs(double lookupMillis, double smallRequestMillis, double handshakeMillis, double refusalMillis) {
        static final Costs NONE = new Costs(0, 0, 0, 0);

        /** For a node that only its uplink limits, with a mean answer of 11 KB and a handshake of 5.3 KB. */
        static Costs ofUplink(double megabitsPerSecond) {
            double millisPerKilobyte = 8 / megabitsPerSecond;
            return new Costs(
                    11 * millisPerKilobyte, millisPerKilobyte, 5.3 * millisPerKilobyte, 0.2 * millisPerKilobyte);
        }

        /** Returns the costs on a node that has {@code factor} times the capacity. */
        Costs scaleCapacity(double factor) {
            return new Costs(
                    lookupMillis / factor,
                    smallRequestMillis / factor,
                    handshakeMillis / factor,
                    refusalMillis / factor);
        }

        /** Assumes that connections are expensive, which is what makes an overload sustain itself. */
        static Costs ofExpensiveHandshakes(double lookupMillis) {
            return new Costs(lookupMillis, lookupMillis, 4 * lookupMillis, lookupMillis / 2);
        }
    }

    private static final double SHED_DELAY_MILLIS = 200;
    private static final double HANDSHAKE_LIMIT_DELAY_MILLIS = 25;
    private static final double HANDSHAKE_INTERVAL_MILLIS = 20;

    enum Behavior {
        HONEST,
        /** Drops every packet. */
        SILENT,
        /** Completes handshakes, and never responds. */
        STALLING,
        /** Refuses connections. */
        REFUSING,
        FORGING,
        BUSY,
        BEHIND,
        /** Serves the root of {@link #frozenMillis} for ever. */
        FROZEN
    }

    final NodeAddress address;
    final int regionIndex;
    final boolean isOrigin;
    boolean isShield;
    Behavior behavior = Behavior.HONEST;
    double frozenMillis;

    Costs costs = Costs.NONE;

    /** Whether the queue is in front of the process, as in a saturated network stack, so that the node refuses nothing. */
    boolean hasExternalQueue;

    /** The number of lookups that the node will refuse as busy before it follows its behavior. */
    int shedCount;

    /** Added to each lookup's response time, as by a deliberately slow mirror. */
    double addedDelayMillis;

    /** Added to the queue time that the node reports. */
    long addedQueueMillis;

    private final EventQueue time;
    private double queueEndMillis;
    private double nextHandshakeMillis;

    SimulatedNode(EventQueue time, String id, int regionIndex, int weight, boolean isOrigin) {
        this.time = time;
        this.regionIndex = regionIndex;
        this.isOrigin = isOrigin;
        address = new NodeAddress(id, id, "r" + regionIndex, weight);
    }

    void freezeAt(double millis) {
        behavior = Behavior.FROZEN;
        frozenMillis = millis;
    }

    /** Returns the milliseconds until the work is complete. */
    double enqueueWork(double workMillis) {
        queueEndMillis = time.nowMillis + getDelayMillis() + workMillis;
        return getDelayMillis();
    }

    boolean tryAdmitRequest() {
        return shedCount-- <= 0 && !isShedding();
    }

    boolean isShedding() {
        return behavior == Behavior.BUSY || getVisibleDelayMillis() > SHED_DELAY_MILLIS;
    }

    boolean tryAdmitHandshake() {
        if (getVisibleDelayMillis() > HANDSHAKE_LIMIT_DELAY_MILLIS && time.nowMillis < nextHandshakeMillis) {
            return false;
        }
        nextHandshakeMillis = time.nowMillis + getDelayMillis() + HANDSHAKE_INTERVAL_MILLIS;
        return true;
    }

    long getReportedQueueMillis() {
        return addedQueueMillis + QueueTime.roundToMillis((long) (1e6 * getVisibleDelayMillis()));
    }

    /** Returns how long a time request that a mirror relays waits. Only an external queue delays a batch of signatures. */
    double getExternalDelayMillis() {
        return hasExternalQueue ? getDelayMillis() : 0;
    }

    private double getVisibleDelayMillis() {
        return getDelayMillis() - getExternalDelayMillis();
    }

    private double getDelayMillis() {
        return Math.max(0, queueEndMillis - time.nowMillis);
    }
}
