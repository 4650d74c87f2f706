package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * Attempts that share a slow downlink can all time out, although each would succeed alone. So after such a timeout, one
 * exclusive attempt runs while no lookup hedges. Mirrors that stall cause the same timeouts, so exclusive attempts get
 * at most a third of the time.
 */
final class CongestionControl {
    private static final int COOLDOWN_FACTOR = 2;

    private record ExclusiveAttempt(Search search, NodeAddress node, long startMillis) {}

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private @Nullable ExclusiveAttempt exclusive;
    private long endMillis;
    private long cooldownEndMillis;

    CongestionControl(PolicyContext context) {
        this.context = context;
        parameters = context.parameters;
    }

    boolean hasExclusiveAttempt() {
        return exclusive != null;
    }

    /** Returns whether the pending attempt on {@code node}, which has timed out, may have been starved by others. */
    boolean suspectsCongestion(Search search, NodeAddress node) {
        if (exclusive != null || context.nowMillis < cooldownEndMillis || !search.isLookup) {
            return false;
        }
        long nodeCount = context.listLookups().stream()
                .flatMap(other -> other.attemptsByUrl.keySet().stream().filter(other.connectedUrls::contains))
                .distinct()
                .count();
        return search.connectedUrls.contains(node.url()) && nodeCount >= parameters.congestionNodeCount();
    }

    void startExclusiveAttempt(Search search, NodeAddress node) {
        exclusive = new ExclusiveAttempt(search, node, context.nowMillis);
        // The other attempts need one timeout to end, and the response gets another to start.
        endMillis = context.nowMillis + 2L * parameters.attemptTimeoutMillis();
        context.startAttempt(search, node);
    }

    void recordResponseStart(Search search, NodeAddress node) {
        if (exclusive != null
                && exclusive.search().equals(search)
                && exclusive.node().url().equals(node.url())) {
            endMillis = exclusive.startMillis() + parameters.repeatTimeoutMillis();
        }
    }

    /** An answer causes no cooldown, because the next lookup has the same link. */
    void recordAnswer(Search search) {
        if (exclusive != null && exclusive.search().equals(search)) {
            exclusive = null;
        }
    }

    /** Ends the exclusivity of an attempt that has failed, was cancelled or has reached {@code endMillis}. */
    void expireExclusiveAttempt() {
        if (exclusive != null
                && (context.nowMillis >= endMillis || !exclusive.search().isPending(exclusive.node()))) {
            long untilMillis = Math.min(context.nowMillis, endMillis);
            cooldownEndMillis = untilMillis + COOLDOWN_FACTOR * (untilMillis - exclusive.startMillis());
            exclusive = null;
        }
    }
}
