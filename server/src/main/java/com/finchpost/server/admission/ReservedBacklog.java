package com.finchpost.server.admission;

/**
 * The part of the uplink's backlog that no higher traffic class has caused, in a leaky bucket that drains at a reserved
 * share of the rate. Thread-safe, but a concurrent update may be lost.
 */
final class ReservedBacklog {
    private final double uplinkShare;
    private volatile long endNanos;

    ReservedBacklog(double uplinkShare, long nowNanos) {
        this.uplinkShare = uplinkShare;
        this.endNanos = nowNanos;
    }

    /** Returns the transmission time at the full rate. It is at most {@code sharedNanos}, the backlog of all classes. */
    long getNanos(long sharedNanos, long nowNanos) {
        return Math.clamp((long) ((double) (endNanos - nowNanos) * uplinkShare), 0, sharedNanos);
    }

    /** {@code sharedNanos} excludes {@code addedNanos}. */
    void addNanos(long addedNanos, long sharedNanos, long nowNanos) {
        endNanos = nowNanos + (long) ((double) (getNanos(sharedNanos, nowNanos) + addedNanos) / uplinkShare);
    }
}
