package com.finchpost.client.selection;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The attempts of one search that are in flight, at most one per node. Not thread-safe. */
final class PendingAttempts {
    /** For this time, an unanswered request on an established connection is taken as a sign of congestion. */
    private static final long CONGESTION_WINDOW_MILLIS = 2_000;

    /** The search does not fail while a {@code required} attempt is in flight. Others only fill that wait. */
    record Attempt(
            NodeAddress node,
            int hedgeNumber,
            long startMillis,
            boolean required,
            boolean wasConnected,
            Thread thread) {}

    /**
     * The recent attempts that wait on an established connection.
     *
     * @param newConnectionCount those whose handshake has just shown that the node is alive
     * @param lastConnectStartMillis when the last of those attempts started, or 0
     * @param connectingCount the other attempts, of any age, which have no connection yet
     */
    record Unanswered(long count, long newConnectionCount, long lastConnectStartMillis, long connectingCount) {}

    private final SearchContext context;
    private final Map<String, Attempt> attemptsByUrl = new LinkedHashMap<>();

    PendingAttempts(SearchContext context) {
        this.context = context;
    }

    int getCount() {
        return attemptsByUrl.size();
    }

    Stream<Attempt> stream() {
        return attemptsByUrl.values().stream();
    }

    boolean containsNode(NodeAddress node) {
        return attemptsByUrl.containsKey(node.url());
    }

    /** Returns false for the late report of a cancelled attempt. */
    boolean containsAttempt(NodeAddress node, Thread thread) {
        Attempt attempt = attemptsByUrl.get(node.url());
        return attempt != null && attempt.thread().equals(thread);
    }

    void addAttempt(Attempt attempt) {
        attemptsByUrl.put(attempt.node().url(), attempt);
    }

    Attempt removeAttempt(NodeAddress node) {
        return requireNonNull(attemptsByUrl.remove(node.url()));
    }

    /** Interrupts and removes the attempts on the nodes that match {@code filter}, and returns those nodes. */
    List<NodeAddress> cancelAttempts(Predicate<NodeAddress> filter) {
        List<NodeAddress> nodes = stream().map(Attempt::node).filter(filter).toList();
        nodes.forEach(node -> removeAttempt(node).thread().interrupt());
        return nodes;
    }

    Optional<Attempt> findNewlyConnected() {
        return stream()
                .filter(attempt -> !attempt.wasConnected() && context.isConnected(attempt.node()))
                .findFirst();
    }

    Unanswered countUnanswered(long nowMillis) {
        List<Attempt> connected = streamRecent(nowMillis)
                .filter(attempt -> context.isConnected(attempt.node()))
                .toList();
        List<Attempt> newlyConnected =
                connected.stream().filter(attempt -> !attempt.wasConnected()).toList();
        return new Unanswered(
                connected.size(),
                newlyConnected.size(),
                newlyConnected.isEmpty() ? 0 : newlyConnected.getLast().startMillis(),
                stream().filter(attempt -> !context.isConnected(attempt.node())).count());
    }

    boolean hasRecentOriginAttempt(long nowMillis) {
        return streamRecent(nowMillis)
                .anyMatch(attempt -> !context.selector.getDirectory().isMirror(attempt.node()));
    }

    private Stream<Attempt> streamRecent(long nowMillis) {
        return stream().filter(attempt -> nowMillis - attempt.startMillis() < CONGESTION_WINDOW_MILLIS);
    }
}
