package com.finchpost.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * An asynchronous HTTP client for untrusted servers. It follows no redirects, decodes no content encoding and keeps
 * no cookies. Implementations are thread-safe.
 */
public interface HttpTransport extends AutoCloseable {
    /**
     * Sends {@code request}. The future completes with a response of any status or fails with a {@link
     * TransportException}. It completes on an event loop, so dependent stages must not block. Cancelling this future
     * (not a dependent stage) aborts the request.
     */
    CompletableFuture<HttpResponse> send(HttpRequest request);

    /** Like {@link #send}, but blocks. An interrupt aborts the request. */
    default HttpResponse fetchResponse(HttpRequest request) throws TransportException, InterruptedException {
        CompletableFuture<HttpResponse> response = send(request);
        try {
            return response.get();
        } catch (InterruptedException e) {
            response.cancel(false);
            throw e;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof TransportException failure) {
                throw failure;
            }
            throw new IllegalStateException(e.getCause());
        }
    }

    /** Returns whether a request to {@code url} would use an established connection that is not suspected dead. */
    boolean isConnected(String url);

    /** Closes the established connections. The transport stays usable and keeps its TLS sessions. */
    default void closeConnections() {}

    /** Closes all connections and fails pending requests, without blocking. */
    @Override
    void close();
}
