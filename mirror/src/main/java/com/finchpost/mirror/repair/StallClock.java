package com.finchpost.mirror.repair;

import org.jspecify.annotations.Nullable;

/** Measures for how long other mirrors have supplied nothing. All shards of a mirror share one. Thread-safe. */
final class StallClock {
    private long lastProgressNanos = System.nanoTime();
    private @Nullable Long expiredStallStartNanos;

    /** Records that a mirror supplied any shard. Peers that refuse another shard may be busy with this one. */
    synchronized void recordProgress() {
        lastProgressNanos = System.nanoTime();
        expiredStallStartNanos = null;
    }

    /**
     * Returns the start time of a shard's new stall. It continues a stall that has timed out for another shard, because
     * shards are repaired in turn and their timeouts would otherwise add up.
     */
    synchronized long startStall() {
        return expiredStallStartNanos == null ? System.nanoTime() : expiredStallStartNanos;
    }

    /** Returns whether the stall that began at {@code startNanos} has timed out, and if so records that. */
    synchronized boolean tryExpireStall(long startNanos, long timeoutNanos) {
        long nowNanos = System.nanoTime();
        if (Math.min(nowNanos - startNanos, nowNanos - lastProgressNanos) < timeoutNanos) {
            return false;
        }
        expiredStallStartNanos = startNanos;
        return true;
    }

    synchronized boolean hasExpiredStall() {
        return expiredStallStartNanos != null;
    }

    /** Records that every shard is complete, so that the next repair waits for mirrors again. */
    synchronized void finishRepair() {
        expiredStallStartNanos = null;
    }
}
