package com.finchpost.client;

import static java.util.Objects.requireNonNull;

import com.finchpost.client.state.AcceptanceLock;
import com.finchpost.client.state.CandidateAnswer;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.proof.Query;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The searches of one lookup, of which only the answers that it returns raise the floor. Not thread-safe. */
final class LookupExecutor implements QueryExecutor, AutoCloseable {
    /** Runs a {@link QueryTask} on the data tree. */
    interface SearchRunner {
        QueryTask.Outcome runSearch(Query query, Predicate<QueryResult> isFinal, @Nullable QueryResult previous)
                throws IOException, InterruptedException;
    }

    private final SearchRunner runner;
    private final AcceptanceLock floorLock;
    private QueryTask.@Nullable Outcome last;

    LookupExecutor(SearchRunner runner, AcceptanceLock floorLock) {
        this.runner = runner;
        this.floorLock = floorLock;
    }

    @Override
    public QueryResult executeQuery(Query query, Predicate<QueryResult> isFinal)
            throws IOException, InterruptedException {
        last = runner.runSearch(query, isFinal, last == null ? null : last.result());
        return last.result();
    }

    QueryTask.Outcome getLastOutcome() {
        return requireNonNull(last);
    }

    /** Accepts answers that were not final, in ascending order. Returns false if one has expired or was overtaken. */
    boolean tryAcceptAnswers(List<CandidateAnswer> candidates) throws IOException {
        try {
            return floorLock.tryAcceptAnswers(candidates);
        } catch (VerificationException _) {
            return false;
        }
    }

    @Override
    public void close() {
        floorLock.releaseRetainedLock();
    }
}
