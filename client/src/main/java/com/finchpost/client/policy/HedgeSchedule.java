package com.finchpost.client.policy;

import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rounds in which a lookup asks mirrors. A round starts when the last one is late, or when all its attempts have failed. */
final class HedgeSchedule {
    private static final int FIRST_ROUND = 0;
    private static final int NEARBY_ROUND = 1;
    private static final int FAILOVER_ROUND = 2;

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final LatencyEstimator latency;
    private final MirrorSelector selector;
    private final ScanSchedule scan;
    private @Nullable Search racingSearch;

    HedgeSchedule(PolicyContext context, MirrorSelector selector, ScanSchedule scan) {
        this.context = context;
        this.selector = selector;
        this.scan = scan;
        parameters = context.parameters;
        latency = context.latency;
    }

    void startRound(Search search) {
        int roundIndex = search.roundCount++;
        int earlierAttemptCount = search.attemptCount;
        String region = latency.getSearchRegion();
        long delayMillis = latency.getLaterDelayMillis();
        if (roundIndex > FIRST_ROUND) {
            followWinner(search);
            retryRecoveredMirror(search);
        }
        if (region == null && roundIndex < FAILOVER_ROUND) {
            raceRegions(search);
            if (roundIndex == FIRST_ROUND) {
                // The many handshakes of a race delay each other.
                delayMillis = Math.max(
                        latency.getColdDelayMillis() + latency.getHandshakeMillis(), parameters.raceHedgeMillis());
            }
        } else if (roundIndex == FIRST_ROUND) {
            delayMillis = startFirstRound(search, region);
        } else if (roundIndex == NEARBY_ROUND) {
            // A response that is late for an open connection may be on time for one that has closed unnoticed.
            if (search.attemptsByUrl.isEmpty()) {
                tryStartAttempt(search, selector.selectInside(search, region, _ -> true));
            } else if (parameters.tailProbeCount() > 0) {
                sendTailProbe(search.attemptsByUrl.values().iterator().next());
            }
            delayMillis = latency.getColdDelayMillis() - latency.getNearbyDelayMillis();
        } else if (roundIndex > FAILOVER_ROUND && scan.tryAcquireScan(search)) {
            rescanRefusingMirrors(search, scan.startRound(search));
        } else {
            // The region of the first node that failed is reachable, which the usual region may not be.
            widenSearch(
                    search,
                    search.responderRegion == null ? region : search.responderRegion,
                    roundIndex == FAILOVER_ROUND);
        }
        repeatAttempts(search, search.attemptCount == earlierAttemptCount && context.budget.allowsConnectionStart());
        search.hedgeDueMillis = context.nowMillis + delayMillis;
    }

    /** The first connection of a race shows the nearest region, so the others are spared their TLS handshakes. */
    void recordConnection(Search search, NodeAddress node) {
        if (latency.getSearchRegion() == null && search.roundCount == NEARBY_ROUND && search.connectedUrls.isEmpty()) {
            search.responderRegion = node.region();
            context.cancelAttempts(search, attempt -> !attempt.node().region().equals(node.region()));
        }
    }

    /** Returns the delay before the next round. */
    private long startFirstRound(Search search, @Nullable String region) {
        if (search.attemptsByUrl.isEmpty()) {
            List<NodeAddress> preferred = context.listPreferred();
            NodeAddress first = preferred.isEmpty()
                    ? selector.selectInside(search, region, _ -> true)
                    : preferred.stream()
                            .filter(mirror -> context.getPenaltyMillis(mirror) == 0)
                            .findFirst()
                            .orElse(preferred.getFirst());
            tryStartAttempt(search, first);
        }
        if (search.attemptsByUrl.values().stream().anyMatch(Search.Attempt::wasConnected)) {
            return latency.getNearbyDelayMillis();
        }
        // The mirror may have gone offline since the connection closed, so the nearby hedge does not wait.
        for (int count = 1; count < parameters.coldWidth(); count++) {
            tryStartAttempt(search, selector.selectInside(search, region, _ -> true));
            search.roundCount = FAILOVER_ROUND;
        }
        return latency.getColdDelayMillis();
    }

    /** Only without recent hedges and queues is the delay probably a lost packet. Otherwise probes would add to an overload. */
    private void sendTailProbe(Search.Attempt attempt) {
        if (attempt.wasConnected()
                && !attempt.isVerified()
                && !latency.hasQueueingDelay()
                && context.budget.hasTokens(parameters.budgetTokens())) {
            context.actions.add(new PolicyAction.SendTailProbe(attempt.node()));
        }
    }

    /** Asks the mirror that has answered a concurrent lookup. That is free, like a first attempt. */
    private void followWinner(Search search) {
        context.listPreferred().stream()
                .findFirst()
                .filter(mirror -> search.isUntried(mirror)
                        && context.isConnected(mirror)
                        && context.getPenaltyMillis(mirror) == 0)
                .ifPresent(mirror -> context.startAttempt(search, mirror));
    }

    /** Repeats, without tokens, the attempt at one recovered mirror whose backoff and penalty have ended. */
    private void retryRecoveredMirror(Search search) {
        listRecoveredMirrors(search).stream()
                .filter(mirror ->
                        search.isCandidate(mirror, context.nowMillis) && context.getPenaltyMillis(mirror) == 0)
                .findFirst()
                .ifPresent(mirror -> context.startAttempt(search, mirror));
    }

    /**
     * Asks the recovered mirrors before an exhausted lookup fails, and returns whether one is pending. The round runs once, because
     * a mirror may drop the connection for one query and answer all others.
     */
    boolean advanceRecoveryRound(Search search) {
        List<NodeAddress> mirrors = listRecoveredMirrors(search);
        if (!search.hasStartedRecoveryRound && !mirrors.isEmpty()) {
            search.hasStartedRecoveryRound = true;
            mirrors.stream()
                    .filter(mirror -> !search.isPending(mirror))
                    .forEachOrdered(mirror -> context.startAttempt(search, mirror));
        }
        return mirrors.stream().anyMatch(search::isPending);
    }

    /** Returns the preferred mirrors that have won since they were unreachable for this lookup, or since they failed a concurrent one. */
    private List<NodeAddress> listRecoveredMirrors(Search search) {
        return context.listPreferred().stream()
                .filter(mirror -> {
                    Long winMillis = context.winMillisByUrl.get(mirror.url());
                    if (winMillis == null) {
                        return false;
                    }
                    FailedNode failed = search.failuresByUrl.get(mirror.url());
                    return failed == null
                            ? search.sharedFailureUrls.contains(mirror.url())
                            : failed.failure().kind() == Failure.Kind.UNREACHABLE && failed.failedMillis() < winMillis;
                })
                .toList();
    }

    /** A client's first race is free. If it is repeated after a failure, the node that failed first shows the nearest region. */
    private void raceRegions(Search search) {
        if (racingSearch == null) {
            racingSearch = search;
        }
        List<String> regions = search.responderRegion == null
                ? context.random.drawSample(context.directory.getRegions(), parameters.raceRegionCount())
                : List.of(search.responderRegion);
        for (int count = 0; count < parameters.raceWidth(); count++) {
            for (String region : regions) {
                tryStartAttempt(search, selector.selectInside(search, region, _ -> true), search.equals(racingSearch));
            }
        }
    }

    /** A wide round finds a working mirror behind silent ones sooner, but it would add to an overload. */
    private void widenSearch(Search search, @Nullable String region, boolean isFailoverRound) {
        // A mirror that has answered recently is probably only slow.
        boolean awaitsKnownMirror = search.attemptsByUrl.values().stream()
                .anyMatch(attempt -> attempt.wasConnected() && !context.directory.isOrigin(attempt.node()));
        int nearbyCount = isFailoverRound && !awaitsKnownMirror ? parameters.raceWidth() : 1;
        int distantCount = isFailoverRound ? parameters.failoverWidth() : parameters.laterWidth();
        if (search.suspectsOverload) {
            // With an odd overloadWidth, the remaining attempt alternates between nearby and distant mirrors.
            nearbyCount = (parameters.overloadWidth() + search.roundCount % 2) / 2;
            distantCount = parameters.overloadWidth() - nearbyCount;
        }
        for (int count = 0; count < nearbyCount + distantCount; count++) {
            NodeAddress mirror = count < nearbyCount
                    ? selector.selectInside(search, region, _ -> true)
                    : selector.selectOutside(search, region);
            if (!tryStartAttempt(search, mirror)) {
                return;
            }
        }
    }

    /** Asks up to {@code laterWidth} mirrors again that were busy or behind, beginning with those that have answered other lookups. */
    void startFinalRound(Search search) {
        listDueRepeats(search).stream()
                .map(FailedNode::node)
                .sorted(Comparator.comparing(node -> !context.preferredUrls.contains(node.url())))
                .limit(parameters.laterWidth())
                .forEachOrdered(node -> context.startAttempt(search, node));
    }

    private List<FailedNode> listDueRepeats(Search search) {
        return search.failuresByUrl.values().stream()
                .filter(failed -> failed.failure().isTemporary()
                        && failed.retryMillis() <= context.nowMillis
                        && !search.isPending(failed.node())
                        && !context.directory.isOrigin(failed.node()))
                .sorted(Comparator.comparingInt(FailedNode::failureCount))
                .toList();
    }

    /**
     * Spends the {@code unusedWidth} of a scan round on mirrors that were busy or behind, because one repeat per idle round would let
     * hundreds of liars hide an honest one. Each waits {@code scanDelayMillis}, which bounds the load on an overloaded fleet.
     */
    private void rescanRefusingMirrors(Search search, int unusedWidth) {
        List<FailedNode> due = listDueRepeats(search).stream()
                .filter(failed -> context.nowMillis - failed.failedMillis() >= parameters.scanDelayMillis())
                .limit(unusedWidth)
                .toList();
        for (FailedNode failed : due) {
            if (!context.budget.allowsScanConnection()) {
                return;
            }
            search.repeatCount++;
            context.startAttempt(search, failed.node());
        }
    }

    /** Asks mirrors again that were busy or behind. A liar can say either, so they get a share of the attempts or an idle round. */
    private void repeatAttempts(Search search, boolean isRoundIdle) {
        List<FailedNode> due = listDueRepeats(search);
        for (int index = 0; index < due.size(); index++) {
            if ((search.repeatCount + 1) * parameters.repeatDivisor() > search.attemptCount + 1
                    && !(isRoundIdle && index == 0)) {
                return;
            }
            search.repeatCount++;
            context.startAttempt(search, due.get(index).node());
        }
    }

    private boolean tryStartAttempt(Search search, @Nullable NodeAddress mirror) {
        return tryStartAttempt(search, mirror, false);
    }

    /** The first attempt of a search is exempt from the budget. */
    private boolean tryStartAttempt(Search search, @Nullable NodeAddress mirror, boolean isFree) {
        if (mirror == null) {
            return false;
        }
        if (search.attemptCount > 0) {
            int cost = isFree ? 0 : context.computeCost(mirror);
            if (!context.budget.hasTokens(cost)
                    || (context.needsConnection(mirror) && !context.budget.allowsConnectionStart())) {
                return false;
            }
            context.budget.spendTokens(cost);
        }
        context.startAttempt(search, mirror);
        return true;
    }
}
