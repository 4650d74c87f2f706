package com.finchpost.client;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.SearchTask;
import com.finchpost.client.state.AcceptanceLock;
import com.finchpost.client.time.TimeSynchronizer;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Duration;

/** The one path from a query to an answer that raises the floor. Each search needs its own instance. */
public final class QueryTask implements SearchTask<VerifiedAnswer> {
    /** A node that is overtaken this often is slower than the longest retention of the {@link AcceptanceLock}. */
    private static final int MAX_OVERTAKEN_COUNT = 4;

    private final NodeFetcher fetcher;
    private final TimeSynchronizer time;
    private final AcceptanceLock lock;
    private final TreeId tree;
    private final Query query;
    private final Multiset<NodeAddress> overtakenNodes = HashMultiset.create();

    public QueryTask(NodeFetcher fetcher, TimeSynchronizer time, AcceptanceLock lock, TreeId tree, Query query) {
        this.fetcher = fetcher;
        this.time = time;
        this.lock = lock;
        this.tree = tree;
        this.query = query;
    }

    @Override
    public VerifiedAnswer fetchResponse(NodeAddress node, Duration timeout)
            throws AttemptException, InterruptedException {
        time.shareConnection(node);
        return fetcher.fetchAnswer(node, tree, query, timeout);
    }

    @Override
    public boolean acceptResponse(NodeAddress node, VerifiedAnswer answer)
            throws AttemptException, IOException, InterruptedException {
        try {
            if (lock.tryAcceptAnswer(answer, time.awaitClock(node, answer.root()))) {
                return true;
            }
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
        overtakenNodes.add(node);
        if (overtakenNodes.count(node) % MAX_OVERTAKEN_COUNT == 0) {
            throw AttemptException.ofUnavailable(
                    "concurrent lookups overtook " + MAX_OVERTAKEN_COUNT + " answers", Duration.ZERO);
        }
        return false;
    }

    @Override
    public void releaseResources() {
        lock.releaseRetainedLock();
    }
}
