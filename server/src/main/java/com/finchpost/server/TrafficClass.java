package com.finchpost.server;

import java.util.Locale;

/** The share of a busy node that a route belongs to. See docs/design/overload.md. */
public enum TrafficClass {
    /** Health, metrics, status and administration. Served even when the monthly traffic cap is exhausted. */
    OPERATIONS,
    /** Transactions. */
    WRITE,
    /** Announcements, manifests, deltas and heartbeats: whatever keeps a mirror fresh. Long polls belong here. */
    SYNC,
    /** Time proofs. */
    TIME,
    /** Bucket proofs for another mirror's lookup. */
    FORWARDED,
    /** Lookups and other requests by clients. */
    CLIENT,
    /** Batches of differences, for which no client waits yet. */
    REFRESH,
    /** Bulk transfers to a node that catches up. */
    REPAIR;

    /** Returns whether browsers send requests of this class. */
    public boolean isUsedByBrowsers() {
        return this == CLIENT || this == TIME;
    }

    /** Returns whether a POST request of this class can change the node's state. */
    public boolean canHaveSideEffects() {
        return this == OPERATIONS || this == WRITE || this == SYNC;
    }

    /** Returns the value of the {@code class} label in metrics. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
