package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;

/** An input of the {@link SelectionPolicy}. An event for a search or an attempt that has ended is ignored. */
public sealed interface PolicyEvent {
    /** An event of one search. */
    sealed interface SearchEvent extends PolicyEvent {
        int searchId();
    }

    /** An event of one attempt. */
    sealed interface AttemptEvent extends SearchEvent {
        NodeAddress node();
    }

    record LookupStarted(int searchId) implements PolicyEvent {}

    record TimeSearchStarted(int searchId) implements PolicyEvent {}

    /** The time of the last {@link PolicyAction.SetTimer} has come. */
    record TimerFired(int searchId) implements SearchEvent {}

    /** The TCP connection of a lookup's attempt is established, or its preflight has a response. */
    record Connected(int searchId, NodeAddress node) implements AttemptEvent {}

    /** A lookup's attempt has received its response headers, or {@link #MIN_BYTES} more of the body. */
    record Progressed(int searchId, NodeAddress node) implements AttemptEvent {
        /** With the size cap of an answer, this bounds how long a node can prolong an attempt. */
        public static final int MIN_BYTES = 4096;
    }

    /**
     * The response is authentic. Its acceptance, which may wait for a time proof or the disk, starts now.
     *
     * @param queueMillis the queue time that the node reports, or 0
     */
    record Verified(int searchId, NodeAddress node, long queueMillis) implements AttemptEvent {}

    /** Ends the search. */
    record Accepted(int searchId, NodeAddress node, long rootAgeMillis) implements AttemptEvent {}

    /** A concurrent lookup has raised the version floor above a verified answer, so the request must be repeated. */
    record Overtaken(int searchId, NodeAddress node) implements AttemptEvent {}

    record Failed(int searchId, NodeAddress node, Failure failure) implements AttemptEvent {}

    /** A verified answer from {@code node} waits for this time search. */
    record ProofAwaited(int searchId, NodeAddress node) implements SearchEvent {}

    /** The caller no longer waits. */
    record Cancelled(int searchId) implements SearchEvent {}

    /** {@code roundTripMillis} is the response time of a small request on an open connection. */
    record ProbeAnswered(NodeAddress node, long roundTripMillis, long rootAgeMillis) implements PolicyEvent {}

    record ProbeFailed(NodeAddress node, Failure failure) implements PolicyEvent {}
}
