package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;

/** An input of the {@link SelectionPolicy}. An event for a search or an attempt that has ended is ignored. */
public sealed interface PolicyEvent {
    /** An event of one search. */
    sealed interface SearchEvent extends PolicyEvent {
        int searchId();
    }

    record LookupStarted(int searchId) implements PolicyEvent {}

    record TimeSearchStarted(int searchId) implements PolicyEvent {}

    /** The time of the last {@link PolicyAction.SetTimer} has come. */
    record TimerFired(int searchId) implements SearchEvent {}

    /** The TCP connection of a lookup's attempt is established. A browser cannot report this. */
    record Connected(int searchId, NodeAddress node) implements SearchEvent {}

    /** The response headers of a lookup's attempt have arrived. */
    record ResponseStarted(int searchId, NodeAddress node) implements SearchEvent {}

    /** The response is authentic. Its acceptance, which may wait for a time proof or the disk, starts now. */
    record Verified(int searchId, NodeAddress node) implements SearchEvent {}

    /** Ends the search. */
    record Accepted(int searchId, NodeAddress node, long rootAgeMillis) implements SearchEvent {}

    /** A concurrent lookup has raised the version floor above a verified answer, so the request must be repeated. */
    record Overtaken(int searchId, NodeAddress node) implements SearchEvent {}

    record Failed(int searchId, NodeAddress node, Failure failure) implements SearchEvent {}

    /** A verified answer from {@code node} waits for this time search. */
    record ProofAwaited(int searchId, NodeAddress node) implements SearchEvent {}

    /** The caller no longer waits. */
    record Cancelled(int searchId) implements SearchEvent {}

    /** {@code roundTripMillis} is the response time of a small request on an open connection. */
    record ProbeAnswered(NodeAddress node, long roundTripMillis, long rootAgeMillis) implements PolicyEvent {}

    record ProbeFailed(NodeAddress node, Failure failure) implements PolicyEvent {}
}
