package com.finchpost.client.policy;

import com.finchpost.client.policy.Failure.Kind;
import com.finchpost.client.policy.PolicyAction.FailSearch;
import com.finchpost.client.policy.PolicyAction.ReportStalled;
import com.finchpost.client.policy.PolicyAction.SetTimer;
import com.finchpost.client.policy.PolicyAction.StartAttempt;
import com.finchpost.client.policy.PolicyAction.TimeOutAttempt;
import com.finchpost.client.policy.PolicyEvent.Accepted;
import com.finchpost.client.policy.PolicyEvent.AttemptEvent;
import com.finchpost.client.policy.PolicyEvent.Cancelled;
import com.finchpost.client.policy.PolicyEvent.Connected;
import com.finchpost.client.policy.PolicyEvent.Failed;
import com.finchpost.client.policy.PolicyEvent.LookupStarted;
import com.finchpost.client.policy.PolicyEvent.Overtaken;
import com.finchpost.client.policy.PolicyEvent.ProbeAnswered;
import com.finchpost.client.policy.PolicyEvent.ProbeFailed;
import com.finchpost.client.policy.PolicyEvent.Progressed;
import com.finchpost.client.policy.PolicyEvent.ProofAwaited;
import com.finchpost.client.policy.PolicyEvent.SearchEvent;
import com.finchpost.client.policy.PolicyEvent.TimeSearchStarted;
import com.finchpost.client.policy.PolicyEvent.TimerFired;
import com.finchpost.client.policy.PolicyEvent.Verified;
import com.finchpost.client.policy.Search.Attempt;
import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's choice of nodes, as a function from its state and an event to actions. */
public final class SelectionPolicy {
    /** One failure may be a lost packet or a shed connection. */
    private static final int PASS_COUNT = 2;

    /** From this multiple of {@code loadedQueueMillis}, a node is about to refuse, so the next lookups go to another. */
    private static final int OVERFLOW_FACTOR = 8;

    private static final int OUTAGE_SILENT_COUNT = 3;
    private static final long MAX_STORED_STALL_MILLIS = 3_600_000;

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final LatencyEstimator latency;
    private final HealthTable table;
    private final OriginSchedule origins;
    private final LookupSchedule lookups;
    private final TimeSchedule time;
    private final ProbeSchedule probes;
    private final Map<Integer, Search> searchesById = new HashMap<>();
    private final List<Search> timeSearches = new ArrayList<>();

    /** When the client last moved to another region. */
    private long movedMillis;

    /**
     * Creates a policy. All times are milliseconds on one clock that does not run backwards.
     *
     * @param regionPrior a guess of the nearest region, which {@code state} and measurements override
     */
    public SelectionPolicy(
            PolicyParameters parameters,
            NodeDirectory directory,
            @Nullable String configuredRegion,
            @Nullable String regionPrior,
            @Nullable PolicyState state,
            int seed,
            long nowMillis) {
        this.parameters = parameters;
        latency = new LatencyEstimator(parameters, configuredRegion, regionPrior);
        context = new PolicyContext(parameters, directory, latency, seed, nowMillis);
        table = context.table;
        origins = new OriginSchedule(context);
        lookups = new LookupSchedule(context, origins);
        time = new TimeSchedule(context);
        probes = new ProbeSchedule(context);
        if (state != null) {
            importState(state);
        }
    }

    public List<PolicyAction> handleEvent(PolicyEvent event, long nowMillis) {
        long elapsedMillis = Math.max(0, nowMillis - context.nowMillis);
        context.nowMillis += elapsedMillis;
        // A longer gap between the events of pending lookups is a pause of the client.
        context.stallMillis += context.lookupCount > 0 ? Math.min(elapsedMillis, parameters.maxDelayMillis()) : 0;
        context.budget.advanceTime();
        switch (event) {
            case LookupStarted(int searchId) -> {
                Search search = addSearch(searchId, true);
                search.roundDueMillis = context.nowMillis;
                advanceSearch(search);
            }
            case TimeSearchStarted(int searchId) -> {
                Search search = addSearch(searchId, false);
                context.pendingCountsByNode.keySet().forEach(node -> time.followLookup(search, node));
            }
            case SearchEvent searchEvent -> {
                Search search = searchesById.get(searchEvent.searchId());
                if (search != null) {
                    handleSearchEvent(search, searchEvent);
                }
            }
            case ProbeAnswered(NodeAddress node, long roundTripMillis, long rootAgeMillis) -> {
                String region = latency.currentRegion;
                table.recordConnection(node, true);
                if (probes.recordAnswer(node, roundTripMillis, rootAgeMillis)
                        && !node.region().equals(region)) {
                    movedMillis = context.nowMillis;
                    probes.restartProbes();
                }
            }
            case ProbeFailed(NodeAddress node, Failure failure) -> {
                table.recordConnection(node, failure.kind() != Kind.UNREACHABLE);
                if (!context.directory.isOrigin(node)) {
                    table.recordFailure(node, failure, context.nowMillis);
                }
                if (failure.kind() == Kind.BUSY && latency.usesOrigin()) {
                    context.breaker.recordRefusal(true, false);
                }
            }
        }
        advanceTimeSearches(event);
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

    public List<String> getPreferredUrls() {
        return List.copyOf(table.preferredUrls);
    }

    /** Returns the first of {@code nodes} that is healthy, or else the one whose penalty ends first. */
    public NodeAddress selectHealthiest(List<NodeAddress> nodes) {
        return Collections.min(
                nodes,
                Comparator.comparingLong(node -> Math.max(table.getHealth(node).penaltyEndMillis, context.nowMillis)));
    }

    /** Records the failure of a node to which the client has no connection: the gateway of a private lookup. */
    public void recordIndirectFailure(NodeAddress node, Failure failure) {
        table.recordFailure(node, failure, context.nowMillis);
    }

    public PolicyState exportState() {
        return new PolicyState(
                getPreferredUrls(),
                table.exportConnections(),
                table.exportPenalties(),
                latency.homeRegion,
                latency.homeRoundTripMillis,
                latency.currentRegion,
                List.copyOf(latency.samplesMillis),
                table.scanIndex,
                context.stallMillis,
                List.copyOf(probes.probedRegions),
                probes.intervalMillis,
                probes.dueMillis);
    }

    private void importState(PolicyState state) {
        table.importState(state);
        if (!latency.isHomeConfigured && state.homeRegion() != null) {
            latency.homeRegion = state.homeRegion();
            latency.homeRoundTripMillis = state.homeRoundTripMillis();
        }
        latency.currentRegion = state.currentRegion();
        state.samplesMillis().stream()
                .limit(LatencyEstimator.SAMPLE_COUNT)
                .forEach(
                        sample -> latency.samplesMillis.add((long) Math.clamp(sample, 0, parameters.maxDelayMillis())));
        context.stallMillis = Math.clamp(state.failedMillis(), 0, MAX_STORED_STALL_MILLIS);
        probes.intervalMillis = Math.clamp(
                state.probeIntervalMillis(), ProbeSchedule.MIN_INTERVAL_MILLIS, ProbeSchedule.MAX_INTERVAL_MILLIS);
        probes.dueMillis = Math.min(state.probeDueMillis(), context.nowMillis + probes.intervalMillis);
        probes.probedRegions.addAll(state.probedRegions());
    }

    private Search addSearch(int searchId, boolean isLookup) {
        var search = new Search(searchId, isLookup, context.nowMillis);
        searchesById.put(searchId, search);
        if (isLookup) {
            context.lookupCount++;
        } else {
            timeSearches.add(search);
        }
        return search;
    }

    private void handleSearchEvent(Search search, SearchEvent event) {
        // The client did not run while its timer was overdue, so that time is no evidence against any node.
        if (context.nowMillis > search.timerMillis) {
            search.excludeTime(context.nowMillis - search.timerMillis);
            search.timerMillis = context.nowMillis;
        }
        switch (event) {
            case TimerFired _ -> search.timerMillis = Search.NEVER;
            case ProofAwaited(int _, NodeAddress node) -> time.recordWaitingAnswer(search, node);
            case Cancelled _ -> endSearch(search);
            case AttemptEvent attemptEvent -> {
                Attempt attempt = search.attemptsByUrl.get(attemptEvent.node().url());
                if (attempt != null) {
                    handleAttemptEvent(search, attempt, attemptEvent);
                }
                if (event instanceof Accepted) {
                    endSearch(search);
                }
            }
        }
        if (searchesById.containsKey(search.id)) {
            advanceSearch(search);
        }
    }

    private void handleAttemptEvent(Search search, Attempt attempt, AttemptEvent event) {
        switch (event) {
            case Connected _ -> recordConnection(search, attempt);
            case Progressed _ -> {
                recordProgress(attempt);
                if (context.nowMillis - attempt.startMillis >= 2L * parameters.roundMillis()) {
                    tryMakeExclusive(search, attempt);
                }
            }
            case Verified verified -> recordVerified(search, attempt, verified.queueMillis());
            case Accepted accepted -> {
                context.removeAttempt(search, attempt);
                if (search.isLookup) {
                    recordWinner(search, attempt, accepted.rootAgeMillis());
                }
            }
            case Overtaken _ -> {
                context.removeAttempt(search, attempt);
                search.endAcceptance(context.nowMillis);
                search.hasBeenOvertaken = true;
                context.startAttempt(search, attempt.node);
                search.roundDueMillis = context.nowMillis + latency.getWarmDelayMillis();
            }
            case Failed failed -> recordFailure(search, attempt, failed.failure(), false);
        }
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
        if (search.acceptingMillis != Search.NEVER) {
            // An answer that still waits after the time search needs a proof that its node may be withholding.
            long resumeMillis = search.acceptingMillis + 2L * parameters.roundMillis() + parameters.minHedgeMillis();
            if (nowMillis < resumeMillis) {
                return resumeMillis;
            }
            if (timeSearches.stream().anyMatch(other -> other.isAwaited && !other.hasReportedNoSigner)) {
                return nowMillis + parameters.roundMillis();
            }
            search.endAcceptance(nowMillis);
        }
        timeOutAttempts(search);
        if (nowMillis >= search.roundDueMillis) {
            if (!isExhausted(search)) {
                lookups.startRound(search);
            } else if (!lookups.advanceFinalAttempt(search)) {
                failSearch(search);
                return Search.NEVER;
            }
        }
        if (!search.hasReportedStall && isStalled(search)) {
            search.hasReportedStall = true;
            context.actions.add(new ReportStalled(search.id));
        }
        return search.attemptsByUrl.values().stream()
                .filter(attempt -> !attempt.isVerified())
                .mapToLong(attempt -> attempt.deadlineMillis)
                .reduce(search.roundDueMillis, Math::min);
    }

    /** Downloads that share a slow link can all be late although each would be quick alone, so one continues alone. */
    private boolean tryMakeExclusive(Search search, Attempt attempt) {
        if (parameters.preflightThreshold() > 0
                || search.exclusiveAttempt != null
                || !attempt.isResponding
                || !lookups.isCongested(search)) {
            return false;
        }
        search.exclusiveAttempt = attempt;
        recordProgress(attempt);
        context.cancelAttempts(search, other -> !other.equals(attempt) && !other.isVerified());
        return true;
    }

    private void timeOutAttempts(Search search) {
        for (Attempt attempt : List.copyOf(search.attemptsByUrl.values())) {
            if (attempt.isVerified() || context.nowMillis < attempt.deadlineMillis) {
                continue;
            }
            if (tryMakeExclusive(search, attempt)) {
                return;
            }
            context.actions.add(new TimeOutAttempt(search.id, attempt.node, attempt.timeoutMillis));
            recordFailure(search, attempt, Failure.of(Kind.UNREACHABLE), true);
        }
    }

    private boolean isStalled(Search search) {
        return search.attemptsByUrl.values().stream().noneMatch(attempt -> table.isConnected(attempt.node))
                && search.failuresByUrl.values().stream()
                        .anyMatch(failed -> failed.failure().isTemporary());
    }

    private void recordProgress(Attempt attempt) {
        attempt.isResponding = true;
        attempt.deadlineMillis = Math.max(attempt.deadlineMillis, context.nowMillis + attempt.timeoutMillis);
    }

    private void recordConnection(Search search, Attempt attempt) {
        boolean wasCongested = lookups.isCongested(search);
        recordProgress(attempt);
        if (attempt.opensConnection) {
            attempt.connectMillis = context.nowMillis - attempt.startMillis;
        }
        if (latency.getSearchRegion() == null && search.responderRegion == null) {
            // The first connection of a race shows the nearest region, so the others are spared their downloads.
            search.recordResponder(attempt.node);
            context.cancelAttempts(search, other -> !other.node.region().equals(attempt.node.region()));
        } else if (attempt.wasConnected && search.roundCount == LookupSchedule.HEDGE_ROUND) {
            // The connection had closed unnoticed, so the response is not late yet.
            search.roundDueMillis = attempt.startMillis + latency.getColdDelayMillis();
        } else if (!lookups.isCongested(search)) {
            lookups.postponeRound(search, attempt);
        } else if (!wasCongested) {
            // A browser cannot stop a download, but it can keep a preflight from starting one.
            context.cancelAttempts(search, other -> other.hasPreflight && !other.isResponding);
        }
    }

    /**
     * Only the first authentic answer cancels the other attempts. If each did, mirrors that quickly return an expired root would
     * keep a slower honest one from ever finishing.
     */
    private void recordVerified(Search search, Attempt attempt, long queueMillis) {
        table.recordConnection(attempt.node, true);
        attempt.verifiedMillis = context.nowMillis;
        attempt.queueMillis = queueMillis;
        if (search.isLookup) {
            context.verifiedResponseMillis = context.nowMillis - attempt.startMillis;
            context.retryTimeout.recordVerified(attempt.startMillis);
        }
        if (search.hasVerifiedAnswer) {
            return;
        }
        search.hasVerifiedAnswer = true;
        search.acceptingMillis = context.nowMillis;
        for (Attempt other : search.attemptsByUrl.values()) {
            if (attempt.startMillis - other.startMillis >= latency.getColdDelayMillis()) {
                table.recordLateAttempt(other.node);
            } else if (!other.equals(attempt)) {
                search.losers.add(other);
            }
        }
        context.cancelAttempts(search, other -> !other.isVerified());
    }

    private void recordWinner(Search search, Attempt winner, long rootAgeMillis) {
        NodeAddress node = winner.node;
        boolean isNearlyFull = winner.queueMillis >= (long) OVERFLOW_FACTOR * parameters.loadedQueueMillis();
        context.stallMillis = 0;
        lookups.scannedCount = 0;
        context.budget.refillTokens(1);
        // The queue time is unsigned, so it may delay a hedge only by two rounds.
        latency.queueMillis = Math.min(winner.queueMillis, parameters.roundMillis() / 2);
        if (!context.directory.isOrigin(node)) {
            context.breaker.recordAnswer(
                    isNearlyFull, search.refusedRound > 0 && winner.startMillis <= search.startMillis);
        }
        String region = context.directory.isOrigin(node) ? LatencyEstimator.ORIGIN_REGION : node.region();
        boolean hasMoved = !region.equals(latency.currentRegion);
        latency.recordLateness(!hasMoved && search.roundCount > LookupSchedule.FAILOVER_ROUND);
        if (!hasMoved && context.directory.isShield(node) && keepsMirror(search)) {
            table.recordAnswer(node, Integer.MAX_VALUE);
            return;
        }
        if (hasMoved
                && winner.startMillis < movedMillis
                && !region.equals(latency.homeRegion)
                && !latency.usesOrigin()) {
            // An answer that was requested before the client moved must not undo that.
            table.recordAnswer(node, Integer.MAX_VALUE);
            return;
        }
        if (hasMoved || (!context.directory.isMirror(node) && table.preferredUrls.indexOf(node.url()) != 0)) {
            movedMillis = context.nowMillis;
            probes.restartProbes();
        }
        if (hasMoved) {
            // Mirrors that close connections may be shedding them, so the client stays on the origin only if that
            // continues.
            context.originPreferenceMillis =
                    context.nowMillis + (search.refusedRound > 0 ? parameters.overloadMillis() : 0);
        }
        table.recordAnswer(node, 0);
        if (isNearlyFull) {
            table.extendPenalty(node, 2L * parameters.roundMillis());
            context.breaker.recordOverload();
        }
        long responseMillis = Math.min(winner.verifiedMillis, context.nowMillis) - winner.startMillis;
        int roundTripCount =
                winner.wasConnected ? 1 : LatencyEstimator.HANDSHAKE_ROUND_TRIPS + (winner.hasPreflight ? 2 : 1);
        // A queue must not look like distance. It delays no TCP handshake, and the reported time is at least half of
        // it.
        long sampleMillis = Math.min(responseMillis / roundTripCount, winner.connectMillis);
        sampleMillis =
                Math.max(sampleMillis - 2 * winner.queueMillis, Math.min(sampleMillis, latency.getRoundTripMillis()));
        latency.addSample(region, Math.min(sampleMillis, parameters.maxDelayMillis()));
        context.retryTimeout.recordResponse(responseMillis);
        List<Attempt> losers = search.losers.stream()
                .filter(loser -> loser.node.region().equals(region)
                        && context.directory.isMirror(loser.node)
                        && table.isHealthy(loser.node))
                .toList();
        losers.stream()
                .filter(loser -> loser.isResponding)
                .forEach(loser -> table.preferNode(loser.node, Integer.MAX_VALUE));
        probes.startDueProbes(
                node, rootAgeMillis, losers.stream().map(loser -> loser.node).toList());
    }

    /** A shield that has only been quicker does not replace a mirror that may still serve the client. */
    private boolean keepsMirror(Search search) {
        return search.refusedRound == 0
                && context.listPreferred().stream()
                        .filter(table::isHealthy)
                        .findFirst()
                        .filter(context.directory::isMirror)
                        .isPresent();
    }

    private void recordFailure(Search search, Attempt attempt, Failure failure, boolean hasTimedOut) {
        context.recordFailure(search, attempt, failure);
        boolean isBusy = failure.kind() == Kind.BUSY;
        boolean isRefusal = isBusy || (failure.kind() == Kind.UNREACHABLE && !hasTimedOut);
        if (!search.isLookup) {
            if (isBusy) {
                search.recordResponder(attempt.node);
            }
            return;
        }
        if (attempt.isVerified()) {
            search.endAcceptance(context.nowMillis);
        }
        if (context.directory.isOrigin(attempt.node)) {
            if (isRefusal) {
                origins.recordRefusal(isBusy);
            }
        } else if (!hasTimedOut && failure.kind() != Kind.DEFERRED) {
            search.recordResponder(attempt.node);
            if (latency.homeRegion == null) {
                // The first to respond serves as a prior, so that the race is not repeated.
                latency.homeRegion = search.responderRegion;
            }
            if (isRefusal) {
                recordRefusal(search, attempt, isBusy);
            }
        }
        // An attempt that was already late when this one started is not worth waiting for.
        if (search.attemptsByUrl.values().stream()
                        .allMatch(other -> other.startMillis + parameters.roundMillis() <= attempt.startMillis)
                && (search.roundCount <= LookupSchedule.FAILOVER_ROUND
                        || search.finalNode != null
                        || !lookups.isScanning(search))) {
            search.roundDueMillis = context.nowMillis;
        }
    }

    private void recordRefusal(Search search, Attempt attempt, boolean isBusy) {
        context.refusedMillis = context.nowMillis;
        // The attempts of one round meet the same overload, so they count once.
        if (search.refusedRound >= search.roundCount) {
            return;
        }
        search.refusedRound = search.roundCount;
        if (attempt.connectMillis != Search.NEVER) {
            // A node that accepts a connection and then closes it is shedding load.
            context.breaker.recordOverload();
        }
        boolean isRegional = isBusy
                && context.directory.isMirror(attempt.node)
                && context.directory.getRegions().size() > 1
                && attempt.node.region().equals(latency.getSearchRegion());
        // Overloaded nodes refuse, so a refusal among silent attempts shows an outage rather than an overload.
        long silentCount = search.attemptsByUrl.values().stream()
                .filter(other ->
                        !other.isResponding && other.startMillis + parameters.roundMillis() <= attempt.startMillis)
                .count();
        context.breaker.recordRefusal(
                isBusy, attempt.startMillis > search.startMillis && !isRegional && silentCount < OUTAGE_SILENT_COUNT);
    }

    /** Returns whether a lookup has lasted as long as its failures warrant, and no node remains to be asked. */
    private boolean isExhausted(Search search) {
        long ageMillis = context.nowMillis - search.startMillis;
        if (ageMillis < Math.min(parameters.attemptTimeoutMillis(), parameters.unreachableSearchMillis())) {
            return false;
        }
        for (FailedNode failed : search.failuresByUrl.values()) {
            long retryMillis = table.getHealth(failed.node()).eligibleMillis - search.startMillis;
            if (failed.failure().isTemporary()
                    ? Math.max(ageMillis, failed.failure().retryAfterMillis() > 0 ? retryMillis : 0)
                            < parameters.busySearchMillis()
                    : failed.failure().kind() == Kind.UNREACHABLE && ageMillis < parameters.unreachableSearchMillis()) {
                return false;
            }
        }
        NodeDirectory directory = context.directory;
        return Stream.of(directory.getOrigins(), directory.getShields(), directory.getMirrors())
                .allMatch(nodes -> nodes.stream().allMatch(node -> hasFinallyFailed(search, node)));
    }

    /** The failures of concurrent lookups count too, except refusals, which may depend on the query. */
    private boolean hasFinallyFailed(Search search, NodeAddress node) {
        FailedNode failed = search.failuresByUrl.get(node.url());
        NodeHealth health = table.getHealth(node);
        // A mirror that the scan reaches late could otherwise fail twice within one short interruption.
        if ((failed != null ? failed.failure().kind() : health.failureKind) == Kind.UNREACHABLE
                && !context.directory.isOrigin(node)
                && health.confirmedFailureMillis < search.startMillis) {
            return false;
        }
        if (failed != null
                && (failed.failureCount() >= PASS_COUNT || failed.failure().isTemporary())) {
            return true;
        }
        Attempt attempt = search.attemptsByUrl.get(node.url());
        return (attempt == null || !attempt.isResponding)
                && health.failureCount >= PASS_COUNT
                && health.failedMillis >= search.startMillis
                && health.failureKind != Kind.BUSY
                && health.failureKind != Kind.BEHIND;
    }

    private void failSearch(Search search) {
        endSearch(search);
        context.actions.add(new FailSearch(search.id));
    }

    private void endSearch(Search search) {
        context.cancelAttempts(search, _ -> true);
        searchesById.remove(search.id);
        if (search.isLookup) {
            context.lookupCount--;
        } else {
            timeSearches.remove(search);
        }
    }

    /** Lets each time search follow the lookup attempts of the present event, and ends those that have nothing to follow. */
    private void advanceTimeSearches(PolicyEvent event) {
        for (Search search : List.copyOf(timeSearches)) {
            for (PolicyAction action : List.copyOf(context.actions)) {
                if (action instanceof StartAttempt start && start.searchId() != search.id) {
                    time.followLookup(search, start.node());
                }
            }
            if (context.lookupCount == 0
                    && !(event instanceof TimeSearchStarted)
                    && !search.isAwaited
                    && search.attemptsByUrl.isEmpty()) {
                failSearch(search);
            }
        }
    }
}
