package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** When a lookup asks the origin: late, one node at a time, and never before that node's backoff has ended. */
final class OriginSchedule {
    /** Per origin node. A refused lookup holds no permit while it awaits a silent node, so nothing else bounds these. */
    private static final int MAX_PENDING_LOOKUPS = 64;

    /** Reserved for repeated attempts, because only a second failure lets the other lookups give up on the node. */
    private static final int RESERVED_REPEAT_COUNT = 8;

    private final PolicyContext context;
    private final PolicyParameters parameters;

    /** Spreads the clients over the origin nodes. */
    private final long rotation;

    /** Includes every lookup with a pending attempt at the node. */
    private final Map<String, Set<Search>> lookupsByUrl = new HashMap<>();

    private long preferenceEndMillis;
    private long nextConnectionMillis;

    OriginSchedule(PolicyContext context) {
        this.context = context;
        parameters = context.parameters;
        rotation = context.random.drawInteger(Integer.MAX_VALUE);
    }

    /** Returns the delay before a new search asks the origin. */
    long computeDelayMillis() {
        if (isPreferred() || context.directory.getMirrors().isEmpty()) {
            return 0;
        }
        LatencyEstimator latency = context.latency;
        return Math.min(
                latency.getColdDelayMillis() + parameters.originHedgeCount() * latency.getLaterDelayMillis(),
                parameters.maxDelayMillis());
    }

    /**
     * A browser cannot tell a shed handshake from a blocked one. A client whose last answer came from the origin is exempt,
     * so a network that blocks every mirror causes this delay only once.
     */
    void postponeAfterRefusal(Search search) {
        if (!search.hasAskedOrigin && !context.latency.usesOrigin()) {
            search.originDueMillis = Math.max(
                    search.originDueMillis,
                    search.startMillis + parameters.overloadOriginMillis() - search.earlierFailedMillis);
        }
    }

    void askOrigin(Search search) {
        search.hasAskedOrigin = true;
        search.originDueMillis = context.nowMillis + parameters.originIntervalMillis();
        NodeAddress origin = listOrigins().stream()
                .filter(node -> !search.isPending(node)
                        && context.getPenaltyMillis(node) == 0
                        && getPendingLookups(node).size()
                                < MAX_PENDING_LOOKUPS - (search.countFailures(node) > 0 ? 0 : RESERVED_REPEAT_COUNT)
                        && (context.isConnected(node) || context.nowMillis >= nextConnectionMillis))
                .min(Comparator.comparingInt(search::countFailures))
                .orElse(null);
        if (origin != null) {
            context.startAttempt(search, origin);
            getPendingLookups(origin).add(search);
        }
    }

    /** Returns the node for a time search, which ignores the backoff: its failure makes the client trust its own clock. */
    @Nullable
    NodeAddress selectSigner() {
        return listOrigins().stream()
                .min(Comparator.comparing(node -> context.getPenaltyMillis(node) > 0))
                .orElse(null);
    }

    /** The preference does not extend itself, so a search of the mirrors follows each one. */
    void recordAnswer() {
        if (!isPreferred()) {
            preferenceEndMillis = context.nowMillis + parameters.originPreferenceMillis();
        }
    }

    void recordFailure(NodeAddress origin, Failure failure, long backoffMillis) {
        context.extendPenalty(origin, Math.max(backoffMillis, parameters.originIntervalMillis()));
        // The other nodes are probably as busy, and a handshake costs them more than a refusal.
        if (failure.kind() == Failure.Kind.BUSY && context.nowMillis >= nextConnectionMillis) {
            nextConnectionMillis = context.nowMillis + parameters.maxDelayMillis();
        }
    }

    private Set<Search> getPendingLookups(NodeAddress node) {
        Set<Search> lookups = lookupsByUrl.computeIfAbsent(node.url(), _ -> new HashSet<>());
        lookups.removeIf(search -> !search.isPending(node));
        return lookups;
    }

    private boolean isPreferred() {
        return context.latency.usesOrigin() && context.nowMillis < preferenceEndMillis;
    }

    /** Connected nodes come first. */
    private List<NodeAddress> listOrigins() {
        List<NodeAddress> origins = new ArrayList<>(context.directory.getOrigins());
        Collections.rotate(origins, (int) -rotation);
        origins.sort(Comparator.comparing(node -> !context.isConnected(node)));
        return origins;
    }
}
