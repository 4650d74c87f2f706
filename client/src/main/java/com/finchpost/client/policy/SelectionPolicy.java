package com.finchpost.client.policy;

import com.finchpost.client.policy.PolicyAction.FailSearch;
import com.finchpost.client.policy.PolicyAction.SetTimer;
import com.finchpost.client.policy.PolicyAction.StartAttempt;
import com.finchpost.client.policy.PolicyEvent.Accepted;
import com.finchpost.client.policy.PolicyEvent.Cancelled;
import com.finchpost.client.policy.PolicyEvent.Connected;
import com.finchpost.client.policy.PolicyEvent.Failed;
import com.finchpost.client.policy.PolicyEvent.LookupStarted;
import com.finchpost.client.policy.PolicyEvent.Overtaken;
import com.finchpost.client.policy.PolicyEvent.ProbeAnswered;
import com.finchpost.client.policy.PolicyEvent.ProbeFailed;
import com.finchpost.client.policy.PolicyEvent.ProofAwaited;
import com.finchpost.client.policy.PolicyEvent.ResponseStarted;
import com.finchpost.client.policy.PolicyEvent.SearchEvent;
import com.finchpost.client.policy.PolicyEvent.TimeSearchStarted;
import com.finchpost.client.policy.PolicyEvent.TimerFired;
import com.finchpost.client.policy.PolicyEvent.Verified;
import com.finchpost.client.policy.Search.Attempt;
import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's choice of nodes, as a function from its state and an event to actions. */
public final class SelectionPolicy {
    /** One failure may be a lost packet or a shed connection. */
    private static final int PASS_COUNT = 2;

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final LatencyEstimator latency;
    private final MirrorSelector selector;
    private final ScanSchedule scan;
    private final HedgeSchedule hedges;
    private final CongestionControl congestion;
    private final OriginSchedule origins;
    private final TimeSchedule time;
    private final ProbeSchedule probes;
    private long failedMillis;

    /** Creates a policy. All times are milliseconds on one clock that does not run backwards. */
    public SelectionPolicy(
            PolicyParameters parameters,
            NodeDirectory directory,
            @Nullable String configuredRegion,
            @Nullable PolicyState state,
            int seed,
            long nowMillis) {
        this.parameters = parameters;
        context = new PolicyContext(parameters, directory, configuredRegion, seed, nowMillis);
        latency = context.latency;
        selector = new MirrorSelector(context);
        scan = new ScanSchedule(context, selector);
        hedges = new HedgeSchedule(context, selector, scan);
        congestion = new CongestionControl(context, scan);
        origins = new OriginSchedule(context);
        time = new TimeSchedule(context, selector, origins);
        probes = new ProbeSchedule(context, selector);
        if (state != null) {
            importState(state);
        }
    }

    public List<PolicyAction> handleEvent(PolicyEvent event, long nowMillis) {
        context.nowMillis = Math.max(context.nowMillis, nowMillis);
        context.budget.advanceTime(context.nowMillis);
        switch (event) {
            case LookupStarted(int searchId) -> startLookup(searchId);
            case TimeSearchStarted(int searchId) -> startTimeSearch(searchId);
            case SearchEvent searchEvent -> {
                Search search = context.searchesById.get(searchEvent.searchId());
                if (search != null) {
                    handleSearchEvent(search, searchEvent);
                }
            }
            case ProbeAnswered(NodeAddress node, long roundTripMillis, long rootAgeMillis) -> {
                context.budget.recordConnectionEnd(node, context.nowMillis);
                probes.recordAnswer(node, roundTripMillis, rootAgeMillis);
            }
            case ProbeFailed(NodeAddress node, Failure failure) -> {
                context.budget.recordConnectionEnd(node, context.nowMillis);
                if (!context.directory.isOrigin(node)) {
                    probes.recordFailure(node, failure);
                }
            }
        }
        followLookups();
        if (!(event instanceof TimeSearchStarted)) {
            endUnneededTimeSearches();
        }
        List<PolicyAction> actions = List.copyOf(context.actions);
        context.actions.clear();
        return actions;
    }

    public void setDirectory(NodeDirectory directory) {
        context.directory = directory;
    }

    /** Returns the configured or nearest region, or null while none is known. */
    public @Nullable String getHomeRegion() {
        return latency.homeRegion;
    }

    public PolicyState exportState() {
        return new PolicyState(
                List.copyOf(context.preferredUrls),
                context.connections.exportExpiries(context.nowMillis),
                context.penalties.exportExpiries(context.nowMillis),
                latency.homeRegion,
                latency.homeRoundTripMillis,
                latency.currentRegion,
                List.copyOf(latency.samplesMillis),
                selector.scanIndex,
                failedMillis,
                List.copyOf(probes.probedRegions),
                probes.intervalMillis,
                probes.dueMillis);
    }

    /** The upper bounds apply if the clock has been set back since the export. */
    private void importState(PolicyState state) {
        long nowMillis = context.nowMillis;
        state.preferredUrls().stream().limit(parameters.preferredCount()).forEach(context.preferredUrls::add);
        context.connections.importExpiries(state.connections(), nowMillis + parameters.keepAliveMillis());
        context.penalties.importExpiries(state.penalties(), nowMillis + parameters.demotionMillis());
        for (NodeAddress origin : context.directory.getOrigins()) {
            // Unlike a mirror, an origin node is not asked at all during its penalty.
            if (context.getPenaltyMillis(origin) > parameters.maxDelayMillis()) {
                context.penalties.removeExpiry(origin.url());
            }
        }
        if (!latency.isHomeConfigured) {
            latency.homeRegion = state.homeRegion();
            latency.homeRoundTripMillis = state.homeRoundTripMillis();
        }
        latency.currentRegion = state.currentRegion();
        state.samplesMillis().stream()
                .limit(parameters.sampleCount())
                .forEach(sample ->
                        latency.samplesMillis.add(Math.clamp(sample, 0, (long) parameters.repeatTimeoutMillis())));
        selector.scanIndex = Math.max(0, state.scanIndex());
        failedMillis = Math.clamp(state.failedMillis(), 0, parameters.scanDelayMillis());
        probes.intervalMillis = Math.max(state.probeIntervalMillis(), parameters.probeIntervalMillis());
        probes.dueMillis = Math.min(state.probeDueMillis(), nowMillis + parameters.maxProbeIntervalMillis());
        probes.probedRegions.addAll(state.probedRegions());
    }

    private void startLookup(int searchId) {
        Search search = new Search(searchId, true, context.nowMillis);
        context.addSearch(search);
        search.earlierFailedMillis = failedMillis;
        search.hedgeDueMillis = context.nowMillis;
        search.originDueMillis = context.nowMillis + origins.computeDelayMillis();
        advanceSearch(search);
    }

    private void startTimeSearch(int searchId) {
        Search search = new Search(searchId, false, context.nowMillis);
        context.addSearch(search);
        context.listLookupNodes().forEach(node -> time.followLookup(search, node));
    }

    private void handleSearchEvent(Search search, SearchEvent event) {
        search.hasDelayedTimer |= context.nowMillis - parameters.maxDelayMillis() > search.timerMillis;
        switch (event) {
            case TimerFired _ -> search.timerMillis = Search.NEVER;
            case Connected(int _, NodeAddress node) -> {
                recordConnection(search, node);
                return;
            }
            case ResponseStarted(int _, NodeAddress node) -> {
                search.connectedUrls.add(node.url());
                congestion.recordResponseStart(search, node);
                return;
            }
            case Verified(int _, NodeAddress node) -> recordVerified(search, node);
            case Accepted(int _, NodeAddress node, long rootAgeMillis) -> {
                Attempt winner = search.attemptsByUrl.remove(node.url());
                endSearch(search);
                if (winner != null && search.isLookup) {
                    recordWinner(search, winner, rootAgeMillis);
                }
                return;
            }
            case Overtaken(int _, NodeAddress node) -> {
                if (removeAttempt(search, node)) {
                    context.startAttempt(search, node);
                    search.hedgeDueMillis = context.nowMillis + latency.getWarmDelayMillis();
                }
            }
            case Failed(int _, NodeAddress node, Failure failure) -> handleFailure(search, node, failure);
            case ProofAwaited(int _, NodeAddress node) -> time.recordWaitingAnswer(search, node);
            case Cancelled _ -> {
                abandonSearch(search);
                return;
            }
        }
        advanceSearch(search);
    }

    /** Starts what is due, and sets the timer. */
    private void advanceSearch(Search search) {
        long dueMillis = search.isLookup ? advanceLookup(search) : time.advanceSearch(search);
        if (search.hasReportedNoSigner && search.attemptsByUrl.isEmpty()) {
            failSearch(search);
        } else if (dueMillis != search.timerMillis && dueMillis != Search.NEVER) {
            search.timerMillis = dueMillis;
            context.actions.add(new SetTimer(search.id, dueMillis));
        }
    }

    /** Returns when the lookup must be advanced again. */
    private long advanceLookup(Search search) {
        long nowMillis = context.nowMillis;
        if (search.isPaused()) {
            // An answer that still waits after the time search needs a proof that its node may be withholding.
            long resumeMillis =
                    Math.max(search.pausedMillis + parameters.timeSearchMillis(), time.computeWaitEndMillis())
                            + parameters.minHedgeMillis();
            if (nowMillis < resumeMillis) {
                return resumeMillis;
            }
            search.resumeSearch(nowMillis);
        }
        congestion.expireExclusiveAttempt();
        if (congestion.hasExclusiveAttempt() && search.attemptCount > 0) {
            return nowMillis + parameters.laterHedgeMillis();
        }
        if (isExhausted(search)) {
            if (hedges.advanceRecoveryRound(search) || advanceFinalRound(search)) {
                return nowMillis + parameters.maxDelayMillis();
            }
            failSearch(search);
            return Search.NEVER;
        }
        if (nowMillis >= search.originDueMillis) {
            origins.askOrigin(search);
        }
        if (nowMillis >= search.hedgeDueMillis) {
            hedges.startRound(search);
        }
        return Math.min(search.hedgeDueMillis, search.originDueMillis);
    }

    /** Repeats a delayed lookup's refused attempts once, because the refusals may be outdated. Returns whether any is pending. */
    private boolean advanceFinalRound(Search search) {
        boolean wasRefused = search.failuresByUrl.values().stream()
                .anyMatch(failed -> failed.failure().isTemporary());
        if (search.hasDelayedTimer && wasRefused && !search.hasStartedFinalRound) {
            search.hasStartedFinalRound = true;
            hedges.startFinalRound(search);
            origins.askOrigin(search);
        }
        return search.hasStartedFinalRound && !search.attemptsByUrl.isEmpty();
    }

    private void recordConnection(Search search, NodeAddress node) {
        Attempt attempt = search.attemptsByUrl.get(node.url());
        if (attempt == null) {
            return;
        }
        // An attempt that has joined a handshake in progress would understate the round trip.
        if (!context.directory.isOrigin(node) && !search.joinedUrls.contains(node.url())) {
            hedges.recordConnection(search, node);
            latency.recordConnectTime(node.region(), context.nowMillis - attempt.startMillis());
        }
        search.connectedUrls.add(node.url());
        congestion.limitDownloads(search, node);
    }

    /**
     * Only the first authentic answer cancels the other attempts and pauses the search. If each did, mirrors that quickly return an expired root
     * would keep a slower honest one from ever finishing.
     */
    private void recordVerified(Search search, NodeAddress node) {
        Attempt attempt = search.attemptsByUrl.get(node.url());
        if (attempt == null) {
            return;
        }
        context.recordResponse(node, true);
        long nowMillis = context.nowMillis;
        // Winners alone would understate an overload, in which the client must hedge less.
        long startMillis = search.attemptsByUrl.values().stream()
                .filter(other -> other.wasConnected() && other.node().region().equals(node.region()))
                .mapToLong(Attempt::startMillis)
                .min()
                .orElse(Search.NEVER);
        search.attemptsByUrl.put(
                node.url(),
                startMillis < attempt.startMillis()
                        ? new Attempt(node, startMillis, true, nowMillis)
                        : new Attempt(node, attempt.startMillis(), attempt.wasConnected(), nowMillis));
        if (!search.hasVerifiedAnswer) {
            search.hasVerifiedAnswer = true;
            search.pausedMillis = nowMillis;
            if (context.directory.isOrigin(node)) {
                penalizePendingMirrors(search);
            }
            scan.requeueRecentAttempts(search);
            context.cancelAttempts(search, other -> !other.isVerified());
        }
    }

    /** Directs the first probes to other mirrors than those that were slower than the origin. */
    private void penalizePendingMirrors(Search search) {
        for (Attempt attempt : search.attemptsByUrl.values()) {
            if (!context.directory.isOrigin(attempt.node())
                    && !search.connectedUrls.contains(attempt.node().url())) {
                context.extendPenalty(attempt.node(), parameters.originPreferenceMillis());
            }
        }
    }

    private void recordWinner(Search search, Attempt winner, long rootAgeMillis) {
        NodeAddress node = winner.node();
        long responseMillis = Math.min(winner.verifiedMillis(), context.nowMillis) - winner.startMillis();
        int requestCount = search.preflightUrls.contains(node.url()) ? 2 : 1;
        long sampleMillis =
                responseMillis / (winner.wasConnected() ? 1 : LatencyEstimator.HANDSHAKE_ROUND_TRIPS + requestCount);
        String region = context.directory.isOrigin(node) ? LatencyEstimator.ORIGIN_REGION : node.region();
        boolean hasChangedRegion = !region.equals(latency.currentRegion);
        if (context.directory.isOrigin(node)) {
            origins.recordAnswer();
        } else {
            context.preferMirror(node);
        }
        latency.addSample(region, sampleMillis);
        context.budget.refillTokens(1);
        failedMillis = 0;
        scan.recordAnswer();
        congestion.recordAnswer(search);
        probes.startDueProbes(rootAgeMillis, hasChangedRegion, search.suspectsOverload);
    }

    private void handleFailure(Search search, NodeAddress node, Failure failure) {
        Attempt attempt = search.attemptsByUrl.get(node.url());
        if (attempt == null) {
            return;
        }
        boolean isUnreachable = failure.kind() == Failure.Kind.UNREACHABLE;
        // The margin allows for a timer that fires early.
        boolean hasTimedOut = isUnreachable
                && context.nowMillis - attempt.startMillis() + parameters.hedgeMarginMillis()
                        >= parameters.attemptTimeoutMillis();
        boolean suspectsCongestion = hasTimedOut && congestion.suspectsCongestion(search, node);
        removeAttempt(search, node);
        recordFailure(search, node, failure);
        if (isUnreachable && attempt.startMillis() >= context.winMillisByUrl.getOrDefault(node.url(), Search.NEVER)) {
            context.winMillisByUrl.remove(node.url());
        }
        // A node can refuse one query, such as for a shard without a holder, and answer another.
        boolean mayDependOnQuery =
                failure.isTemporary() || (isUnreachable && !hasTimedOut && search.connectedUrls.contains(node.url()));
        if (search.isLookup && !mayDependOnQuery && hasFinallyFailed(search, node)) {
            context.lookups.forEach(other -> other.sharedFailureUrls.add(node.url()));
        }
        if (suspectsCongestion) {
            congestion.startExclusiveAttempt(search, node);
        }
    }

    private void recordFailure(Search search, NodeAddress node, Failure failure) {
        long nowMillis = context.nowMillis;
        long backoffMillis = Math.max(
                Math.min(
                        latency.getWarmDelayMillis() + (nowMillis - search.startMillis) / parameters.backoffDivisor(),
                        parameters.maxDelayMillis()),
                Math.min(failure.retryAfterMillis(), parameters.penaltyMillis()));
        search.failuresByUrl.put(
                node.url(),
                new FailedNode(node, failure, search.countFailures(node) + 1, nowMillis + backoffMillis, nowMillis));
        boolean isUnreachable = failure.kind() == Failure.Kind.UNREACHABLE;
        context.recordResponse(node, !isUnreachable);
        if (context.directory.isOrigin(node)) {
            // An origin node that cannot sign the time still serves lookups.
            if (search.isLookup || isUnreachable) {
                origins.recordFailure(node, failure, backoffMillis);
            }
        } else if (search.isLookup || failure.kind() == Failure.Kind.FORGED) {
            context.penalizeMirror(node, failure);
        }
        if (!search.isLookup) {
            if (failure.kind() == Failure.Kind.BUSY) {
                time.recordResponder(search, node);
            }
            return;
        }
        if (search.responderRegion == null) {
            search.responderRegion = node.region();
        }
        boolean wasShed =
                isUnreachable ? search.connectedUrls.contains(node.url()) : failure.kind() == Failure.Kind.BUSY;
        if (wasShed && !search.hasPostponedOrigin && !context.directory.isOrigin(node)) {
            // Rounds are narrow from now on, so mirrors with spare capacity take longer to find.
            search.hasPostponedOrigin = true;
            search.originDueMillis += parameters.laterHedgeMillis();
        }
        if (isUnreachable || failure.kind() == Failure.Kind.BUSY) {
            search.suspectsOverload = true;
            origins.postponeAfterRefusal(search);
        }
        if (search.attemptsByUrl.isEmpty()) {
            search.hedgeDueMillis = nowMillis;
            if (context.directory.getMirrors().stream().noneMatch(search::isUntried)) {
                search.originDueMillis = nowMillis;
            }
        }
    }

    /** Returns whether the attempt was pending. */
    private boolean removeAttempt(Search search, NodeAddress node) {
        boolean wasPending = search.attemptsByUrl.remove(node.url()) != null;
        if (wasPending) {
            search.resumeSearch(context.nowMillis);
        }
        return wasPending;
    }

    /** Returns whether a lookup has lasted as long as its failures warrant, and no node remains to be asked. */
    private boolean isExhausted(Search search) {
        long elapsedMillis = context.nowMillis - search.startMillis;
        if (elapsedMillis < Math.min(parameters.attemptTimeoutMillis(), parameters.unreachableSearchMillis())
                || search.attemptsByUrl.values().stream()
                        .anyMatch(attempt -> attempt.isVerified() && !hasFinallyFailed(search, attempt.node()))) {
            return false;
        }
        for (FailedNode failed : search.failuresByUrl.values()) {
            if ((failed.failure().isTemporary()
                            && Math.max(elapsedMillis, failed.retryMillis() - search.startMillis)
                                    < parameters.busySearchMillis())
                    || (failed.failure().kind() == Failure.Kind.UNREACHABLE
                            && elapsedMillis < parameters.unreachableSearchMillis())) {
                return false;
            }
        }
        return Stream.concat(context.directory.getOrigins().stream(), context.directory.getMirrors().stream())
                .allMatch(node -> hasFinallyFailed(search, node) || search.sharedFailureUrls.contains(node.url()));
    }

    private static boolean hasFinallyFailed(Search search, NodeAddress node) {
        FailedNode failed = search.failuresByUrl.get(node.url());
        return failed != null
                && (failed.failureCount() >= PASS_COUNT || failed.failure().isTemporary());
    }

    private void failSearch(Search search) {
        abandonSearch(search);
        context.actions.add(new FailSearch(search.id));
    }

    private void abandonSearch(Search search) {
        scan.recordAbandonedSearch(search);
        endSearch(search);
        congestion.expireExclusiveAttempt();
        if (search.isLookup) {
            long totalMillis =
                    search.earlierFailedMillis + Math.min(context.nowMillis, search.pausedMillis) - search.startMillis;
            failedMillis = Math.min(Math.max(failedMillis, totalMillis), parameters.scanDelayMillis());
        }
    }

    private void endSearch(Search search) {
        context.cancelAttempts(search, _ -> true);
        context.removeSearch(search);
    }

    /** Lets each time search follow the lookup attempts of the present event. */
    private void followLookups() {
        for (PolicyAction action : List.copyOf(context.actions)) {
            if (action instanceof StartAttempt(int searchId, NodeAddress node, long _, boolean _)) {
                for (Search search : context.timeSearches) {
                    if (search.id != searchId) {
                        time.followLookup(search, node);
                    }
                }
            }
        }
    }

    /** No lookup has had an answer, which shows only that the device may be offline. */
    private void endUnneededTimeSearches() {
        if (context.lookups.isEmpty()) {
            for (Search search : List.copyOf(context.timeSearches)) {
                if (!search.isAwaited() && search.attemptsByUrl.isEmpty()) {
                    failSearch(search);
                }
            }
        }
    }
}
