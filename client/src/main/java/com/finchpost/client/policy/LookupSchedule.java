package com.finchpost.client.policy;

import com.finchpost.client.policy.Failure.Kind;
import com.finchpost.client.policy.Search.Attempt;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rounds in which a lookup asks nodes. A round starts when the last one is late, or when all its attempts have failed. */
final class LookupSchedule {
    static final int FIRST_ROUND = 0;
    static final int HEDGE_ROUND = 1;
    static final int FAILOVER_ROUND = 2;
    static final int SECOND_FAILOVER_ROUND = 3;

    private static final int MIN_SCAN_WIDTH = 2;
    private static final int SCAN_REPEAT_PERIOD = 8;

    /** Lengthens and spreads the rounds of thousands of pending lookups. */
    private static final long ROUND_MILLIS_PER_LOOKUP = 10;

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final LatencyEstimator latency;
    private final HealthTable table;
    private final NodeSelector selector;
    private final OriginSchedule origins;

    /** The scan's attempts since the last answer. */
    int scannedCount;

    LookupSchedule(PolicyContext context, OriginSchedule origins) {
        this.origins = origins;
        this.context = context;
        parameters = context.parameters;
        latency = context.latency;
        table = context.table;
        selector = context.selector;
    }

    void startRound(Search search) {
        int roundIndex = search.roundCount++;
        long coldMillis = latency.getColdDelayMillis();
        long delayMillis = Math.max(
                // One slow response must not stretch every round.
                Math.clamp(coldMillis, parameters.roundMillis(), 2L * parameters.roundMillis()),
                context.random.drawInteger(
                        Math.min(ROUND_MILLIS_PER_LOOKUP * context.lookupCount, 2L * parameters.maxDelayMillis())));
        if (roundIndex == FIRST_ROUND) {
            delayMillis = Math.max(
                    startFirstRound(search),
                    Math.min(context.retryTimeout.getMillis(), context.retryTimeout.computeMaxWaitMillis(search)));
        } else if (roundIndex == HEDGE_ROUND) {
            if (search.attemptsByUrl.isEmpty()) {
                startRetries(search, 1, 0);
            } else if (context.hasSpareCapacity() && !latency.isAway()) {
                tryRetry(search, selector.selectProven(search));
            }
            delayMillis = coldMillis - latency.getWarmDelayMillis();
        } else if (!awaitsDownloads(search)) {
            if (needsDistantRetry(search)) {
                tryRetry(search, selector.selectDistant(search));
            }
            if (roundIndex > FAILOVER_ROUND && isScanning(search)) {
                startScanRound(search);
            } else if (roundIndex <= SECOND_FAILOVER_ROUND
                    && search.refusedRound == 0
                    && !context.breaker.isOverloaded()) {
                startFailover(search, roundIndex == FAILOVER_ROUND);
                delayMillis = roundIndex == FAILOVER_ROUND
                        ? Math.min(coldMillis, delayMillis)
                        : Math.max(coldMillis, delayMillis - coldMillis);
            } else {
                // The region may be lost, unless one of its mirrors has responded.
                int nearbyCount = roundIndex % 2 == 1 || search.responderRegion != null ? 1 : 0;
                startRetries(search, nearbyCount, parameters.distantWidth() + 1 - nearbyCount);
            }
        }
        origins.askIfDue(search, awaitsDownloads(search));
        // An overloaded node's answer or refusal comes late, and another request would not speed it up.
        search.roundDueMillis = context.nowMillis
                + Math.max(delayMillis, context.breaker.isOverloaded() ? parameters.roundMillis() : 0);
    }

    /** A raised {@link RetryTimeout} allows few retries before a deadline, so one of them must leave a region that may be lost. */
    private boolean needsDistantRetry(Search search) {
        return context.retryTimeout.isRaised()
                && context.computeStallMillis(search) >= parameters.maxDelayMillis()
                && search.attemptsByUrl.values().stream()
                        .noneMatch(attempt -> context.directory.isMirror(attempt.node)
                                && !attempt.node.region().equals(latency.getSearchRegion()));
    }

    /** A failover attempt that has connected is about to answer, so the next round would only add handshakes. */
    void postponeRound(Search search, Attempt attempt) {
        long elapsedMillis = context.nowMillis - attempt.startMillis;
        // A preflight ends after 3 of 4 round trips, and a TCP handshake after 1 of 3. A forward may add another.
        long remainingMillis =
                attempt.hasPreflight ? elapsedMillis / 2 : 3 * elapsedMillis + parameters.hedgeMarginMillis();
        if (search.roundCount > FAILOVER_ROUND && !attempt.wasConnected && !isScanning(search)) {
            search.roundDueMillis = Math.max(
                    search.roundDueMillis, context.nowMillis + Math.min(remainingMillis, parameters.roundMillis()));
        }
    }

    /**
     * Returns whether enough downloads are pending to fill a slow link. Mirrors that stall look the same, so this holds for at
     * most a third of the time without an answer.
     */
    boolean isCongested(Search search) {
        long periodMillis = 2L * parameters.scanDelayMillis();
        long downloadCount = search.attemptsByUrl.values().stream()
                .filter(attempt -> attempt.isResponding && !attempt.isVerified())
                .count();
        return (downloadCount >= parameters.maxDownloadCount()
                        || downloadCount + countPresumedDownloads(search) >= 2L * parameters.maxDownloadCount()
                        || search.hasExclusiveAttempt())
                && context.computeStallMillis(search) % (3 * periodMillis) < periodMillis;
    }

    /** A preflight's response shows that its region is reachable, so the recent lookups that were sent there may be downloading. */
    private long countPresumedDownloads(Search search) {
        List<String> regions = search.attemptsByUrl.values().stream()
                .filter(attempt -> attempt.hasPreflight && attempt.isResponding)
                .map(attempt -> attempt.node.region())
                .toList();
        return search.attemptsByUrl.values().stream()
                .filter(attempt -> !attempt.hasPreflight
                        && !attempt.isResponding
                        && regions.contains(attempt.node.region())
                        && context.nowMillis - attempt.startMillis < 4L * parameters.roundMillis())
                .count();
    }

    /** A browser cannot stop a download, so it starts no more. Other clients wait only after they have stopped all but one. */
    private boolean awaitsDownloads(Search search) {
        return (parameters.preflightThreshold() > 0 || search.hasExclusiveAttempt()) && isCongested(search);
    }

    boolean isScanning(Search search) {
        return context.computeStallMillis(search) >= computeScanDelayMillis();
    }

    /**
     * Before an exhausted lookup fails, it asks its best mirror once more, whose backoff may have hidden a recovery. Returns
     * whether that attempt is still to come or pending.
     */
    boolean advanceFinalAttempt(Search search) {
        search.roundDueMillis = context.nowMillis + parameters.roundMillis();
        if (search.finalNode != null) {
            return search.isPending(search.finalNode);
        }
        NodeAddress node = context.listPreferred().stream()
                .filter(preferred -> !context.directory.isOrigin(preferred))
                .findFirst()
                .orElse(null);
        if (node != null && (search.isPending(node) || selector.hasFreeSlot(node))) {
            search.finalNode = node;
            startIfPresent(search, search.isPending(node) ? null : node);
        }
        return node != null;
    }

    /** Returns the delay before the next round. The first attempt needs no tokens. */
    private long startFirstRound(Search search) {
        List<NodeAddress> preferred = context.listPreferred().stream()
                .filter(node -> !context.directory.isOrigin(node) || table.isEligible(node))
                .toList();
        NodeAddress first =
                preferred.stream().filter(table::isHealthy).findFirst().orElse(null);
        if (first == null && context.breaker.isOverloaded()) {
            // A busy node can refuse a request more cheaply than a handshake.
            first = table.listConnected().stream()
                    .filter(node -> !context.directory.isOrigin(node) && !table.isDemoted(node))
                    .findFirst()
                    .orElse(null);
        }
        if (first == null) {
            first = preferred.isEmpty() ? selector.selectNearby(search) : preferred.getFirst();
        }
        if (first == null) {
            first = selector.selectMirror(latency.getSearchRegion(), _ -> true);
        }
        if (first != null) {
            context.startAttempt(search, first);
            if (table.isConnected(first)) {
                boolean skipsHedge = context.directory.isOrigin(first) || context.breaker.isOverloaded();
                search.roundCount = skipsHedge ? FAILOVER_ROUND : HEDGE_ROUND;
                return latency.getWarmDelayMillis();
            }
        }
        // A mirror may have gone offline since its connection closed, so the hedges do not wait.
        search.roundCount = FAILOVER_ROUND;
        if (latency.getSearchRegion() == null) {
            raceRegions(search);
        } else {
            for (int count = 1; count < parameters.coldWidth() && context.hasSpareCapacity(); count++) {
                tryRetry(search, selector.selectNearby(search));
            }
        }
        return latency.getColdDelayMillis();
    }

    /** The first connection of the race shows the nearest region. Concurrent lookups join these connections. */
    private void raceRegions(Search search) {
        for (int count = 1; count <= parameters.raceWidth(); count++) {
            for (String region : context.directory.getRegions()) {
                long pendingCount = search.attemptsByUrl.values().stream()
                        .filter(attempt -> attempt.node.region().equals(region))
                        .count();
                NodeAddress mirror = pendingCount < count ? selector.selectIn(search, region) : null;
                if (mirror == null || !mirror.region().equals(region) || !context.budget.allowsConnectionStart()) {
                    continue;
                }
                if (context.lookupCount == 1 && context.stallMillis == 0) {
                    context.startAttempt(search, mirror);
                } else {
                    tryRetry(search, mirror);
                }
            }
        }
    }

    /**
     * Connects to no distant shield, because the handshakes of a lost region's clients would saturate the shields, which new clients need
     * for their time proofs. Where answers are often late, the first part has a single attempt, which usually spares the others.
     */
    private void startFailover(Search search, boolean isFirstPart) {
        String region = latency.getSearchRegion();
        boolean isNarrow = isFirstPart && context.expectsLateAnswers();
        int earlierCount = search.attemptCount;
        if (!isNarrow) {
            tryRetry(search, selector.selectProven(search));
        }
        NodeAddress shield = selector.selectShield(search);
        boolean hasShield = shield != null
                && (shield.region().equals(region) || table.isConnected(shield))
                && tryRetry(search, shield);
        if (isNarrow && hasShield) {
            return;
        }
        // Following a concurrent lookup's handshake is free, so without this limit each pending lookup would do so
        // twice.
        if (isFirstPart || context.budget.hasTokens()) {
            tryRetry(search, selector.selectNearby(search));
        }
        long distantCount = search.attemptsByUrl.values().stream()
                .filter(attempt -> !attempt.node.region().equals(region))
                .count();
        // Without shields, later rounds succeed less often, so the second part adds one.
        int extraCount = isFirstPart || !context.directory.getShields().isEmpty() ? 0 : 1;
        int width = isNarrow ? 0 : parameters.failoverWidth() + extraCount;
        while (distantCount < width && tryRetry(search, selector.selectDistant(search))) {
            distantCount++;
        }
        if (search.attemptCount == earlierCount) {
            tryRetry(search, selector.selectAny(search));
        }
    }

    /** A wide round finds a working mirror behind silent ones sooner, but after a refusal it would add to an overload. */
    private void startRetries(Search search, int nearbyCount, int distantCount) {
        if (search.refusedRound > 0 || context.isRefused(search)) {
            startSingleRetry(search);
            return;
        }
        int earlierCount = search.attemptCount;
        tryRetry(search, selector.selectProven(search));
        // A distant shield replaces a distant mirror, because it needs neither a preflight nor a forward.
        boolean hasDistantShield = false;
        for (int count = 0; count < 2 && distantCount > 0 && !hasDistantShield; count++) {
            NodeAddress shield = selector.selectShield(search);
            hasDistantShield = shield != null
                    && tryRetry(search, shield)
                    && !shield.region().equals(latency.getSearchRegion());
        }
        for (int count = hasDistantShield ? 1 : 0; count < distantCount + nearbyCount; count++) {
            NodeAddress mirror = selector.selectRepeat(search, search.attemptCount);
            if (mirror == null) {
                mirror = count < distantCount ? selector.selectDistant(search) : selector.selectNearby(search);
            }
            if (!tryRetry(search, mirror)) {
                break;
            }
        }
        if (search.attemptCount == earlierCount) {
            tryRetry(search, selector.selectAny(search));
        }
    }

    private void startSingleRetry(Search search) {
        // After one standby, and while the breaker allows few retries, they go beyond the mirrors that are known to be
        // overloaded.
        NodeAddress known = selector.selectProven(search);
        boolean isKnownTurn = known != null
                && !context.breaker.isOpen()
                && (search.attemptCount < 2 || context.table.getHealth(known).answeredMillis > search.startMillis);
        NodeAddress node = isKnownTurn ? known : null;
        if (node == null && (search.roundCount <= FAILOVER_ROUND + 1 || search.roundCount % 2 == 1)) {
            node = selector.selectShield(search);
        }
        if (node == null && !context.breaker.awaitsFailover()) {
            node = selector.selectRepeat(search, search.attemptCount);
        }
        if (node == null) {
            // Other regions may be silent. One refusal does not show that the whole region is busy, but only a response
            // shows that it is not lost.
            boolean isNearbyTurn = search.roundCount % 2 == 0
                    || (search.responderRegion != null && context.countSilentAttempts(search) % 3 != 0);
            node = isNearbyTurn && !context.breaker.isOpen()
                    ? selector.selectNearby(search)
                    : selector.selectDistant(search);
        }
        tryRetry(search, node != null ? node : selector.selectAny(search));
    }

    /**
     * A scan needs no tokens, because one honest mirror must suffice. Its rate doubles until the connection limit applies, and
     * slowly if the network may be overloaded. A mirror whose answer was unacceptable, as all are in a long origin outage, is
     * asked again only at the minimum width, unless the caller has waited for {@code scanDelayMillis}.
     */
    private void startScanRound(Search search) {
        long doublingMillis =
                Math.max(parameters.roundMillis(), (computeScanDelayMillis() - parameters.scanDelayMillis()) / 4);
        long doublingCount = (context.computeStallMillis(search) - computeScanDelayMillis()) / doublingMillis;
        long allowedCount = ((long) parameters.distantWidth() << Math.min(doublingCount, 20)) - scannedCount;
        if (allowedCount <= 0) {
            return;
        }
        int earlierCount = search.attemptCount;
        startIfPresent(search, selector.selectProven(search));
        startIfPresent(search, selector.selectShield(search));
        startIfPresent(search, selector.selectRepeat(search, search.roundCount));
        int width = (int) Math.min(allowedCount, context.budget.countScanConnections());
        if (width > 0) {
            boolean isLongLookup = context.nowMillis - search.startMillis >= parameters.scanDelayMillis();
            Predicate<NodeAddress> isDue = node -> {
                NodeHealth health = table.getHealth(node);
                return context.nowMillis - health.attemptedMillis >= parameters.scanDelayMillis()
                        && (isLongLookup
                                || (health.failureKind != Kind.REJECTED && health.failureKind != Kind.UNJUDGED))
                        && selector.isCandidate(search, node);
            };
            int repeatCount = selector.hasAskedAll(search) ? 0 : startScanRepeats(search, width / SCAN_REPEAT_PERIOD);
            table.listLeastRecent(context.directory.getMirrors(), isDue, search, width - repeatCount)
                    .forEach(mirror -> context.startAttempt(search, mirror));
            table.advanceScanIndex();
        }
        for (int count = search.attemptCount - earlierCount;
                count < Math.min(width, Math.ceilDiv(MIN_SCAN_WIDTH - search.roundCount % 2, context.lookupCount));
                count++) {
            startIfPresent(search, selector.selectAny(search));
        }
        scannedCount += search.attemptCount - earlierCount;
    }

    /** An honest mirror that was busy need not wait for the end of a long pass. Returns the number of attempts. */
    private int startScanRepeats(Search search, int maxCount) {
        List<NodeAddress> nodes = selector.listRepeats(search, maxCount);
        nodes.forEach(node -> context.startAttempt(search, node));
        return nodes.size();
    }

    private long computeScanDelayMillis() {
        return Math.max(
                parameters.scanDelayMillis() + 2 * context.retryTimeout.getMillis(),
                context.breaker.wasRecentlyRefused() ? parameters.overloadMillis() : 0);
    }

    private void startIfPresent(Search search, @Nullable NodeAddress node) {
        if (node != null) {
            context.startAttempt(search, node);
        }
    }

    private boolean tryRetry(Search search, @Nullable NodeAddress node) {
        // A lookup that has asked every node can open no further connections, so the nodes' own backoffs pace it.
        if (node == null
                || !context.retryTimeout.allowsRetry(search)
                || !(context.breaker.allowsRetry(search) || selector.hasAskedAll(search))) {
            return false;
        }
        // Following a concurrent lookup costs no tokens, whether that still awaits the handshake or has had its answer.
        // Nor does an open connection to a shield outside an overload, because silent mirrors can take every token.
        boolean isOpenShield =
                context.directory.isShield(node) && table.isConnected(node) && !context.breaker.wasRecentlyRefused();
        boolean isFree = context.budget.isConnecting(node)
                || (search.isUntried(node)
                        && (isOpenShield || table.getHealth(node).answeredMillis > search.startMillis));
        if (!isFree && !context.budget.trySpendTokens(context.needsConnection(node))) {
            return false;
        }
        context.breaker.recordRetry();
        context.retryTimeout.recordRetry();
        context.startAttempt(search, node);
        return true;
    }
}
