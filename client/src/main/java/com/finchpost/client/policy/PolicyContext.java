package com.finchpost.client.policy;

import com.finchpost.client.policy.PolicyAction.CancelAttempt;
import com.finchpost.client.policy.PolicyAction.StartAttempt;
import com.finchpost.client.policy.Search.Attempt;
import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** What the schedules of one client share: its knowledge of the nodes, its attempts, and the actions of the present event. */
final class PolicyContext {
    /** A repeated attempt, or one after a preflight, gets this many timeouts: its node or the link may be slow. */
    private static final int SLOW_TIMEOUT_FACTOR = 4;

    /** This many silent attempts outweigh the refusals of earlier lookups, and twice as many the lookup's own. */
    private static final int OUTAGE_SILENT_COUNT = 2;

    final PolicyParameters parameters;
    final SeededRandom random;
    final LatencyEstimator latency;
    final HealthTable table;
    final NodeSelector selector;
    final RetryBudget budget;
    final CircuitBreaker breaker;
    final RetryTimeout retryTimeout;
    final List<PolicyAction> actions = new ArrayList<>();

    /** The number of lookups that await each node, in the order of the first. */
    final Map<NodeAddress, Integer> pendingCountsByNode = new LinkedHashMap<>();

    NodeDirectory directory;
    long nowMillis;
    int lookupCount;

    /** For how long lookups have been pending since one was answered. */
    long stallMillis;

    /** The response time of the last authentic answer, which may still wait for a time proof. */
    long verifiedResponseMillis;

    /** When a mirror or shield last said "busy" to any lookup, or closed its connection. */
    long refusedMillis;

    /** From when a client that the origin has answered starts its lookups there. */
    long originPreferenceMillis;

    PolicyContext(
            PolicyParameters parameters, NodeDirectory directory, LatencyEstimator latency, int seed, long nowMillis) {
        this.parameters = parameters;
        this.directory = directory;
        this.latency = latency;
        this.nowMillis = nowMillis;
        random = new SeededRandom(seed);
        table = new HealthTable(this);
        selector = new NodeSelector(this);
        budget = new RetryBudget(this);
        breaker = new CircuitBreaker(this);
        retryTimeout = new RetryTimeout(this);
    }

    boolean needsConnection(NodeAddress node) {
        return !table.isConnected(node) && !budget.isConnecting(node);
    }

    /** Returns whether the client may spend the capacity of the mirrors and of its link on hedges and probes. */
    boolean hasSpareCapacity() {
        return !latency.isLoaded()
                && !retryTimeout.isRaised()
                && !breaker.wasRecentlyRefused()
                && !breaker.isOverloaded();
    }

    /** Returns whether a late answer is no sign of an outage. */
    boolean expectsLateAnswers() {
        return latency.isOftenLate() || retryTimeout.isRaised();
    }

    /** Returns whether refusals, rather than lost nodes, explain why {@code search} has no answer. */
    boolean isRefused(Search search) {
        return search.refusedRound > 0
                ? countSilentAttempts(search) < 2 * OUTAGE_SILENT_COUNT
                : breaker.isOverloaded() && countSilentAttempts(search) < OUTAGE_SILENT_COUNT;
    }

    /** Counts the attempts that are late without any response, and have started since the client's last refusal. */
    long countSilentAttempts(Search search) {
        return search.attemptsByUrl.values().stream()
                .filter(attempt -> !attempt.isResponding
                        && attempt.startMillis >= refusedMillis
                        && attempt.startMillis + parameters.roundMillis() <= nowMillis)
                .count();
    }

    long computeStallMillis(Search search) {
        return Math.max(stallMillis, nowMillis - search.startMillis);
    }

    boolean prefersOrigin() {
        return latency.usesOrigin() && nowMillis >= originPreferenceMillis && !breaker.isOverloaded();
    }

    /** Returns the preferred nodes in the search region. A shield or origin node counts only while it is first and connected. */
    List<NodeAddress> listPreferred() {
        return table.preferredUrls.stream()
                .map(directory::findNode)
                .filter(Objects::nonNull)
                .filter(node -> directory.isMirror(node)
                        ? node.region().equals(latency.getSearchRegion())
                        : table.preferredUrls.indexOf(node.url()) == 0
                                && table.isConnected(node)
                                && (directory.isShield(node) || prefersOrigin()))
                .toList();
    }

    /** Starts an attempt without consulting the budget. */
    void startAttempt(Search search, NodeAddress node) {
        boolean isConnected = table.isConnected(node);
        boolean needsPreflight = search.isLookup
                && !isConnected
                && !directory.isShield(node)
                && parameters.preflightThreshold() > 0
                && search.attemptsByUrl.size() >= parameters.preflightThreshold()
                && !isFailoverOnFastLink(search);
        boolean isRepeat = search.countFailures(node) > 0 || search.hasBeenOvertaken;
        // A browser sees no progress in the handshakes of a lookup's first attempts.
        boolean hasHiddenHandshake = search.isLookup
                && !isConnected
                && parameters.preflightThreshold() > 0
                && search.roundCount <= LookupSchedule.FAILOVER_ROUND;
        long timeoutMillis = Math.max(
                (hasHiddenHandshake ? 2L : 1L) * parameters.attemptTimeoutMillis(), 2 * retryTimeout.getMillis());
        long slowMillis = Math.max(SLOW_TIMEOUT_FACTOR * (long) parameters.attemptTimeoutMillis(), timeoutMillis);
        var attempt = new Attempt(
                node, isConnected, needsPreflight, isRepeat || needsPreflight ? slowMillis : timeoutMillis, nowMillis);
        attempt.deadlineMillis = nowMillis + (isRepeat ? slowMillis : timeoutMillis);
        if (needsConnection(node)) {
            budget.recordConnectionStart(node);
            attempt.opensConnection = !needsPreflight;
        }
        search.attemptsByUrl.put(node.url(), attempt);
        search.attemptCount++;
        if (search.isLookup) {
            table.recordAttempt(node);
            pendingCountsByNode.merge(node, 1, Integer::sum);
        }
        actions.add(new StartAttempt(search.id, node, needsPreflight));
    }

    /** A preflight protects a slow link from surplus downloads, and costs a round trip to another region. */
    private boolean isFailoverOnFastLink(Search search) {
        return search.roundCount <= LookupSchedule.SECOND_FAILOVER_ROUND + 1
                && !latency.samplesMillis.isEmpty()
                && latency.getRoundTripMillis() <= parameters.nearbyMillis()
                && !retryTimeout.wasRecentlyLate()
                && search.attemptsByUrl.values().stream().noneMatch(attempt -> attempt.isResponding);
    }

    void removeAttempt(Search search, Attempt attempt) {
        search.attemptsByUrl.remove(attempt.node.url());
        if (search.isLookup) {
            pendingCountsByNode.computeIfPresent(attempt.node, (_, count) -> count == 1 ? null : count - 1);
        }
    }

    /** A cancelled node counts as untried in {@code search}. */
    void cancelAttempts(Search search, Predicate<Attempt> filter) {
        for (Attempt attempt : List.copyOf(search.attemptsByUrl.values())) {
            if (filter.test(attempt)) {
                removeAttempt(search, attempt);
                actions.add(new CancelAttempt(search.id, attempt.node));
                if (search.isLookup
                        && stallMillis >= parameters.scanDelayMillis()
                        && !attempt.isVerified()
                        && nowMillis - attempt.startMillis < 2L * parameters.roundMillis()) {
                    table.recordInconclusiveAttempt(attempt.node);
                }
            }
        }
    }

    void recordFailure(Search search, Attempt attempt, Failure failure) {
        NodeAddress node = attempt.node;
        removeAttempt(search, attempt);
        FailedNode earlier = search.failuresByUrl.get(node.url());
        boolean isDeferred = failure.kind() == Failure.Kind.DEFERRED;
        // A deferral must not prolong the search for a node that has already failed it.
        Failure recorded = isDeferred && earlier != null ? earlier.failure() : failure;
        search.failuresByUrl.putLast(
                node.url(), new FailedNode(node, recorded, search.countFailures(node) + 1, nowMillis));
        if (isDeferred) {
            table.recordDeferral(node);
            return;
        }
        table.recordConnection(node, failure.kind() != Failure.Kind.UNREACHABLE);
        // A node that cannot get the time signed may still serve lookups.
        if (search.isLookup || failure.kind() == Failure.Kind.FORGED) {
            table.recordFailure(node, failure, attempt.startMillis);
        }
    }
}
