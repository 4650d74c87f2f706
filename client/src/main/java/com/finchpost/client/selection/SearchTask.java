package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.time.Duration;

/** The request of a {@link HedgedSearch}, whose response has type {@code R}. */
public interface SearchTask<R> {
    /** Fetches and verifies one node's response. Calls run concurrently, and the losers are interrupted. */
    R fetchResponse(NodeAddress node, Duration timeout) throws AttemptException, InterruptedException;

    /**
     * Makes the final decision on a response. The search starts no attempt during this call.
     *
     * @return false to ask the same node again, without a penalty
     * @throws IOException to end the search
     */
    default boolean acceptResponse(NodeAddress node, R response)
            throws AttemptException, IOException, InterruptedException {
        return true;
    }

    /** Called when the search ends, whatever its outcome. */
    default void releaseResources() {}
}
