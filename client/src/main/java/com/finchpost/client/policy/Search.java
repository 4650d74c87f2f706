package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state of one lookup or one search for a time proof. */
final class Search {
    static final long NEVER = Long.MAX_VALUE;

    /** A request in flight. {@code verifiedMillis} is {@link #NEVER} until it has an authentic response. */
    record Attempt(NodeAddress node, long startMillis, boolean wasConnected, long verifiedMillis) {
        boolean isVerified() {
            return verifiedMillis != NEVER;
        }
    }

    /** A node's last failure in this search, the number of its failures, when it may be asked again, and when it last failed. */
    record FailedNode(NodeAddress node, Failure failure, int failureCount, long retryMillis, long failedMillis) {}

    final int id;
    final boolean isLookup;
    final Map<String, Attempt> attemptsByUrl = new LinkedHashMap<>();
    final Map<String, FailedNode> failuresByUrl = new LinkedHashMap<>();

    /** The nodes whose last attempt has, or had, an established connection. */
    final Set<String> connectedUrls = new HashSet<>();

    /** The nodes whose last attempt began with a preflight. Its response adds the node to {@link #connectedUrls}. */
    final Set<String> preflightUrls = new HashSet<>();

    /** The nodes whose connection another request was already opening when this search asked them. */
    final Set<String> joinedUrls = new HashSet<>();

    /** The mirrors that this search has taken from the scan's position. */
    final Set<String> scannedUrls = new HashSet<>();

    /** The nodes that have finally failed a concurrent lookup, for a reason that does not depend on its query. */
    final Set<String> sharedFailureUrls = new HashSet<>();

    /** Moves by the length of a pause. */
    long startMillis;

    /** When the first authentic answer arrived, while its acceptance lasts. More requests would not shorten that. */
    long pausedMillis = NEVER;

    long timerMillis = NEVER;
    long hedgeDueMillis = NEVER;
    long originDueMillis = NEVER;
    int roundCount;
    int attemptCount;
    int repeatCount;
    int scanWidth = 1;

    /** The client's {@code failedMillis} when this search started. */
    long earlierFailedMillis;

    boolean hasVerifiedAnswer;

    /** A node was busy or closed the connection, so more connections may be what the network lacks capacity for. */
    boolean suspectsOverload;

    boolean hasPostponedOrigin;
    boolean hasAskedOrigin;
    boolean hasLimitedDownloads;

    /** A timer was over {@code maxDelayMillis} late, as beside thousands of refused searches, so retries were skipped. */
    boolean hasDelayedTimer;

    boolean hasStartedFinalRound;
    boolean hasStartedRecoveryRound;

    /** The region of the first node that failed a lookup. Of a time search: that answered a lookup or refused a proof. */
    @Nullable
    String responderRegion;

    /** Of a time search: when an answer began to wait for it. */
    long awaitedMillis = NEVER;

    boolean hasReportedNoSigner;

    Search(int id, boolean isLookup, long startMillis) {
        this.id = id;
        this.isLookup = isLookup;
        this.startMillis = startMillis;
    }

    boolean isPaused() {
        return pausedMillis != NEVER;
    }

    boolean isAwaited() {
        return awaitedMillis != NEVER;
    }

    void resumeSearch(long nowMillis) {
        if (isPaused()) {
            startMillis += nowMillis - pausedMillis;
            originDueMillis += nowMillis - pausedMillis;
            pausedMillis = NEVER;
        }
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

    /** A node that is busy or behind is not a candidate, because its repeats have a limit of their own. */
    boolean isCandidate(NodeAddress node, long nowMillis) {
        FailedNode failed = failuresByUrl.get(node.url());
        return !isPending(node)
                && (failed == null || (!failed.failure().isTemporary() && failed.retryMillis() <= nowMillis));
    }
}
