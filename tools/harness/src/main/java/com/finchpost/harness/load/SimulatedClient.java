package com.finchpost.harness.load;

import com.finchpost.client.CompanyPage;
import com.finchpost.protocol.index.ReviewFilter;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One user's device.
 *
 * @param lookup returns a company's score and first page of reviews
 * @param closeConnections keeps the client's state, as when the servers close its connections
 * @param resources closed when the device leaves the population
 */
public record SimulatedClient(
        Function<String, CompletableFuture<CompanyPage>> lookup,
        Runnable closeConnections,
        Closeable resources,
        IdleTimeSkipper idleTime) {
    /** Lets time pass between two lookups, without waiting. */
    public interface IdleTimeSkipper {
        /** Returns the client's state after {@code gap}. */
        ClientClass skipIdleTime(Duration gap);
    }

    /** Creates a client that cannot run browsing traffic. */
    public SimulatedClient(
            Function<String, CompletableFuture<CompanyPage>> lookup, Runnable closeConnections, Closeable resources) {
        this(lookup, closeConnections, resources, _ -> {
            throw new UnsupportedOperationException("this client cannot skip idle time");
        });
    }

    public SimulatedClient withLookup(Function<String, CompletableFuture<CompanyPage>> newLookup) {
        return new SimulatedClient(newLookup, closeConnections, resources, idleTime);
    }

    /** Creates new clients. */
    public interface Factory {
        /** Creates the client at {@code clientIndex} of the population, which counts its traffic in {@code recorder}. */
        SimulatedClient createClient(int clientIndex, LoadRecorder recorder) throws IOException;

        /** Returns the filter of every lookup by these clients. */
        default ReviewFilter getFilter() {
            return ReviewFilter.ALL;
        }
    }
}
