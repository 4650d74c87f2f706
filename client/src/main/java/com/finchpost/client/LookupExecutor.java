package com.finchpost.client;

import static java.util.Objects.requireNonNull;

import com.finchpost.client.state.AcceptanceLock;
import com.finchpost.client.state.CandidateAnswer;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.proof.Query;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The searches of one lookup, of which only the answers that it returns raise the floor. Not thread-safe. */
final class LookupExecutor implements QueryExecutor, AutoCloseable {
    /** Runs a {@link QueryTask} on the data tree. */
    interface SearchRunner {
        QueryTask.Outcome runSearch(
                Query query, Predicate<QueryResult> isFinal, @Nullable QueryResult previous, boolean needsPermit)
                throws IOException, InterruptedException;
    }

    interface MultiQueryLookup<T> {
        T fetchResult(LookupExecutor queries) throws IOException, InterruptedException;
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
        // The searches that wait for a retained lock can hold every permit.
        last = runner.runSearch(query, isFinal, last == null ? null : last.result(), !floorLock.isRetained());
        return last.result();
    }

    /** Runs each of {@code parts} on a thread of its own. They must not call {@link #tryAcceptAnswers}. */
    <T> List<T> runConcurrently(List<MultiQueryLookup<T>> parts) throws IOException, InterruptedException {
        List<Callable<T>> tasks =
                Lists.transform(parts, part -> () -> part.fetchResult(new LookupExecutor(runner, floorLock)));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<T> results = new ArrayList<>();
            for (Future<T> future : threads.invokeAll(tasks)) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause);
        }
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
