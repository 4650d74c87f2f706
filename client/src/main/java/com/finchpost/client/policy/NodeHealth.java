package com.finchpost.client.policy;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One row of the {@link HealthTable}. A time of 0 means never. */
final class NodeHealth {
    /** The {@link #attemptedMillis} of a node whose attempt was cancelled too early to tell, so that it is scanned first. */
    static final long INCONCLUSIVE = -1;

    long attemptedMillis;
    long answeredMillis;
    long failedMillis;

    /** The latest failure that another has followed after at least {@code scanDelayMillis}, or -1. */
    long confirmedFailureMillis = -1;

    /** The times of the failures after {@link #confirmedFailureMillis}, in ascending order. */
    final Deque<Long> unconfirmedFailuresMillis = new ArrayDeque<>(1);

    /** The node is not asked again before this time. */
    long eligibleMillis;

    /** Until this time, healthy nodes are selected first. */
    long penaltyEndMillis;

    /** Failures since the last answer. Concurrent ones count once. */
    int failureCount;

    /** Null after an answer. */
    Failure.@Nullable Kind failureKind;

    boolean wasInconclusive;

    /** Whether another node has answered in its place since its last answer. */
    boolean wasLate;
}
