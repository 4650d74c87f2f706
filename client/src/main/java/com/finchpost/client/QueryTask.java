package com.finchpost.client;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.oblivious.PrivateFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.SearchTask;
import com.finchpost.client.state.AcceptanceLock;
import com.finchpost.client.time.AnswerClock;
import com.finchpost.client.time.PendingAnswer;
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
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The one path from a query to an answer that raises the floor. Each search needs its own instance. */
final class QueryTask implements SearchTask<QueryResult>, AutoCloseable {
    /** A node that is overtaken this often is slower than the longest retention of the {@link AcceptanceLock}. */
    private static final int MAX_OVERTAKEN_COUNT = 4;

    private final NodeFetcher fetcher;
    private final TimeSynchronizer time;
    private final @Nullable PrivateFetcher privateFetcher;
    private final TreeId tree;
    private final Query query;
    private final ReentrantLock commitLock = new ReentrantLock();

    // Guarded by commitLock.
    private final AcceptanceLock floorLock;
    private final Multiset<NodeAddress> overtakenNodes = HashMultiset.create();
    private Optional<Accepted<QueryResult>> accepted = Optional.empty();

    private volatile boolean closed;

    QueryTask(
            NodeFetcher fetcher,
            @Nullable PrivateFetcher privateFetcher,
            TimeSynchronizer time,
            AcceptanceLock floorLock,
            TreeId tree,
            Query query) {
        this.fetcher = fetcher;
        this.privateFetcher = privateFetcher;
        this.time = time;
        this.floorLock = floorLock;
        this.tree = tree;
        this.query = query;
    }

    @Override
    public Optional<Accepted<QueryResult>> runAttempt(Attempt attempt)
            throws AttemptException, IOException, InterruptedException {
        return privateFetcher != null && tree == TreeId.DATA
                ? privateFetcher.runAttempt(attempt, query, pending -> acceptAnswer(attempt, pending))
                : acceptAnswer(
                        attempt, time.fetchAnswer(attempt.getNode(), tree, query, attempt.getTimeout(), attempt));
    }

    private Optional<Accepted<QueryResult>> acceptAnswer(Attempt attempt, PendingAnswer pending)
            throws AttemptException, IOException, InterruptedException {
        attempt.reportVerified(pending.getQueueMillis());
        AnswerClock clock = time.awaitClock(pending);
        commitLock.lockInterruptibly();
        try {
            // A second answer must not raise the floor above the one that the search returns.
            if (accepted.isEmpty() && !closed) {
                commitAnswer(pending, clock);
            }
            return accepted;
        } finally {
            commitLock.unlock();
            if (closed) {
                floorLock.releaseRetainedLock();
            }
        }
    }

    @Override
    public void sendPreflight(NodeAddress node, Duration timeout) throws AttemptException, InterruptedException {
        fetcher.sendPreflight(node, timeout);
    }

    /** Does not wait for an attempt that is committing, which then releases the lock by itself. */
    @Override
    public void close() {
        closed = true;
        floorLock.releaseRetainedLock();
    }

    private void commitAnswer(PendingAnswer pending, AnswerClock clock) throws AttemptException, IOException {
        NodeAddress node = pending.getNode();
        VerifiedAnswer answer = pending.getAnswer();
        try {
            if (floorLock.tryAcceptAnswer(answer, pending.getChain(), clock.upperBound())) {
                var result = new QueryResult(answer.root(), answer.results(), node, clock.source(), answer.encoded());
                accepted = Optional.of(new Accepted<>(result, time.estimateAgeMillis(answer.root())));
                return;
            }
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
        overtakenNodes.add(node);
        if (overtakenNodes.count(node) % MAX_OVERTAKEN_COUNT == 0) {
            throw AttemptException.ofUnavailable("concurrent lookups overtook " + MAX_OVERTAKEN_COUNT + " answers");
        }
    }
}
