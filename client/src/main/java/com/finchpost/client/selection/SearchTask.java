package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.ProgressListener;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** The request of a search, whose result has type {@code R}. */
public interface SearchTask<R> {
    /** One request to one node. */
    interface Attempt extends ProgressListener {
        NodeAddress getNode();

        /** Returns the transport's timeout. The policy cancels a lookup's attempt sooner if it makes no progress. */
        Duration getTimeout();

        /** Reports that the response is authentic, before any wait for a time proof or the disk. */
        void reportVerified(long queueMillis) throws InterruptedException;
    }

    /** An accepted response. {@code rootAgeMillis} is 0 for one without a root. */
    record Accepted<R>(R result, long rootAgeMillis) {}

    /**
     * Fetches, verifies and accepts one node's response. Calls run concurrently, and the losers are interrupted.
     *
     * @return empty to ask the same node again, without a penalty
     * @throws IOException to end the search
     */
    Optional<Accepted<R>> runAttempt(Attempt attempt) throws AttemptException, IOException, InterruptedException;

    /** Returns once {@code node} has responded to a small request, with any status. Only lookups get preflights. */
    default void sendPreflight(NodeAddress node, Duration timeout) throws AttemptException, InterruptedException {}
}
