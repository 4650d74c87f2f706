package com.finchpost.client;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.oblivious.PairSelector;
import com.finchpost.client.oblivious.PrivateFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.SearchTask;
import com.finchpost.client.state.AcceptanceLock;
import com.finchpost.client.state.CandidateAnswer;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The one path from a query to its answer, which raises the floor if it is final. Each search needs its own instance. */
final class QueryTask implements SearchTask<QueryTask.Outcome>, AutoCloseable {
    /** {@code candidate} lets a lookup accept {@code result} later, if that was not final. */
    record Outcome(QueryResult result, CandidateAnswer candidate) {}

    /** A node that is overtaken this often is slower than the longest retention of the {@link AcceptanceLock}. */
    private static final int MAX_OVERTAKEN_COUNT = 4;

    private final NodeFetcher fetcher;
    private final TimeSynchronizer time;
    private final @Nullable PrivateFetcher privateFetcher;
    private final TreeId tree;
    private final Query query;
    private final Predicate<QueryResult> isFinal;
    private final PairSelector pairs = new PairSelector();
    private final ReentrantLock commitLock = new ReentrantLock();

    // Guarded by commitLock.
    private final AcceptanceLock floorLock;
    private final Multiset<NodeAddress> overtakenNodes = HashMultiset.create();
    private Optional<Accepted<Outcome>> accepted = Optional.empty();
    private @Nullable QueryResult previous;

    private volatile boolean closed;

    /** {@code previous} is the answer to the previous query of the same lookup. */
    QueryTask(
            NodeFetcher fetcher,
            @Nullable PrivateFetcher privateFetcher,
            TimeSynchronizer time,
            AcceptanceLock floorLock,
            TreeId tree,
            Query query,
            Predicate<QueryResult> isFinal,
            @Nullable QueryResult previous) {
        this.fetcher = fetcher;
        this.privateFetcher = privateFetcher;
        this.time = time;
        this.floorLock = floorLock;
        this.tree = tree;
        this.query = query;
        this.isFinal = isFinal;
        this.previous = previous;
    }

    @Override
    public Optional<Accepted<Outcome>> runAttempt(Attempt attempt)
            throws AttemptException, IOException, InterruptedException {
        return privateFetcher != null && tree == TreeId.DATA
                ? privateFetcher.runAttempt(attempt, pairs, query, pending -> acceptAnswer(attempt, pending))
                : acceptAnswer(
                        attempt, time.fetchAnswer(attempt.getNode(), tree, query, attempt.getTimeout(), attempt));
    }

    private Optional<Accepted<Outcome>> acceptAnswer(Attempt attempt, PendingAnswer pending)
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
        var outcome = new Outcome(
                new QueryResult(answer.root(), answer.results(), node, clock.source(), answer.encoded()),
                new CandidateAnswer(answer, pending.getChain(), clock.upperBound()));
        // A floor that no lookup has returned could exclude the only reachable honest node.
        boolean raisesFloor = isFinal.test(outcome.result());
        if (!raisesFloor) {
            time.checkAnswer(pending, clock);
            checkProgress(outcome.result());
        }
        try {
            if (!raisesFloor || floorLock.tryAcceptAnswers(List.of(outcome.candidate()))) {
                accepted = Optional.of(new Accepted<>(outcome, time.estimateAgeMillis(answer.root())));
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

    /**
     * A node could prolong a lookup by alternating between two versions, since its intermediate answers raise no floor. It
     * fails once for each step back, so the search moves on but excludes no node.
     */
    private void checkProgress(QueryResult result) throws AttemptException {
        if (previous == null || !previous.servedBy().equals(result.servedBy())) {
            return;
        }
        long previousVersion = previous.root().getVersion();
        if (result.root().getVersion() < previousVersion) {
            previous = null;
            throw AttemptException.ofUnavailable("version %d is below version %d of its previous answer"
                    .formatted(result.root().getVersion(), previousVersion));
        }
    }
}
