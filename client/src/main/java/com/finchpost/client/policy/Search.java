package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of one lookup or one search for a time proof. Its times move forward when the client has been paused. */
final class Search {
    static final long NEVER = Long.MAX_VALUE;

    /** A request in flight. */
    static final class Attempt {
        final NodeAddress node;
        final boolean wasConnected;
        final boolean hasPreflight;
        final long timeoutMillis;
        final long startMillis;

        /** When it times out, unless it makes progress. */
        long deadlineMillis;

        /** Whether the node has completed a handshake or sent bytes for this attempt. */
        boolean isResponding;

        /** Whether it opens a connection without a preflight, so that it can measure the TCP handshake. */
        boolean opensConnection;

        long connectMillis = NEVER;

        /** When its authentic response arrived. */
        long verifiedMillis = NEVER;

        long queueMillis;

        Attempt(NodeAddress node, boolean wasConnected, boolean hasPreflight, long timeoutMillis, long startMillis) {
            this.node = node;
            this.wasConnected = wasConnected;
            this.hasPreflight = hasPreflight;
            this.timeoutMillis = timeoutMillis;
            this.startMillis = startMillis;
        }

        boolean isVerified() {
            return verifiedMillis != NEVER;
        }
    }

    /** A node's last failure in this search, the number of its failures, and when it last failed. */
    record FailedNode(NodeAddress node, Failure failure, int failureCount, long failedMillis) {}

    final int id;
    final boolean isLookup;
    final Map<String, Attempt> attemptsByUrl = new LinkedHashMap<>();

    /** A refusal may depend on the query, so each search also keeps its own failures. The oldest is first. */
    final LinkedHashMap<String, FailedNode> failuresByUrl = new LinkedHashMap<>();

    long startMillis;
    long timerMillis = NEVER;
    long roundDueMillis = NEVER;
    long originDueMillis;
    int roundCount;
    int attemptCount;

    /** When the first authentic answer arrived, while its acceptance lasts. More requests would not shorten that. */
    long acceptingMillis = NEVER;

    boolean hasVerifiedAnswer;

    /** Whether a concurrent lookup has overtaken an answer, which shows that the node or the link is slow. */
    boolean hasBeenOvertaken;

    /** The {@link #roundCount} at which a node was last busy or closed the connection, or 0. */
    int refusedRound;

    /** The only download that continues on a link that several have congested. */
    @Nullable
    Attempt exclusiveAttempt;

    boolean hasReportedStall;

    /** The node that an exhausted lookup has asked once more. */
    @Nullable
    NodeAddress finalNode;

    /** The attempts that the first authentic answer cancelled before they were late. */
    final List<Attempt> losers = new ArrayList<>();

    /** The region of the first node that responded in any way. It is near and reachable. */
    @Nullable
    String responderRegion;

    /** Of a time search: whether an answer waits for it. */
    boolean isAwaited;

    boolean hasReportedNoSigner;

    Search(int id, boolean isLookup, long startMillis) {
        this.id = id;
        this.isLookup = isLookup;
        this.startMillis = startMillis;
    }

    /** Excludes {@code durationMillis} from the search's age and from its attempts' timeouts. */
    void excludeTime(long durationMillis) {
        startMillis += durationMillis;
        attemptsByUrl.values().forEach(attempt -> attempt.deadlineMillis += durationMillis);
    }

    void endAcceptance(long nowMillis) {
        if (acceptingMillis != NEVER) {
            startMillis = Math.min(startMillis + nowMillis - acceptingMillis, nowMillis);
            acceptingMillis = NEVER;
        }
    }

    void recordResponder(NodeAddress node) {
        if (responderRegion == null) {
            responderRegion = node.region();
        }
    }

    boolean hasExclusiveAttempt() {
        return exclusiveAttempt != null && attemptsByUrl.containsValue(exclusiveAttempt);
    }

    boolean isPending(NodeAddress node) {
        return attemptsByUrl.containsKey(node.url());
    }

    boolean isUntried(NodeAddress node) {
        return !isPending(node) && !failuresByUrl.containsKey(node.url());
    }

    int countFailures(NodeAddress node) {
        FailedNode failed = failuresByUrl.get(node.url());
        return failed == null ? 0 : failed.failureCount();
    }
}
