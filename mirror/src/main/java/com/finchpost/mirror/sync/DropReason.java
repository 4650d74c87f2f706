package com.finchpost.mirror.sync;

import java.util.Locale;

/** Why a subscription ends, and for how long the peer is then not selected. */
enum DropReason {
    UNREACHABLE(4_000),
    /** The peer has no capacity for the subscriber, or is shutting down. */
    REFUSED(10_000),
    /** Other upstreams cover the same topics. */
    REDUNDANT(10_000),
    LAGGING(15_000),
    /** Hedged downloads repeatedly finished before the peer's. */
    STALLED(30_000),
    /** The peer announced a payload and did not send it. */
    WITHHELD(60_000),
    INVALID(600_000);

    final long backoffMillis;

    DropReason(long backoffMillis) {
        this.backoffMillis = backoffMillis;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
