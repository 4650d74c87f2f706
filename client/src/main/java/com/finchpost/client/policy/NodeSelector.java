package com.finchpost.client.policy;

import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The groups of nodes from which a search selects. Within a group, the {@link HealthTable} decides. */
final class NodeSelector {
    /** Refused lookups do not count toward the client's concurrency limit, so this bounds the retries that await one node. */
    private static final int MAX_PENDING_COUNT = 32;

    /** A liar can say that it is busy or behind, so such mirrors get one in this many attempts while others are untried. */
    private static final int REPEAT_PERIOD = 4;

    private final PolicyContext context;
    private final HealthTable table;

    NodeSelector(PolicyContext context) {
        this.context = context;
        table = context.table;
    }

    /** Returns a preferred node, or a mirror that a concurrent lookup is asking, because both can save a handshake. */
    private @Nullable NodeAddress selectKnown(Search search, Predicate<NodeAddress> isAllowed) {
        List<NodeAddress> nodes = new ArrayList<>(context.listPreferred());
        context.pendingCountsByNode.keySet().stream()
                .filter(context.directory::isMirror)
                .forEach(nodes::add);
        return nodes.stream()
                .filter(node -> isAllowed.test(node) && table.isHealthy(node) && isCandidate(search, node))
                .filter(node -> {
                    FailedNode failed = search.failuresByUrl.get(node.url());
                    return failed == null || failed.failedMillis() < table.getHealth(node).answeredMillis;
                })
                .findFirst()
                .orElse(null);
    }

    /** Returns a node that has answered this client, or responded on a connection that is still open. */
    @Nullable
    NodeAddress selectProven(Search search) {
        return selectKnown(search, node -> table.isConnected(node) || table.preferredUrls.contains(node.url()));
    }

    /** A node's backoff does not apply to a lookup that has not asked it, because a refusal may depend on the query. */
    boolean isCandidate(Search search, NodeAddress node) {
        return !search.isPending(node) && (search.isUntried(node) || table.isEligible(node)) && hasFreeSlot(node);
    }

    /** Returns whether every mirror and shield has failed {@code search} or is pending in it. */
    boolean hasAskedAll(Search search) {
        NodeDirectory directory = context.directory;
        return directory.getShields().stream().noneMatch(search::isUntried)
                && directory.getMirrors().stream().noneMatch(search::isUntried);
    }

    boolean hasFreeSlot(NodeAddress node) {
        return context.pendingCountsByNode.getOrDefault(node, 0) < MAX_PENDING_COUNT;
    }

    @Nullable
    NodeAddress selectNearby(Search search) {
        String region = context.latency.getSearchRegion();
        return selectIn(search, search.responderRegion != null ? search.responderRegion : region);
    }

    @Nullable
    NodeAddress selectIn(Search search, @Nullable String region) {
        NodeAddress known = selectKnown(search, node -> node.region().equals(region));
        return known != null
                ? known
                : selectMirror(region, node -> search.isUntried(node) && isCandidate(search, node));
    }

    /** Prefers a region in which the lookup has no pending attempt. */
    @Nullable
    NodeAddress selectDistant(Search search) {
        List<String> regions = new ArrayList<>();
        regions.add(context.latency.getSearchRegion());
        search.attemptsByUrl.values().forEach(attempt -> regions.add(attempt.node.region()));
        Predicate<NodeAddress> isUntried = node -> search.isUntried(node) && isCandidate(search, node);
        NodeAddress mirror = selectKnown(search, node -> !regions.contains(node.region()));
        if (mirror == null) {
            mirror = selectMirror(null, isUntried.and(node -> !regions.contains(node.region())));
        }
        if (mirror == null) {
            mirror = selectMirror(null, isUntried.and(node -> !node.region().equals(regions.getFirst())));
        }
        return mirror != null ? mirror : selectMirror(null, isUntried);
    }

    @Nullable
    NodeAddress selectShield(Search search) {
        return selectOperatorNode(
                context.directory.getShields(),
                context.latency.getSearchRegion(),
                node -> isCandidate(search, node),
                search);
    }

    /** At every {@link #REPEAT_PERIOD}th {@code index}, returns the mirror or shield that refused the lookup longest ago. */
    @Nullable
    NodeAddress selectRepeat(Search search, int index) {
        return index % REPEAT_PERIOD == REPEAT_PERIOD - 1
                ? listRepeats(search, 1).stream().findFirst().orElse(null)
                : null;
    }

    /** Returns up to {@code maxCount} of the mirrors and shields that have refused the lookup, the earliest first. */
    List<NodeAddress> listRepeats(Search search, int maxCount) {
        return search.failuresByUrl.values().stream()
                .filter(failed -> failed.failure().isTemporary())
                .map(FailedNode::node)
                .filter(node -> !context.directory.isOrigin(node) && isCandidate(search, node))
                .limit(maxCount)
                .toList();
    }

    @Nullable
    NodeAddress selectAny(Search search) {
        List<NodeAddress> mirrors =
                table.listLeastRecent(context.directory.getMirrors(), node -> isCandidate(search, node), search, 1);
        return mirrors.isEmpty() ? selectShield(search) : mirrors.getFirst();
    }

    /** Returns a mirror of {@code region}, or of any region if that is null or has none. Forgers are not selected. */
    @Nullable
    NodeAddress selectMirror(@Nullable String region, Predicate<NodeAddress> isAllowed) {
        Predicate<NodeAddress> isCandidate = node -> isAllowed.test(node) && !table.isDemoted(node);
        NodeAddress mirror =
                region == null ? null : table.selectNode(context.directory.getMirrorsIn(region), isCandidate);
        return mirror != null ? mirror : table.selectNode(context.directory.getMirrors(), isCandidate);
    }

    /** Of shields or origin nodes, returns a healthy one that is connected or in {@code region}, or else the least recently tried. */
    @Nullable
    NodeAddress selectOperatorNode(
            List<NodeAddress> nodes, @Nullable String region, Predicate<NodeAddress> isAllowed, Search search) {
        Predicate<NodeAddress> isGood = isAllowed.and(
                node -> search.isUntried(node) && table.isHealthy(node) && !context.directory.isInactive(node));
        for (Predicate<NodeAddress> filter : List.of(
                isGood.and(table::isConnected), isGood.and(node -> node.region().equals(region)), isGood, isAllowed)) {
            List<NodeAddress> selected = table.listLeastRecent(nodes, filter, search, 1);
            if (!selected.isEmpty()) {
                return selected.getFirst();
            }
        }
        return null;
    }
}
