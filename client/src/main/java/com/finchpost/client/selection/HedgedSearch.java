package com.finchpost.client.selection;

import com.finchpost.client.selection.AttemptListener.Purpose;
import com.finchpost.client.selection.PendingAttempts.Attempt;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Asks more and more nodes until one gives an acceptable response, on the schedule in docs/client.md.
 *
 * <p>Each attempt is a virtual thread that reports to {@link #events}. All other state is confined to the thread that
 * calls {@link #run}, which it may do once.
 */
public final class HedgedSearch<R> {
    /** How often a race between regions checks for its first completed handshake. */
    private static final long REGION_POLL_MILLIS = 20;

    private static final int HANDSHAKE_ROUND_TRIPS = 2;
    private static final int MAX_IN_FLIGHT = 128;

    private static final Duration FIRST_PASS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LATER_PASS_TIMEOUT = Duration.ofSeconds(20);

    /** A search fails after {@code passCount} passes over {@code mirrorCount} mirrors and every origin node. */
    private record Extent(int mirrorCount, int passCount, long minDurationMillis) {
        static Extent of(Purpose purpose) {
            return switch (purpose) {
                case LOOKUP -> new Extent(Integer.MAX_VALUE, 2, 5_000);
                case TIME -> new Extent(32, 1, 0);
            };
        }
    }

    /** The accepted response, and the node that sent it. */
    public record Winner<R>(NodeAddress node, R response) {}

    private sealed interface Event<R> {}

    private record Responded<R>(NodeAddress node, Thread thread, R response, Duration responseTime)
            implements Event<R> {}

    private record Failed<R>(NodeAddress node, Thread thread, AttemptException failure) implements Event<R> {}

    private record Suggested<R>(NodeAddress node, boolean hasResponded) implements Event<R> {}

    private final SearchContext context;
    private final NodeSelector selector;
    private final SearchRuntime runtime;
    private final Purpose purpose;
    private final SearchPlan plan;
    private final SearchTask<R> task;
    private final Extent extent;
    private final CandidateSequence candidates;
    private final HedgeSchedule hedges;
    private final OriginSchedule origins;
    private final BlockingQueue<Event<R>> events = new LinkedBlockingQueue<>();
    private final PendingAttempts pending;
    private FailureSummary failures = new FailureSummary();
    private final long startMillis;
    private final boolean skippedMirrorSearch;
    private boolean racingRegions;
    private int followCount;
    private long pausedMillis;

    private int completedPassCount;

    /** Updated only between events, so that the attempt which completes the last pass is still required. */
    private boolean exhausted;

    public HedgedSearch(SearchContext context, Purpose purpose, SearchPlan plan, SearchTask<R> task) {
        this.context = context;
        this.selector = context.selector;
        runtime = context.runtime;
        startMillis = runtime.readTimerMillis();
        skippedMirrorSearch = context.skipsMirrorSearch();
        this.purpose = purpose;
        this.plan = plan;
        this.task = task;
        extent = Extent.of(purpose);
        pending = new PendingAttempts(context);
        candidates = new CandidateSequence(selector, extent.mirrorCount());
        origins = new OriginSchedule(context, purpose, plan);
        racingRegions = selector.getRegion() == null;
        hedges = purpose == Purpose.LOOKUP ? new LookupSchedule(context, plan) : new TimeSchedule(plan);
    }

    /** Blocks until a response is accepted, or throws {@link SearchFailedException} when the nodes are exhausted. */
    public Winner<R> run() throws IOException, InterruptedException {
        try (hedges) {
            startFirstAttempts();
            while (true) {
                long waitMillis = Math.min(hedges.getDueMillis(), origins.getDueMillis()) - getElapsedMillis();
                switch (runtime.pollQueue(
                        events, racingRegions ? Math.min(waitMillis, REGION_POLL_MILLIS) : waitMillis)) {
                    case null -> startDueAttempts();
                    case Suggested<R> suggested -> handleSuggestion(suggested);
                    case Failed<R> failed -> {
                        if (pending.containsAttempt(failed.node(), failed.thread())) {
                            handleFailure(pending.removeAttempt(failed.node()).node(), failed.failure());
                        }
                    }
                    case Responded<R> responded -> {
                        if (pending.containsAttempt(responded.node(), responded.thread())
                                && handleResponse(responded)) {
                            return new Winner<>(responded.node(), responded.response());
                        }
                    }
                }
                if (pending.getCount() == 0 && hedges.isAbandoned(getElapsedMillis())) {
                    throw new IOException("the search was abandoned, because no lookup had an answer");
                }
                exhausted = isExhausted();
                if (exhausted && pending.stream().noneMatch(Attempt::required)) {
                    throw failures.toException();
                }
            }
        } finally {
            var _ = pending.cancelAttempts(_ -> true);
            task.releaseResources();
        }
    }

    /** Reports that another search has asked {@code node}, so this one can share the connection. Thread-safe. */
    public void suggestNode(NodeAddress node, boolean hasResponded) {
        events.add(new Suggested<>(node, hasResponded));
    }

    private void startFirstAttempts() {
        plan.firstNodes().forEach(candidates::markTaken);
        plan.firstNodes().forEach(this::startAttempt);
    }

    private void startDueAttempts() {
        long nowMillis = getElapsedMillis();
        if (racingRegions) {
            pending.findNewlyConnected()
                    .ifPresent(first ->
                            endRegionRace(first.node(), (nowMillis - first.startMillis()) / HANDSHAKE_ROUND_TRIPS));
        }
        if (nowMillis >= hedges.getDueMillis()) {
            startHedge(nowMillis);
        }
        if (nowMillis >= origins.getDueMillis()) {
            if (!hedges.allowsOrigin(pending.hasRecentOriginAttempt(nowMillis))) {
                origins.postponeRequest(nowMillis);
            } else {
                origins.takeOrigin(nowMillis, pending, failures).ifPresent(this::startAttempt);
            }
        }
    }

    private void startHedge(long nowMillis) {
        PendingAttempts.Unanswered unanswered = pending.countUnanswered(nowMillis);
        if (hedges.tryPostponeHedge(nowMillis, unanswered)) {
            return;
        }
        int size = hedges.takeHedge(nowMillis, unanswered);
        if (hedges.suspectsBlackout() || context.connectionBackoff.suspectsOverload()) {
            candidates.includeOtherRegions();
        }
        if (hedges.suspectsTotalBlackout() || context.hasOriginShortcut()) {
            origins.advanceFirstRequest(nowMillis);
        }
        // A concurrent lookup may have found a working mirror.
        if (size == 0
                && purpose == Purpose.LOOKUP
                && followCount < NodeSelector.PREFERRED_COUNT
                && candidates.hasRemainingPreferred()) {
            followCount++;
            size = 1;
        }
        if (candidates.isExhausted()) {
            completedPassCount++;
            if (purpose == Purpose.LOOKUP) {
                candidates.restartPass();
            }
        }
        Optional<NodeAddress> connected =
                context.findConnectedPreferred().filter(mirror -> !pending.containsNode(mirror));
        if (size > 0 && hedges.repeatsPreferred() && connected.isPresent()) {
            startAttempt(connected.get());
            return;
        }
        candidates
                .takeMirrors(Math.min(size, MAX_IN_FLIGHT - pending.getCount()))
                .forEach(this::startAttempt);
    }

    private void startAttempt(NodeAddress node) {
        if (pending.containsNode(node)) {
            return;
        }
        if (selector.getDirectory().isMirror(node)
                && !context.isConnected(node)
                && !hedges.tryStartConnection(getElapsedMillis())) {
            candidates.releaseMirror(node);
            return;
        }
        Duration timeout = completedPassCount == 0 || extent.passCount() == 1 ? FIRST_PASS_TIMEOUT : LATER_PASS_TIMEOUT;
        Thread thread = Thread.ofVirtual().unstarted(() -> runAttempt(node, timeout));
        pending.addAttempt(new Attempt(
                node, hedges.getHedgeCount(), getElapsedMillis(), !exhausted, context.isConnected(node), thread));
        context.listener.onAttemptStarted(purpose, node);
        thread.start();
    }

    private void runAttempt(NodeAddress node, Duration timeout) {
        Thread thread = Thread.currentThread();
        long sendMillis = runtime.readTimerMillis();
        try {
            R response = task.fetchResponse(node, timeout);
            events.add(
                    new Responded<>(node, thread, response, Duration.ofMillis(runtime.readTimerMillis() - sendMillis)));
        } catch (AttemptException e) {
            events.add(new Failed<>(node, thread, e));
        } catch (InterruptedException | RuntimeException e) {
            // A response that triggers a defect must not keep the search from the other nodes.
            events.add(new Failed<>(node, thread, AttemptException.ofUnavailable(e.toString(), Duration.ZERO)));
        }
    }

    /** Returns whether the response was accepted. */
    private boolean handleResponse(Responded<R> responded) throws IOException, InterruptedException {
        NodeAddress node = responded.node();
        Attempt attempt = pending.removeAttempt(node);
        endRegionRace(
                node, responded.responseTime().toMillis() / (attempt.wasConnected() ? 1 : HANDSHAKE_ROUND_TRIPS + 1));
        long pauseStartMillis = runtime.readTimerMillis();
        boolean accepted;
        try {
            accepted = task.acceptResponse(node, responded.response());
        } catch (AttemptException e) {
            pausedMillis += runtime.readTimerMillis() - pauseStartMillis;
            handleFailure(node, e);
            return false;
        }
        pausedMillis += runtime.readTimerMillis() - pauseStartMillis;
        if (accepted) {
            recordWinner(attempt, responded.responseTime());
        } else {
            startAttempt(node);
        }
        return accepted;
    }

    private void handleFailure(NodeAddress node, AttemptException failure) {
        failures.addFailure(node, failure);
        context.listener.onAttemptFailed(purpose, node, failure);
        boolean isMirror = selector.getDirectory().isMirror(node);
        // An honest mirror cannot prove the time while the origin is down.
        if (purpose == Purpose.LOOKUP || failure.provesMisbehavior() || !isMirror) {
            selector.recordFailure(node, failure);
        }
        if (isMirror && purpose == Purpose.LOOKUP && failure.isShedConnection()) {
            context.connectionBackoff.recordFailure();
            endRegionRace(node, getElapsedMillis() / HANDSHAKE_ROUND_TRIPS);
        }
        if (isMirror && completedPassCount == 0 && hedges.takeReplacement(failure)) {
            candidates.takeReplacement(node).forEach(this::startAttempt);
        }
        if (pending.getCount() == 0 && candidates.isExhausted()) {
            origins.advanceFirstRequest(getElapsedMillis());
        }
    }

    private void handleSuggestion(Suggested<R> suggested) {
        NodeAddress node = suggested.node();
        if (suggested.hasResponded() && hedges.recordFirstAnswer()) {
            // The device may have been offline until now, so earlier failures do not count towards the fallback.
            failures = new FailureSummary();
            completedPassCount = 0;
            hedges.restartDelay(getElapsedMillis());
            candidates.restartPass();
            endRegionRace(node, getElapsedMillis());
        }
        if (failures.countFailures(node) == 0) {
            candidates.markTaken(node);
            startAttempt(node);
        }
    }

    /** Cancels the attempts in regions farther than that of the first responder, before they cost a handshake. */
    private void endRegionRace(NodeAddress responder, long roundTripMillis) {
        if (!racingRegions || !selector.getDirectory().isMirror(responder)) {
            return;
        }
        racingRegions = false;
        if (purpose == Purpose.LOOKUP) {
            selector.learnRegion(responder.region(), roundTripMillis);
        }
        pending.cancelAttempts(node ->
                        selector.getDirectory().isMirror(node) && !node.region().equals(responder.region()))
                .forEach(candidates::releaseMirror);
    }

    private void recordWinner(Attempt winner, Duration responseTime) {
        context.listener.onAttemptAccepted(purpose, winner.node(), responseTime);
        if (purpose != Purpose.LOOKUP) {
            return;
        }
        context.recordWinner(winner.node(), winner.wasConnected());
        if (selector.getDirectory().isMirror(winner.node())) {
            long overdueMillis = pending.stream()
                    .filter(Attempt::wasConnected)
                    .mapToLong(loser -> getElapsedMillis() - loser.startMillis())
                    .max()
                    .orElse(0);
            selector.recordLatency(winner.node(), responseTime, winner.wasConnected(), overdueMillis);
        } else if (!skippedMirrorSearch) {
            context.startOriginShortcut();
        }
        pending.stream()
                .filter(loser -> loser.hedgeNumber() < winner.hedgeNumber()
                        || (loser.hedgeNumber() == winner.hedgeNumber()
                                && loser.wasConnected()
                                && !winner.wasConnected()
                                && winner.hedgeNumber() > 0))
                .forEach(loser -> selector.recordFailure(
                        loser.node(), AttemptException.ofUnavailable("slower than a hedge", Duration.ZERO)));
    }

    private boolean isExhausted() {
        return completedPassCount >= extent.passCount()
                && origins.hasCompletedPasses(extent.passCount(), pending, failures)
                && getElapsedMillis() >= extent.minDurationMillis();
    }

    /** Excludes the time spent in {@link SearchTask#acceptResponse}, which must not bring the origin's turn closer. */
    private long getElapsedMillis() {
        return runtime.readTimerMillis() - startMillis - pausedMillis;
    }
}
