package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Selects the next mirror to ask. No mirror is ever dropped: a penalty only moves it back. */
final class MirrorSelector {
    private static final int HEALTHY = 0;
    private static final int PENALIZED = 1;
    private static final int DEMOTED = 2;
    private static final int FAILED = 3;
    private static final int EXCLUDED = 4;
    private static final int MAX_SAMPLE_COUNT = 32;

    /** The next mirror of a full scan. It outlives a search, so that short searches also reach every mirror in turn. */
    int scanIndex;

    private final PolicyContext context;

    MirrorSelector(PolicyContext context) {
        this.context = context;
        scanIndex = (int) context.random.drawInteger(Integer.MAX_VALUE);
    }

    /** Returns a mirror of {@code region}, or of any region if that one is null or has none left. */
    @Nullable
    NodeAddress selectInside(Search search, @Nullable String region, Predicate<NodeAddress> isEligible) {
        NodeAddress mirror = region == null
                ? null
                : selectUntried(
                        search,
                        context.directory.getMirrorsIn(region),
                        node -> node.region().equals(region) && isEligible.test(node));
        return mirror != null ? mirror : selectAny(search, isEligible);
    }

    /** Returns a mirror outside {@code region}, or of any region if there is none left. Regions without a pending attempt come first. */
    @Nullable
    NodeAddress selectOutside(Search search, @Nullable String region) {
        List<NodeAddress> mirrors = context.directory.getMirrors();
        List<String> pendingRegions = search.attemptsByUrl.values().stream()
                .map(attempt -> attempt.node().region())
                .toList();
        Predicate<NodeAddress> isOutside = node -> !node.region().equals(region);
        NodeAddress mirror =
                selectUntried(search, mirrors, isOutside.and(node -> !pendingRegions.contains(node.region())));
        if (mirror == null) {
            mirror = selectUntried(search, mirrors, isOutside);
        }
        return mirror != null ? mirror : selectAny(search, _ -> true);
    }

    @Nullable
    NodeAddress selectScanned(Search search) {
        List<NodeAddress> mirrors = context.directory.getMirrors();
        for (int count = 0; count < mirrors.size(); count++) {
            NodeAddress mirror = mirrors.get(scanIndex % mirrors.size());
            scanIndex = scanIndex % mirrors.size() + 1;
            if (search.isCandidate(mirror, context.nowMillis)) {
                return mirror;
            }
        }
        return null;
    }

    /** Returns one of {@code mirrors} that is neither demoted nor the first preferred one. */
    @Nullable
    NodeAddress selectProbed(List<NodeAddress> mirrors) {
        return drawMirror(mirrors, node -> {
            if (context.isDemoted(node)
                    || (!context.latency.usesOrigin() && context.preferredUrls.indexOf(node.url()) == 0)) {
                return EXCLUDED;
            }
            // The probe would wait for the same unanswered handshake.
            return context.budget.isConnecting(node) ? PENALIZED : rankMirror(node);
        });
    }

    /** Preferred mirrors come first, then those of concurrent lookups, because both save a handshake. */
    private @Nullable NodeAddress selectUntried(
            Search search, List<NodeAddress> mirrors, Predicate<NodeAddress> isEligible) {
        List<NodeAddress> known = context.listPreferred();
        known.addAll(context.listLookupMirrors());
        for (NodeAddress node : known) {
            if (search.isUntried(node) && isEligible.test(node) && context.getPenaltyMillis(node) == 0) {
                return node;
            }
        }
        return drawMirror(
                mirrors,
                node -> search.isUntried(node) && isEligible.test(node) && !context.isDemoted(node)
                        ? rankMirror(node)
                        : EXCLUDED);
    }

    private @Nullable NodeAddress selectAny(Search search, Predicate<NodeAddress> isEligible) {
        return drawMirror(context.directory.getMirrors(), node -> {
            if (!search.isCandidate(node, context.nowMillis) || !isEligible.test(node)) {
                return EXCLUDED;
            }
            return search.isUntried(node) ? rankMirror(node) : FAILED;
        });
    }

    private int rankMirror(NodeAddress mirror) {
        if (context.isDemoted(mirror)) {
            return DEMOTED;
        }
        return context.getPenaltyMillis(mirror) > 0 || context.directory.isInactive(mirror) || mirror.weight() == 0
                ? PENALIZED
                : HEALTHY;
    }

    /** Draws by weight among the mirrors of the lowest rank. */
    private @Nullable NodeAddress drawMirror(List<NodeAddress> mirrors, ToIntFunction<NodeAddress> ranking) {
        // Rejection sampling has the same distribution, and its time does not grow with the network.
        for (int count = 0; count < Math.min(mirrors.size(), MAX_SAMPLE_COUNT); count++) {
            NodeAddress mirror = mirrors.get((int) context.random.drawInteger(mirrors.size()));
            if (context.random.drawInteger(context.directory.getMaxWeight()) < mirror.weight()
                    && ranking.applyAsInt(mirror) == HEALTHY) {
                return mirror;
            }
        }
        List<NodeAddress> best = new ArrayList<>();
        int bestRank = FAILED;
        long totalWeight = 0;
        for (NodeAddress mirror : mirrors) {
            int rank = ranking.applyAsInt(mirror);
            if (rank < bestRank) {
                best.clear();
                bestRank = rank;
                totalWeight = 0;
            }
            if (rank == bestRank) {
                best.add(mirror);
                totalWeight += Math.max(1, mirror.weight());
            }
        }
        long remainingWeight = context.random.drawInteger(totalWeight);
        for (NodeAddress mirror : best) {
            remainingWeight -= Math.max(1, mirror.weight());
            if (remainingWeight < 0) {
                return mirror;
            }
        }
        return null;
    }
}
