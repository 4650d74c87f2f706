package com.finchpost.client.policy;

import com.finchpost.client.policy.PolicyAction.ReportNoSigner;
import com.finchpost.client.policy.Search.Attempt;
import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that a time search asks. It first follows the lookups, on their connections. If those nodes refuse or are
 * late, it widens once, to mirrors of other operators and an origin node, and then to every other origin node. It never
 * cancels an attempt to start another, and asks at most {@code timeMirrorCount + 1} mirrors, because a client cannot tell
 * whether a failed or cancelled request was sent.
 */
final class TimeSchedule {
    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final MirrorSelector selector;
    private final OriginSchedule origins;

    TimeSchedule(PolicyContext context, MirrorSelector selector, OriginSchedule origins) {
        this.context = context;
        this.selector = selector;
        this.origins = origins;
        parameters = context.parameters;
    }

    /** Leaves one attempt for the node that answers. A race of several regions would spend them all on distant mirrors. */
    void followLookup(Search search, NodeAddress node) {
        long regionCount = listAsked(search).stream()
                .filter(other -> other.region().equals(node.region()))
                .count();
        boolean knowsRegion = context.latency.getSearchRegion() != null
                || context.directory.getRegions().size() == 1;
        boolean isAllowed = knowsRegion
                && regionCount < parameters.raceWidth()
                && search.attemptCount < parameters.timeMirrorCount() - 1;
        if (isAllowed && search.responderRegion == null && search.isUntried(node)) {
            context.startAttempt(search, node);
        }
    }

    /** An answer from {@code node} waits for the proof. */
    void recordWaitingAnswer(Search search, NodeAddress node) {
        recordResponder(search, node);
        if (search.isAwaited()) {
            return;
        }
        search.awaitedMillis = context.nowMillis;
        if (search.roundCount == 0) {
            // The device may have been offline until now.
            search.failuresByUrl.values().removeIf(failed -> failed.failure().kind() == Failure.Kind.UNREACHABLE);
        }
        if (search.isUntried(node)) {
            context.startAttempt(search, node);
        }
        search.hedgeDueMillis = context.nowMillis
                + Math.min(
                        context.latency.getWarmDelayMillis() + parameters.timeRelayMillis(),
                        parameters.timeSearchMillis() / 2);
    }

    void recordResponder(Search search, NodeAddress node) {
        if (search.responderRegion == null) {
            search.responderRegion = node.region();
        }
    }

    /** Returns when the search must be advanced again. */
    long advanceSearch(Search search) {
        boolean wasRefused = search.failuresByUrl.values().stream()
                .anyMatch(failed -> failed.failure().kind() == Failure.Kind.BUSY);
        if (search.roundCount == 0
                && (wasRefused
                        || context.nowMillis >= search.hedgeDueMillis
                        || (search.isAwaited() && search.attemptsByUrl.isEmpty()))) {
            widenSearch(search);
        }
        if (search.roundCount == 0) {
            return search.hedgeDueMillis;
        }
        if (!search.isAwaited() || search.hasReportedNoSigner) {
            return Search.NEVER;
        }
        List<NodeAddress> untriedOrigins = context.directory.getOrigins().stream()
                .filter(search::isUntried)
                .toList();
        if (!untriedOrigins.isEmpty()) {
            // One origin node can sign while the others are down, cut off or restarting.
            boolean isOriginPending =
                    search.attemptsByUrl.values().stream().map(Attempt::node).anyMatch(context.directory::isOrigin);
            if (isOriginPending && context.nowMillis < search.originDueMillis) {
                return search.originDueMillis;
            }
            untriedOrigins.forEach(origin -> startChargedAttempt(search, origin));
        }
        long dueMillis = computeTimeoutMillis(search);
        if (context.nowMillis < dueMillis) {
            return dueMillis;
        }
        search.hasReportedNoSigner = true;
        context.actions.add(new ReportNoSigner(search.id));
        return Search.NEVER;
    }

    /** Returns until when a time search that an answer awaits may still wait, or 0 if there is none. */
    long computeWaitEndMillis() {
        return context.timeSearches.stream()
                .filter(search -> search.isAwaited() && !search.hasReportedNoSigner)
                .mapToLong(this::computeTimeoutMillis)
                .max()
                .orElse(0);
    }

    /** Mirrors can lie that they know no signer, so no refusal shortens the wait for another node. */
    private long computeTimeoutMillis(Search search) {
        return search.attemptsByUrl.values().stream()
                .mapToLong(attempt -> attempt.startMillis() + parameters.attemptTimeoutMillis())
                .max()
                .orElse(context.nowMillis);
    }

    /** These attempts use tokens, but do not wait for them, because the fallback is weaker than a proof. */
    private void widenSearch(Search search) {
        search.roundCount++;
        search.originDueMillis = context.nowMillis + parameters.laterHedgeMillis();
        while (search.attemptCount <= parameters.timeMirrorCount()) {
            List<String> operators = listAsked(search).stream()
                    .filter(node -> !context.directory.isOrigin(node))
                    .map(context.directory::getOperator)
                    .toList();
            NodeAddress mirror = operators.size() >= parameters.timeMirrorCount()
                    ? null
                    : selector.selectInside(
                            search,
                            search.responderRegion,
                            node -> !operators.contains(context.directory.getOperator(node)));
            if (mirror == null) {
                break;
            }
            startChargedAttempt(search, mirror);
        }
        NodeAddress origin = origins.selectSigner();
        if (origin != null && listAsked(search).stream().noneMatch(context.directory::isOrigin)) {
            startChargedAttempt(search, origin);
        }
    }

    private void startChargedAttempt(Search search, NodeAddress node) {
        context.budget.spendTokens(context.computeCost(node));
        context.startAttempt(search, node);
    }

    private static List<NodeAddress> listAsked(Search search) {
        return Stream.concat(
                        search.attemptsByUrl.values().stream().map(Attempt::node),
                        search.failuresByUrl.values().stream().map(FailedNode::node))
                .toList();
    }
}
