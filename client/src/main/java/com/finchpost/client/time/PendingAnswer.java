package com.finchpost.client.time;

import com.finchpost.client.fetch.NodeFetcher.FetchedAnswer;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.VerifiedAnswer;
import org.jspecify.annotations.Nullable;

/** An authentic answer whose freshness is still to be judged. */
public final class PendingAnswer {
    private final NodeAddress node;
    private final FetchedAnswer fetched;
    private final ClockReading sent;
    private final ClockReading received;

    PendingAnswer(NodeAddress node, FetchedAnswer fetched, ClockReading sent, ClockReading received) {
        this.node = node;
        this.fetched = fetched;
        this.sent = sent;
        this.received = received;
    }

    /** Returns the queue time that the node reported, or 0. */
    public long getQueueMillis() {
        return fetched.queueMillis();
    }

    public VerifiedAnswer getAnswer() {
        return fetched.answer();
    }

    /** Returns the trust roots that lead to the answer's key epoch, and are not adopted yet. */
    public TrustChain getChain() {
        return fetched.chain();
    }

    public NodeAddress getNode() {
        return node;
    }

    @Nullable
    ServerDate parseDate() {
        return ServerDate.parseHeader(fetched.dateHeader(), sent, received);
    }
}
