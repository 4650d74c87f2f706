package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.HashMap;
import java.util.Map;

/** Limits a client's extra work in two ways: a token bucket, and the number of connections that it has recently started. */
final class RetryBudget {
    /** The cost of an attempt on a new connection. Any other costs 1. */
    static final int CONNECTION_TOKENS = 4;

    /** The minimum rate is one token per this time. Each answer adds another. */
    private static final long REFILL_MILLIS = 1_000;

    /** It counts until {@code untilMillis} even if its attempt is cancelled, because an aborted fetch keeps its socket. */
    private record ConnectionStart(long untilMillis, boolean isPending) {}

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final Map<String, ConnectionStart> startsByUrl = new HashMap<>();

    /** When the connection attempts to nodes that have sent nothing back give up their sockets. */
    private final Map<String, Long> silentUntilByUrl = new HashMap<>();

    private long tokenCount;
    private long refilledMillis;

    RetryBudget(PolicyContext context) {
        this.context = context;
        parameters = context.parameters;
        tokenCount = parameters.budgetTokens();
        refilledMillis = context.nowMillis;
    }

    void advanceTime() {
        long nowMillis = context.nowMillis;
        long refillCount = (nowMillis - refilledMillis) / REFILL_MILLIS;
        refilledMillis += refillCount * REFILL_MILLIS;
        refillTokens(refillCount);
        startsByUrl.values().removeIf(start -> start.untilMillis() <= nowMillis);
        silentUntilByUrl.values().removeIf(untilMillis -> untilMillis <= nowMillis);
    }

    void refillTokens(long count) {
        tokenCount = Math.min(tokenCount + count, parameters.budgetTokens());
    }

    boolean hasTokens() {
        return tokenCount > 0;
    }

    /** The last token buys any attempt, so that cheap ones cannot starve new connections. */
    boolean trySpendTokens(boolean needsConnection) {
        if (!hasTokens() || (needsConnection && !allowsConnectionStart())) {
            return false;
        }
        tokenCount -= needsConnection ? CONNECTION_TOKENS : 1;
        return true;
    }

    boolean allowsConnectionStart() {
        return startsByUrl.size() < parameters.maxConnectionStarts();
    }

    /** Only a scan, which needs no tokens, could fill a browser's socket pool with silent nodes. */
    int countScanConnections() {
        return Math.min(
                parameters.maxConnectionStarts() - startsByUrl.size(),
                parameters.maxSilentConnections() - silentUntilByUrl.size());
    }

    void recordConnectionStart(NodeAddress node) {
        startsByUrl.put(node.url(), new ConnectionStart(context.nowMillis + parameters.attemptTimeoutMillis(), true));
        silentUntilByUrl.put(node.url(), context.nowMillis + parameters.silentConnectionMillis());
    }

    /** Records that a request to {@code node} has ended with a response or an error. */
    void recordConnectionEnd(NodeAddress node) {
        if (isConnecting(node)) {
            silentUntilByUrl.remove(node.url());
            startsByUrl.put(
                    node.url(), new ConnectionStart(context.nowMillis + parameters.endedConnectionMillis(), false));
        }
    }

    boolean isConnecting(NodeAddress node) {
        ConnectionStart start = startsByUrl.get(node.url());
        return start != null && start.isPending();
    }
}
