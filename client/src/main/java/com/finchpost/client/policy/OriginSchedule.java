package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.function.Predicate;

/** When a lookup asks the origin. It is the last resort, and refusals delay it, because it cannot absorb an overload. */
final class OriginSchedule {
    /** Leaves time for a distant origin node within a deadline of 10 s. */
    private static final long SHED_ORIGIN_MILLIS = 8_000;

    private final PolicyContext context;
    private final PolicyParameters parameters;

    /** A busy origin node's peers are probably as busy, and a handshake costs them more than a refusal. */
    private long originConnectionMillis;

    /** Paces the attempts at the origin of all lookups that mirrors have refused. */
    private long overloadedOriginMillis;

    OriginSchedule(PolicyContext context) {
        this.context = context;
        parameters = context.parameters;
    }

    /** Records that an origin node was busy or closed the connection. */
    void recordRefusal(boolean isBusy) {
        overloadedOriginMillis = context.nowMillis + parameters.overloadMillis() / 2;
        if (isBusy && context.nowMillis >= originConnectionMillis) {
            originConnectionMillis = context.nowMillis + parameters.attemptTimeoutMillis();
        }
    }

    private boolean isDue(Search search, boolean awaitsDownloads) {
        NodeDirectory directory = context.directory;
        if (context.nowMillis < search.originDueMillis
                || awaitsRetryTimeout(search)
                || (awaitsDownloads && (search.hasExclusiveAttempt() || awaitsOrigin(search)))) {
            return false;
        }
        Predicate<NodeAddress> hasFailed = node -> search.countFailures(node) > 0;
        if ((search.attemptCount == 0 || !search.failuresByUrl.isEmpty())
                && directory.getRegions().stream()
                        .allMatch(region ->
                                directory.getMirrorsIn(region).stream().allMatch(hasFailed))
                && directory.getShields().stream().allMatch(hasFailed)) {
            return true;
        }
        if (context.nowMillis - search.startMillis
                < (directory.getShields().isEmpty() && !awaitsDownloads ? 1L : 2L) * parameters.originDelayMillis()) {
            return false;
        }
        boolean hasAnsweredMeanwhile = directory.getOrigins().stream()
                .anyMatch(origin -> context.table.getHealth(origin).answeredMillis > search.startMillis);
        if ((hasAnsweredMeanwhile && directory.getShields().isEmpty())
                || context.prefersOrigin()
                || !context.isRefused(search)) {
            return true;
        }
        // A browser cannot tell a shed connection from a blocked one. While a shield answers, the client has no stall.
        long stallMillis = directory.getShields().isEmpty() ? context.computeStallMillis(search) : context.stallMillis;
        return (context.nowMillis >= overloadedOriginMillis
                        || (context.latency.usesOrigin() && !context.breaker.isOverloaded()))
                && stallMillis >= computeStallLimitMillis();
    }

    /** Near the capacity, a few clients find no mirror that admits their handshake, and the origin can absorb those. */
    private long computeStallLimitMillis() {
        if (!context.breaker.isOverloaded()) {
            return parameters.blockedOriginMillis();
        }
        boolean isShed = !context.breaker.isOverloadConfirmed() && context.stallMillis >= SHED_ORIGIN_MILLIS;
        return isShed ? 0 : parameters.overloadMillis();
    }

    /** Pending attempts may be in a queue on the client's link, which a connection to the origin would lengthen. */
    private boolean awaitsRetryTimeout(Search search) {
        long timeoutMillis = context.retryTimeout.getMillis();
        boolean isEarly = context.nowMillis - search.startMillis < 2 * timeoutMillis
                && context.retryTimeout.computeMaxWaitMillis(search) > 0;
        return search.attemptsByUrl.values().stream()
                .anyMatch(attempt -> isEarly
                        || (context.directory.isOrigin(attempt.node)
                                && context.nowMillis - attempt.startMillis < timeoutMillis));
    }

    private boolean awaitsOrigin(Search search) {
        return search.attemptsByUrl.values().stream().anyMatch(attempt -> context.directory.isOrigin(attempt.node));
    }

    void askIfDue(Search search, boolean awaitsDownloads) {
        if (!isDue(search, awaitsDownloads)) {
            return;
        }
        NodeAddress origin = context.selector.selectOperatorNode(
                context.directory.getOrigins(),
                null,
                node -> context.selector.isCandidate(search, node)
                        && context.table.isEligible(node)
                        && (context.table.isConnected(node) || context.nowMillis >= originConnectionMillis),
                search);
        if (origin != null) {
            context.startAttempt(search, origin);
            search.originDueMillis = context.nowMillis + 2L * parameters.roundMillis();
            overloadedOriginMillis = context.nowMillis + parameters.overloadMillis() / 4;
        }
    }
}
