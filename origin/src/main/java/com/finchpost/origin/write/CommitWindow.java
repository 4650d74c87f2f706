package com.finchpost.origin.write;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * How many bytes of transactions a node may have proposed and not yet seen applied: {@link #TARGET_DELAY} at the highest
 * commit rate that it measured within that time. A seal therefore queues for about that long, whether a link, a disk or a
 * processor is the bottleneck. Every node's latency includes the leader's whole queue, so the nodes need no coordination.
 * The rate is sampled as in BBR. Not thread-safe.
 */
final class CommitWindow {
    static final Duration TARGET_DELAY = Duration.ofMillis(1_500);

    /** The lower bound for {@link #CONGESTION_DURATION} after a late commit or a failure. One connection with 150 ms and 3% loss carries this in about a second. */
    static final int MIN_BYTES = 64 << 10;

    /** The lower bound until {@link #SLOW_LINK_DURATION} after a late commit, and while the {@link LinkProbe} fails, so that an idle node accepts the usual load at once. */
    static final int SLOW_LINK_BYTES = 256 << 10;

    /** The lower bound at other times. A step to 3,000 edits/s then needs two round trips of growth instead of four. */
    static final int INITIAL_BYTES = 1 << 20;

    /** Bounds the leader's heap. Two full versions keep replication busy during a seal. */
    static final int MAX_BYTES = 32 << 20;

    private static final Duration CONGESTION_DURATION = Duration.ofSeconds(30);

    private static final Duration SLOW_LINK_DURATION = Duration.ofHours(1);

    /** Per round trip. A short sample may have passed through a rate limiter's burst allowance. */
    private static final int MAX_GROWTH_FACTOR = 8;

    /** The state at an entry's proposal, from which its commit measures the rate. */
    record Proposal(int byteCount, long startNanos, long committedBytes) {}

    private record Sample(long expiryNanos, long windowBytes) {}

    private final Ticker ticker;
    private final BooleanSupplier isLinkSlow;

    /** Descending by {@code windowBytes}, so the first is the maximum. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private long congestionEndNanos;
    private long slowLinkEndNanos;
    private int pendingBytes;
    private long committedBytes;

    /** The last commit, or the end of an idle period. Bytes that commit later were transferred after it. */
    private long progressNanos;

    CommitWindow(Ticker ticker, BooleanSupplier isLinkSlow) {
        this.isLinkSlow = isLinkSlow;
        this.ticker = ticker;
        congestionEndNanos = ticker.read();
        slowLinkEndNanos = congestionEndNanos;
    }

    int computeSizeBytes() {
        while (!samples.isEmpty() && ticker.read() - samples.getFirst().expiryNanos() >= 0) {
            samples.removeFirst();
        }
        return Math.clamp(samples.isEmpty() ? 0 : samples.getFirst().windowBytes(), getLowerBoundBytes(), MAX_BYTES);
    }

    private int getLowerBoundBytes() {
        long nowNanos = ticker.read();
        if (nowNanos - congestionEndNanos < 0) {
            return MIN_BYTES;
        }
        return nowNanos - slowLinkEndNanos < 0 || isLinkSlow.getAsBoolean() ? SLOW_LINK_BYTES : INITIAL_BYTES;
    }

    int getPendingBytes() {
        return pendingBytes;
    }

    Proposal recordProposal(int byteCount) {
        if (pendingBytes == 0) {
            progressNanos = ticker.read();
        }
        pendingBytes += byteCount;
        // While the window is the limit, a higher lower bound would only overload the same link again.
        if (getLowerBoundBytes() == MIN_BYTES && 2L * pendingBytes > computeSizeBytes()) {
            congestionEndNanos = ticker.read() + CONGESTION_DURATION.toNanos();
        }
        return new Proposal(byteCount, progressNanos, committedBytes);
    }

    void recordCommit(Proposal proposal) {
        pendingBytes -= proposal.byteCount();
        committedBytes += proposal.byteCount();
        progressNanos = ticker.read();
        long targetNanos = TARGET_DELAY.toNanos();
        long elapsedNanos = Math.max(progressNanos - proposal.startNanos(), targetNanos / MAX_GROWTH_FACTOR);
        long windowBytes = (committedBytes - proposal.committedBytes()) * targetNanos / elapsedNanos;
        while (!samples.isEmpty() && samples.getLast().windowBytes() <= windowBytes) {
            samples.removeLast();
        }
        samples.add(new Sample(progressNanos + targetNanos, windowBytes));
        if (elapsedNanos > targetNanos) {
            congestionEndNanos = progressNanos + CONGESTION_DURATION.toNanos();
            slowLinkEndNanos = progressNanos + SLOW_LINK_DURATION.toNanos();
        }
    }

    void recordFailure(Proposal proposal) {
        pendingBytes -= proposal.byteCount();
        congestionEndNanos = ticker.read() + CONGESTION_DURATION.toNanos();
    }
}
