package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;

/** An output of the {@link SelectionPolicy}. */
public sealed interface PolicyAction {
    /** An action of one search. */
    sealed interface SearchAction extends PolicyAction {
        int searchId();
    }

    /**
     * Starts a request.
     *
     * @param needsPreflight a browser first sends a small request, and reports its response as {@link PolicyEvent.Connected}
     */
    record StartAttempt(int searchId, NodeAddress node, boolean needsPreflight) implements SearchAction {}

    record CancelAttempt(int searchId, NodeAddress node) implements SearchAction {}

    /** Cancels an attempt that has made no progress for {@code timeoutMillis}. The policy has recorded the failure. */
    record TimeOutAttempt(int searchId, NodeAddress node, long timeoutMillis) implements SearchAction {}

    /** Nodes have refused the lookup and none is expected to answer, so it stops counting toward the concurrency limit. */
    record ReportStalled(int searchId) implements SearchAction {}

    /** Replaces the search's timer. */
    record SetTimer(int searchId, long dueMillis) implements SearchAction {}

    /** The nodes that a time search may ask gave no proof in time. Its pending attempts continue. */
    record ReportNoSigner(int searchId) implements SearchAction {}

    /** The search has ended without an accepted response. */
    record FailSearch(int searchId) implements SearchAction {}

    /** Sends a small verifiable query twice, because only the second response is free of a handshake. */
    record StartProbe(NodeAddress node) implements PolicyAction {}
}
