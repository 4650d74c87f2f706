package com.finchpost.origin.write;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How many bytes of transactions a node may have proposed and not yet seen applied: those that it saw applied within the
 * last {@link #TARGET_DELAY}. A seal therefore queues for about that long, whether a link, a disk or a processor is the
 * bottleneck. Like TCP's congestion window, the size doubles with each round trip until then. Every node's latency
 * includes the leader's whole queue, so the nodes need no coordination. Not thread-safe.
 */
final class CommitWindow {
    static final Duration TARGET_DELAY = Duration.ofMillis(1_500);

    /** The size while the rate is unknown. One connection with 150 ms and 3% loss carries this in about a second. */
    static final int MIN_BYTES = 64 << 10;

    /** Bounds the leader's heap. Two full versions keep replication busy during a seal. */
    static final int MAX_BYTES = 32 << 20;

    private record Credit(long expiryNanos, long byteCount) {}

    private final Ticker ticker;
    private final Queue<Credit> credits = new ArrayDeque<>();
    private long creditBytes;

    CommitWindow(Ticker ticker) {
        this.ticker = ticker;
    }

    int computeSizeBytes() {
        while (!credits.isEmpty() && ticker.read() - credits.element().expiryNanos() >= 0) {
            creditBytes -= credits.remove().byteCount();
        }
        return Math.clamp(creditBytes, MIN_BYTES, MAX_BYTES);
    }

    /** Entries commit in groups, so one that took longer than the target counts only in proportion. */
    void recordCommit(int byteCount, long proposalNanos) {
        long nowNanos = ticker.read();
        long targetNanos = TARGET_DELAY.toNanos();
        long creditedBytes = byteCount * targetNanos / Math.max(nowNanos - proposalNanos, targetNanos);
        credits.add(new Credit(nowNanos + targetNanos, creditedBytes));
        creditBytes += creditedBytes;
    }
}
