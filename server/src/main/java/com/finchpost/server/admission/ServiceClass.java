package com.finchpost.server.admission;

import com.finchpost.server.TrafficClass;
import java.util.concurrent.TimeUnit;

/**
 * The kinds of work in a {@link FairQueue}: the traffic classes, and handshakes, whose traffic class is not known yet.
 * Busy groups divide a rate by weight, and so do the busy classes of a group. docs/design/overload.md has the resulting
 * shares.
 */
public enum ServiceClass {
    OPERATIONS(Group.NODES, 4, 10_000),
    WRITE(Group.NODES, 4, 10_000),
    SYNC(Group.NODES, 8, 10_000),
    TIME(Group.NODES, 1, 500),
    FORWARDED(Group.NODES, 5, 500),
    /** See {@link AdmissionController#isKnownClient} and {@link AdmissionController#tryAcquireReservedHandshake}. */
    KNOWN_HANDSHAKE(Group.NODES, 2, 4000),
    CLIENT(Group.LOOKUPS, 24, 500),
    /** The weight is low, because a handshake costs about as much as the lookup of a client that is connected. */
    HANDSHAKE(Group.LOOKUPS, 1, 500),
    /** On an origin node, whose clients have no alternative and need a connection to receive a Retry-After. */
    LAST_RESORT_HANDSHAKE(Group.LOOKUPS, 16, 4000),
    REFRESH(Group.REFRESH, 1, 500),
    REPAIR(Group.REPAIR, 1, 10_000);

    enum Group {
        NODES(28),
        LOOKUPS(14),
        REPAIR(8),
        REFRESH(1);

        final int weight;

        Group(int weight) {
            this.weight = weight;
        }
    }

    final Group group;
    final int weight;

    /** Short where the requester has other nodes to ask. */
    final long maxWaitNanos;

    ServiceClass(Group group, int weight, long maxWaitMillis) {
        this.group = group;
        this.weight = weight;
        this.maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
    }

    public static ServiceClass of(TrafficClass trafficClass) {
        return switch (trafficClass) {
            case OPERATIONS -> OPERATIONS;
            case WRITE -> WRITE;
            case SYNC -> SYNC;
            case TIME -> TIME;
            case FORWARDED -> FORWARDED;
            case CLIENT -> CLIENT;
            case REFRESH -> REFRESH;
            case REPAIR -> REPAIR;
        };
    }

    boolean isUsedByBrowsers() {
        return this == CLIENT || this == TIME;
    }
}
