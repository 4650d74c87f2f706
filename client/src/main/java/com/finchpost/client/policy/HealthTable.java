package com.finchpost.client.policy;

import com.finchpost.client.policy.Failure.Kind;
import com.finchpost.client.policy.PolicyState.Expiry;
import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a client knows about each node, and the order in which all its searches select them. No node is ever dropped. */
final class HealthTable {
    /** Winners that are remembered, and connections that are assumed to be open. */
    private static final int PREFERRED_COUNT = 3;

    private static final int STORED_PENALTY_COUNT = 32;
    private static final int MAX_SAMPLE_COUNT = 32;
    private static final long BACKOFF_STEP_MILLIS = 100;
    private static final long PENALTY_MILLIS = 300_000;
    private static final long DEMOTION_MILLIS = 86_400_000;
    private static final NodeHealth UNKNOWN = new NodeHealth();

    private record Candidate(NodeAddress node, int index, int failureCount, long attemptedMillis) {}

    /** The nodes that answer this client. The first is asked first, and the others are its standbys. */
    final List<String> preferredUrls = new ArrayList<>();

    /** Where the order of the untried nodes starts. It outlives the process, so that short ones continue one scan. */
    int scanIndex;

    private final PolicyContext context;
    private final Map<String, NodeHealth> healthByUrl = new HashMap<>();
    private final SequencedMap<String, Long> connectionEndsByUrl = new LinkedHashMap<>();

    HealthTable(PolicyContext context) {
        this.context = context;
        scanIndex = (int) context.random.drawInteger(Integer.MAX_VALUE);
    }

    /** The result must not be modified. */
    NodeHealth getHealth(NodeAddress node) {
        return healthByUrl.getOrDefault(node.url(), UNKNOWN);
    }

    boolean isEligible(NodeAddress node) {
        return getHealth(node).eligibleMillis <= context.nowMillis;
    }

    boolean isHealthy(NodeAddress node) {
        return getHealth(node).penaltyEndMillis <= context.nowMillis;
    }

    /** Returns whether {@code node} has forged an answer. A valid answer does not end that. */
    boolean isDemoted(NodeAddress node) {
        return getHealth(node).penaltyEndMillis > context.nowMillis + PENALTY_MILLIS;
    }

    boolean isConnected(NodeAddress node) {
        return connectionEndsByUrl.getOrDefault(node.url(), 0L) > context.nowMillis;
    }

    /** Returns the nodes whose connections are assumed to be open, the one that responded last first. */
    List<NodeAddress> listConnected() {
        return connectionEndsByUrl.sequencedKeySet().reversed().stream()
                .map(context.directory::findNode)
                .filter(Objects::nonNull)
                .filter(this::isConnected)
                .toList();
    }

    void recordAttempt(NodeAddress node) {
        getOrAddHealth(node.url()).attemptedMillis = context.nowMillis;
    }

    /** Every second time the attempt counts, so that a scan of short lookups advances. */
    void recordInconclusiveAttempt(NodeAddress node) {
        NodeHealth health = getOrAddHealth(node.url());
        health.wasInconclusive = !health.wasInconclusive;
        if (health.wasInconclusive) {
            health.attemptedMillis = NodeHealth.INCONCLUSIVE;
        }
    }

    /** Records the end of a request that was not cancelled. */
    void recordConnection(NodeAddress node, boolean hasResponded) {
        context.budget.recordConnectionEnd(node);
        connectionEndsByUrl.remove(node.url());
        if (hasResponded) {
            connectionEndsByUrl.put(node.url(), context.nowMillis + context.parameters.keepAliveMillis());
        }
        if (connectionEndsByUrl.size() > PREFERRED_COUNT) {
            connectionEndsByUrl.keySet().stream()
                    .filter(url -> preferredUrls.indexOf(url) != 0)
                    .findFirst()
                    .ifPresent(connectionEndsByUrl::remove);
        }
    }

    /** Records an acceptable answer, and moves {@code node} to {@code preferredIndex} among the preferred ones. */
    void recordAnswer(NodeAddress node, int preferredIndex) {
        NodeHealth health = getOrAddHealth(node.url());
        health.answeredMillis = context.nowMillis;
        health.eligibleMillis = 0;
        health.failureCount = 0;
        health.failureKind = null;
        health.wasLate = false;
        if (!isDemoted(node)) {
            health.penaltyEndMillis = 0;
        }
        preferNode(node, preferredIndex);
    }

    void preferNode(NodeAddress node, int preferredIndex) {
        preferredUrls.remove(node.url());
        preferredUrls.add(Math.min(preferredIndex, preferredUrls.size()), node.url());
        if (preferredUrls.size() > PREFERRED_COUNT) {
            preferredUrls.removeLast();
        }
    }

    /** A node that is busy, behind or unreachable stays preferred, since leaving each one adds handshakes to an overload. */
    void recordFailure(NodeAddress node, Failure failure, long attemptStartMillis) {
        NodeHealth health = getOrAddHealth(node.url());
        if (attemptStartMillis >= health.failedMillis || health.failureCount == 0) {
            health.failureCount++;
            health.failedMillis = context.nowMillis;
        }
        health.failureKind = failure.kind();
        confirmEarlierFailures(health);
        long backoffMillis = Math.max(
                Math.min(BACKOFF_STEP_MILLIS * health.failureCount, context.parameters.maxDelayMillis()),
                Math.min(failure.retryAfterMillis(), PENALTY_MILLIS));
        health.eligibleMillis = context.nowMillis + backoffMillis;
        extendPenalty(
                node,
                switch (failure.kind()) {
                    case BUSY, BEHIND, UNJUDGED, DEFERRED -> backoffMillis;
                    case UNREACHABLE, REJECTED -> PENALTY_MILLIS;
                    case FORGED -> DEMOTION_MILLIS;
                });
        if (failure.kind() == Kind.REJECTED || failure.kind() == Kind.FORGED) {
            preferredUrls.remove(node.url());
        }
    }

    /** Delays the next attempt for a round. Nothing was sent, so the node's health is unchanged. */
    void recordDeferral(NodeAddress node) {
        context.budget.recordConnectionEnd(node);
        NodeHealth health = getOrAddHealth(node.url());
        health.eligibleMillis = Math.max(health.eligibleMillis, context.nowMillis + context.parameters.roundMillis());
        // Otherwise a search would never end after the failure of a node that cannot be asked again.
        confirmEarlierFailures(health);
    }

    /** A silent node is always cancelled before its timeout, so this is how the table learns of it. */
    void recordLateAttempt(NodeAddress node) {
        NodeHealth health = getOrAddHealth(node.url());
        // Where all mirrors are often late, replacing one costs handshakes and gains nothing.
        if (health.wasLate || !context.expectsLateAnswers()) {
            extendPenalty(node, context.parameters.busySearchMillis());
        }
        health.wasLate = true;
    }

    void extendPenalty(NodeAddress node, long durationMillis) {
        NodeHealth health = getOrAddHealth(node.url());
        health.penaltyEndMillis = Math.max(health.penaltyEndMillis, context.nowMillis + durationMillis);
    }

    /** Draws a healthy one of the allowed {@code nodes} by weight, or else returns the first of {@link #listLeastRecent}. */
    @Nullable
    NodeAddress selectNode(List<NodeAddress> nodes, Predicate<NodeAddress> isAllowed) {
        Predicate<NodeAddress> isDrawn =
                node -> isHealthy(node) && !context.directory.isInactive(node) && isAllowed.test(node);
        // Rejection sampling has the same distribution, and its time does not grow with the network.
        for (int count = 0; count < Math.min(nodes.size(), MAX_SAMPLE_COUNT); count++) {
            NodeAddress node = nodes.get((int) context.random.drawInteger(nodes.size()));
            if (context.random.drawInteger(context.directory.getMaxWeight()) < node.weight() && isDrawn.test(node)) {
                return node;
            }
        }
        List<NodeAddress> healthyNodes = nodes.stream().filter(isDrawn).toList();
        long remainingWeight = context.random.drawInteger(
                healthyNodes.stream().mapToLong(NodeAddress::weight).sum());
        for (NodeAddress node : healthyNodes) {
            remainingWeight -= node.weight();
            if (remainingWeight < 0) {
                return node;
            }
        }
        return listLeastRecent(nodes, isAllowed, null, 1).stream().findFirst().orElse(null);
    }

    /**
     * Returns the first {@code count} of the allowed {@code nodes}: those that have failed {@code search} least often, and of
     * these the least recently tried. A demoted node counts as tried when the client began to wait, so it is the last of a pass.
     */
    List<NodeAddress> listLeastRecent(
            List<NodeAddress> nodes, Predicate<NodeAddress> isAllowed, @Nullable Search search, int count) {
        List<Candidate> candidates = new ArrayList<>();
        for (int offset = 0; offset < nodes.size(); offset++) {
            NodeAddress node = nodes.get((scanIndex % nodes.size() + offset) % nodes.size());
            if (isAllowed.test(node)) {
                long minMillis = isDemoted(node) ? context.nowMillis - context.stallMillis : NodeHealth.INCONCLUSIVE;
                candidates.add(new Candidate(
                        node,
                        offset,
                        search == null ? 0 : search.countFailures(node),
                        Math.max(getHealth(node).attemptedMillis, minMillis)));
            }
        }
        return candidates.stream()
                .collect(Comparators.least(
                        count,
                        Comparator.comparingInt(Candidate::failureCount)
                                .thenComparingLong(Candidate::attemptedMillis)
                                .thenComparingInt(Candidate::index)))
                .stream()
                .map(Candidate::node)
                .toList();
    }

    /** Moves {@link #scanIndex} past the mirrors that have been tried. */
    void advanceScanIndex() {
        List<NodeAddress> mirrors = context.directory.getMirrors();
        for (int count = 0;
                count < mirrors.size() && getHealth(mirrors.get(scanIndex % mirrors.size())).attemptedMillis != 0;
                count++) {
            scanIndex = scanIndex % mirrors.size() + 1;
        }
    }

    List<Expiry> exportConnections() {
        return connectionEndsByUrl.entrySet().stream()
                .map(entry -> new Expiry(entry.getKey(), entry.getValue()))
                .filter(expiry -> expiry.untilMillis() > context.nowMillis)
                .toList();
    }

    /** Returns the longest penalties. */
    List<Expiry> exportPenalties() {
        return healthByUrl.entrySet().stream()
                .map(entry -> new Expiry(entry.getKey(), entry.getValue().penaltyEndMillis))
                .filter(expiry -> expiry.untilMillis() > context.nowMillis)
                .sorted(Comparator.comparingLong(Expiry::untilMillis).reversed().thenComparing(Expiry::url))
                .limit(STORED_PENALTY_COUNT)
                .toList();
    }

    /** The upper bounds apply if the clock has been set back since the export. */
    void importState(PolicyState state) {
        long nowMillis = context.nowMillis;
        state.preferredUrls().stream().limit(PREFERRED_COUNT).forEach(preferredUrls::add);
        state.connections().stream()
                .limit(PREFERRED_COUNT)
                .forEach(expiry -> connectionEndsByUrl.put(
                        expiry.url(),
                        Math.min(expiry.untilMillis(), nowMillis + context.parameters.keepAliveMillis())));
        for (Expiry expiry : state.penalties()) {
            getOrAddHealth(expiry.url()).penaltyEndMillis = Math.min(expiry.untilMillis(), nowMillis + DEMOTION_MILLIS);
        }
        scanIndex = Math.max(0, state.scanIndex());
    }

    /** Records a failure at the present time, which shows that the older ones were no short interruption. */
    private void confirmEarlierFailures(NodeHealth health) {
        long latestMillis = context.nowMillis
                - Math.min(context.parameters.scanDelayMillis(), context.parameters.unreachableSearchMillis());
        Deque<Long> failuresMillis = health.unconfirmedFailuresMillis;
        failuresMillis.addLast(context.nowMillis);
        while (!failuresMillis.isEmpty() && failuresMillis.getFirst() <= latestMillis) {
            health.confirmedFailureMillis = failuresMillis.removeFirst();
        }
    }

    private NodeHealth getOrAddHealth(String url) {
        return healthByUrl.computeIfAbsent(url, _ -> new NodeHealth());
    }
}
