package com.finchpost.client;

import com.finchpost.protocol.proof.Query;
import java.io.IOException;
import java.util.function.Predicate;

/** Runs the queries of one lookup. */
@FunctionalInterface
interface QueryExecutor {
    /**
     * Returns an authentic and fresh answer.
     *
     * @param isFinal whether the lookup ends with an answer, which then raises the floor. It runs on other threads, and has no
     *     side effects, because the answer can still be rejected
     */
    QueryResult executeQuery(Query query, Predicate<QueryResult> isFinal) throws IOException, InterruptedException;
}
