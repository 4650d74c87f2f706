package com.finchpost.client.policy;

import com.finchpost.client.policy.PolicyAction.ReportNoSigner;
import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that a time search asks. It first follows the lookups, on their connections. If an answer waits and those nodes
 * refuse or are late, it asks mirrors of other operators and one signer, and then every other signer. It cancels no attempt, and
 * asks at most {@code OPERATOR_COUNT + 1} mirrors, because a client cannot tell whether a cancelled request was sent.
 */
final class TimeSchedule {
    private static final int OPERATOR_COUNT = 4;

    /** How much later than an answer a relayed proof may be. */
    private static final long RELAY_MILLIS = 200;

    private final PolicyContext context;
    private final PolicyParameters parameters;

    TimeSchedule(PolicyContext context) {
        this.context = context;
        parameters = context.parameters;
    }

    /** Leaves one attempt for the node that answers. A race of several regions would spend them all on distant mirrors. */
    void followLookup(Search search, NodeAddress node) {
        boolean knowsRegion = context.latency.getSearchRegion() != null
                || context.directory.getRegions().size() == 1;
        if (knowsRegion && search.attemptCount == 0 && !context.table.isConnected(node)) {
            // The lookup needs a handshake anyway, and the shield's own proof saves the round trip of the relay.
            context.directory.getShields().stream()
                    .filter(shield -> shield.region().equals(node.region())
                            && context.table.isHealthy(shield)
                            && !context.directory.isInactive(shield))
                    .findFirst()
                    .ifPresent(shield -> context.startAttempt(search, shield));
        }
        if (knowsRegion
                && search.attemptCount < OPERATOR_COUNT - 1
                && listAsked(search).stream()
                                .filter(other -> other.region().equals(node.region()))
                                .count()
                        < parameters.raceWidth()
                && search.responderRegion == null
                && search.isUntried(node)) {
            context.startAttempt(search, node);
        }
    }

    /** An answer from {@code node} waits for the proof. */
    void recordWaitingAnswer(Search search, NodeAddress node) {
        if (search.isAwaited) {
            return;
        }
        search.isAwaited = true;
        search.recordResponder(node);
        // The device may have been offline until now.
        search.failuresByUrl.values().removeIf(failed -> failed.failure().kind() == Failure.Kind.UNREACHABLE);
        if (search.isUntried(node)) {
            context.startAttempt(search, node);
        }
        // The proof passes the same queues as the answer, so it may take as long.
        long delayMillis = Math.min(context.latency.getWarmDelayMillis() + RELAY_MILLIS, parameters.roundMillis());
        search.roundDueMillis = context.nowMillis
                + Math.max(delayMillis, Math.min(context.verifiedResponseMillis, parameters.maxDelayMillis()));
    }

    /** Returns when the search must be advanced again. */
    long advanceSearch(Search search) {
        if (!search.isAwaited || search.hasReportedNoSigner) {
            return Search.NEVER;
        }
        if (search.roundCount == 0) {
            boolean wasRefused = search.failuresByUrl.values().stream()
                    .anyMatch(failed -> failed.failure().kind() == Failure.Kind.BUSY);
            if (!wasRefused && !search.attemptsByUrl.isEmpty() && context.nowMillis < search.roundDueMillis) {
                return search.roundDueMillis;
            }
            widenSearch(search, !wasRefused);
        }
        // One signer suffices while the others are down, cut off or restarting. The shields come first, to spare the
        // origin.
        for (List<NodeAddress> signers : List.of(context.directory.getShields(), context.directory.getOrigins())) {
            List<NodeAddress> untried =
                    signers.stream().filter(search::isUntried).toList();
            if (untried.isEmpty()) {
                continue;
            }
            boolean isSignerPending = search.attemptsByUrl.values().stream()
                    .anyMatch(attempt -> !context.directory.isMirror(attempt.node));
            if (isSignerPending && context.nowMillis < search.roundDueMillis) {
                return search.roundDueMillis;
            }
            untried.forEach(signer -> context.startAttempt(search, signer));
            search.roundDueMillis = context.nowMillis + parameters.roundMillis();
        }
        // Mirrors can lie that they know no signer, so no refusal shortens the wait for another node.
        long dueMillis = search.attemptsByUrl.values().stream()
                .mapToLong(attempt -> attempt.deadlineMillis)
                .max()
                .orElse(context.nowMillis);
        if (context.nowMillis < dueMillis) {
            return dueMillis;
        }
        search.hasReportedNoSigner = true;
        context.actions.add(new ReportNoSigner(search.id));
        return Search.NEVER;
    }

    /** These attempts do not wait for tokens, because the lookup cannot succeed without them, or only by a weaker fallback. */
    private void widenSearch(Search search, boolean isLate) {
        NodeDirectory directory = context.directory;
        search.roundCount++;
        search.roundDueMillis = context.nowMillis + parameters.roundMillis();
        while (search.attemptCount <= OPERATOR_COUNT) {
            List<String> operators = listAsked(search).stream()
                    .filter(directory::isMirror)
                    .map(directory::getOperator)
                    .toList();
            NodeAddress mirror = operators.size() >= OPERATOR_COUNT
                    ? null
                    : context.selector.selectMirror(
                            search.responderRegion, node -> !operators.contains(directory.getOperator(node)));
            if (mirror == null) {
                break;
            }
            context.startAttempt(search, mirror);
        }
        List<NodeAddress> signers = directory.getShields().isEmpty() ? directory.getOrigins() : directory.getShields();
        NodeAddress signer =
                context.selector.selectOperatorNode(signers, search.responderRegion, search::isUntried, search);
        // The mirrors relay to the region's shield, so only another shield helps if that one is slow.
        if (signer != null
                && ((isLate && directory.isShield(signer))
                        || listAsked(search).stream().allMatch(directory::isMirror))) {
            context.startAttempt(search, signer);
        }
    }

    private static List<NodeAddress> listAsked(Search search) {
        return Stream.concat(
                        search.attemptsByUrl.values().stream().map(attempt -> attempt.node),
                        search.failuresByUrl.values().stream().map(FailedNode::node))
                .toList();
    }
}
