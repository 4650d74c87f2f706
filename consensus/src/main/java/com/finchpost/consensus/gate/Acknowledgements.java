package com.finchpost.consensus.gate;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Limits how long a vote or an acknowledgement can wait for the rest of its majority.
 *
 * <p>Its sender may lose its disk meanwhile and pass the {@link VoteGate} without reaching this node. The gate waits
 * longer than {@link #LIFETIME} in that case, so that any majority which counts the lost reply is complete, and
 * therefore visible, before the reports are requested. Thread-safe.
 */
public final class Acknowledgements {
    public static final Duration LIFETIME = Duration.ofSeconds(3);

    private record Confirmation(long sentNanos, LongConsumer matchIndexLimiter) {}

    private final Map<String, Confirmation> confirmations = new HashMap<>();

    public boolean isExpired(long sentNanos) {
        return System.nanoTime() - sentNanos > LIFETIME.toNanos();
    }

    /**
     * Registers a follower's reply to a request sent at {@code sentNanos}, after lowering the match index of every
     * follower whose last reply has expired to {@code commitIndex}.
     *
     * @return whether the reply may be counted
     */
    public synchronized boolean confirmReply(
            String followerId, long sentNanos, long commitIndex, LongConsumer matchIndexLimiter) {
        if (isExpired(sentNanos)) {
            return false;
        }
        for (Confirmation confirmation : confirmations.values()) {
            if (isExpired(confirmation.sentNanos())) {
                confirmation.matchIndexLimiter().accept(commitIndex);
            }
        }
        confirmations.put(followerId, new Confirmation(sentNanos, matchIndexLimiter));
        return true;
    }
}
