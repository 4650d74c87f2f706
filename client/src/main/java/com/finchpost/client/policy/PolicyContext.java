package com.finchpost.client.policy;

import com.finchpost.client.policy.PolicyAction.CancelAttempt;
import com.finchpost.client.policy.PolicyAction.StartAttempt;
import com.finchpost.client.policy.Search.Attempt;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the schedules of one client share: its knowledge of the nodes, its searches, and the actions of the present event. */
final class PolicyContext {
    final PolicyParameters parameters;
    final SeededRandom random;
    final LatencyEstimator latency;
    final RetryBudget budget;

    /** The last mirrors that won, newest first. */
    final List<String> preferredUrls = new ArrayList<>();

    /** When each mirror last won. An attempt that starts later and finds the mirror unreachable removes the entry. */
    final Map<String, Long> winMillisByUrl = new HashMap<>();

    final ExpiryTable connections;
    final ExpiryTable penalties;

    /** Oldest first. */
    final Map<Integer, Search> searchesById = new LinkedHashMap<>();

    // Thousands of refused lookups can be waiting for their timers, so a common event must not visit them all.
    final Set<Search> lookups = new LinkedHashSet<>();
    final Set<Search> timeSearches = new LinkedHashSet<>();

    /** Includes every lookup with a pending attempt. */
    private final Set<Search> activeLookups = new LinkedHashSet<>();

    /** Includes every lookup that awaits a mirror. Thousands of refused ones can await a silent origin alone. */
    private final Set<Search> mirrorLookups = new TreeSet<>(Comparator.comparingInt(search -> search.id));

    final List<PolicyAction> actions = new ArrayList<>();
    NodeDirectory directory;
    long nowMillis;

    PolicyContext(
            PolicyParameters parameters,
            NodeDirectory directory,
            @Nullable String configuredRegion,
            int seed,
            long nowMillis) {
        this.parameters = parameters;
        this.directory = directory;
        this.nowMillis = nowMillis;
        random = new SeededRandom(seed);
        latency = new LatencyEstimator(parameters, configuredRegion);
        budget = new RetryBudget(parameters, nowMillis);
        connections = new ExpiryTable(parameters.preferredCount());
        penalties = new ExpiryTable(parameters.penaltyCount());
    }

    boolean isConnected(NodeAddress node) {
        return connections.getRemainingMillis(node.url(), nowMillis) > 0;
    }

    boolean needsConnection(NodeAddress node) {
        return !isConnected(node) && !budget.isConnecting(node);
    }

    int computeCost(NodeAddress node) {
        return needsConnection(node) ? parameters.connectionTokens() : 1;
    }

    long getPenaltyMillis(NodeAddress node) {
        return penalties.getRemainingMillis(node.url(), nowMillis);
    }

    /** Records the end of a request that was not cancelled. */
    void recordResponse(NodeAddress node, boolean hasResponded) {
        budget.recordConnectionEnd(node, nowMillis);
        if (hasResponded) {
            connections.setExpiry(node.url(), nowMillis + parameters.keepAliveMillis());
        } else {
            connections.removeExpiry(node.url());
        }
    }

    void extendPenalty(NodeAddress node, long durationMillis) {
        penalties.setExpiry(node.url(), nowMillis + Math.max(durationMillis, getPenaltyMillis(node)));
    }

    /** A mirror that is busy, behind or unreachable stays preferred, since leaving each one adds handshakes to an overload. */
    void penalizeMirror(NodeAddress mirror, Failure failure) {
        switch (failure.kind()) {
            case BUSY, BEHIND ->
                extendPenalty(mirror, Math.min(failure.retryAfterMillis(), parameters.penaltyMillis()));
            case UNREACHABLE -> extendPenalty(mirror, parameters.penaltyMillis());
            case REJECTED -> {
                extendPenalty(mirror, parameters.penaltyMillis());
                preferredUrls.remove(mirror.url());
            }
            case FORGED -> {
                extendPenalty(mirror, parameters.demotionMillis());
                preferredUrls.remove(mirror.url());
            }
            case UNJUDGED -> {}
        }
    }

    boolean isDemoted(NodeAddress mirror) {
        return getPenaltyMillis(mirror) > parameters.penaltyMillis();
    }

    /** One valid answer ends a penalty, but not a demotion. */
    void preferMirror(NodeAddress mirror) {
        if (!isDemoted(mirror)) {
            penalties.removeExpiry(mirror.url());
        }
        preferredUrls.remove(mirror.url());
        preferredUrls.addFirst(mirror.url());
        winMillisByUrl.put(mirror.url(), nowMillis);
        if (preferredUrls.size() > parameters.preferredCount()) {
            preferredUrls.removeLast();
        }
    }

    /** Returns the preferred mirrors of the region in which a search looks first. */
    List<NodeAddress> listPreferred() {
        List<NodeAddress> mirrors = new ArrayList<>();
        for (String url : preferredUrls) {
            NodeAddress mirror = directory.findMirror(url);
            if (mirror != null && mirror.region().equals(latency.getSearchRegion())) {
                mirrors.add(mirror);
            }
        }
        return mirrors;
    }

    void addSearch(Search search) {
        searchesById.put(search.id, search);
        (search.isLookup ? lookups : timeSearches).add(search);
    }

    void removeSearch(Search search) {
        searchesById.remove(search.id);
        (search.isLookup ? lookups : timeSearches).remove(search);
        activeLookups.remove(search);
        mirrorLookups.remove(search);
    }

    /** Returns the lookups with a pending attempt, oldest first. */
    List<Search> listActiveLookups() {
        activeLookups.removeIf(search -> search.attemptsByUrl.isEmpty());
        return activeLookups.stream()
                .sorted(Comparator.comparingInt(search -> search.id))
                .toList();
    }

    /** Returns the mirrors that lookups are waiting for, oldest lookup first. */
    List<NodeAddress> listLookupMirrors() {
        mirrorLookups.removeIf(search ->
                search.attemptsByUrl.values().stream().map(Attempt::node).allMatch(directory::isOrigin));
        return mirrorLookups.stream()
                .flatMap(search -> search.attemptsByUrl.values().stream())
                .map(Attempt::node)
                .filter(node -> !directory.isOrigin(node))
                .toList();
    }

    /** Returns the nodes that lookups are waiting for. */
    List<NodeAddress> listLookupNodes() {
        return listActiveLookups().stream()
                .flatMap(search -> search.attemptsByUrl.values().stream())
                .map(Attempt::node)
                .distinct()
                .toList();
    }

    /** Starts an attempt without consulting the budget. */
    void startAttempt(Search search, NodeAddress node) {
        long timeoutMillis = search.isLookup && search.countFailures(node) == 0
                ? parameters.attemptTimeoutMillis()
                : parameters.repeatTimeoutMillis();
        if (needsConnection(node)) {
            budget.recordConnectionStart(node, nowMillis + timeoutMillis);
        } else if (!isConnected(node)) {
            search.joinedUrls.add(node.url());
        }
        boolean needsPreflight = search.isLookup
                && !isConnected(node)
                && parameters.preflightThreshold() > 0
                && search.attemptsByUrl.size() >= parameters.preflightThreshold();
        if (needsPreflight) {
            search.preflightUrls.add(node.url());
        } else {
            search.preflightUrls.remove(node.url());
        }
        search.attemptsByUrl.put(node.url(), new Attempt(node, nowMillis, isConnected(node), Search.NEVER));
        if (isConnected(node)) {
            search.connectedUrls.add(node.url());
        } else {
            search.connectedUrls.remove(node.url());
        }
        search.attemptCount++;
        if (search.isLookup) {
            activeLookups.add(search);
            if (!directory.isOrigin(node)) {
                mirrorLookups.add(search);
            }
        }
        actions.add(new StartAttempt(search.id, node, timeoutMillis, needsPreflight));
    }

    /** A cancelled node counts as untried. */
    void cancelAttempts(Search search, Predicate<Attempt> filter) {
        for (Attempt attempt : List.copyOf(search.attemptsByUrl.values())) {
            if (filter.test(attempt)) {
                search.attemptsByUrl.remove(attempt.node().url());
                actions.add(new CancelAttempt(search.id, attempt.node()));
            }
        }
    }
}
