package com.finchpost.client.write;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.finchpost.protocol.codec.Json;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A write request in flight. A node that signs versions is busy rather than failed, and the same request at another node
 * would put its transactions into the log again. So the timeout applies only to a node that has stopped signing.
 */
final class PendingWrite {
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final long MAX_SIGNING_AGE_MILLIS = 5_000;

    @JsonIgnoreProperties(ignoreUnknown = true)
    record NodeStatus(boolean ready, long signingAgeMillis) {}

    private final HttpTransport transport;
    private final String origin;
    private final CompletableFuture<HttpResponse> response;

    PendingWrite(HttpTransport transport, String origin, HttpRequest request) {
        this.transport = transport;
        this.origin = origin;
        response = transport.send(request);
    }

    /** Aborts the request if it is unanswered after {@code timeout} and the node is not signing. */
    HttpResponse awaitResponse(Duration timeout) throws ExecutionException, TimeoutException, InterruptedException {
        try {
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            // The probe fills the last interval, so a silent node costs no more than the timeout.
            while (!waitUntilDone(deadlineNanos - PROBE_INTERVAL.toNanos())) {
                if (isSigning()) {
                    deadlineNanos = System.nanoTime() + 2 * PROBE_INTERVAL.toNanos();
                } else if (!waitUntilDone(deadlineNanos)) {
                    throw new TimeoutException(
                            origin + ": timed out, and the node is not known to be signing versions");
                }
            }
            return response.get();
        } finally {
            response.cancel(false);
        }
    }

    private boolean waitUntilDone(long deadlineNanos) throws ExecutionException, InterruptedException {
        try {
            response.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        }
    }

    private boolean isSigning() throws InterruptedException {
        try {
            HttpResponse reply = transport.fetchResponse(
                    HttpRequest.get(origin + "/v1/status").withTimeout(PROBE_INTERVAL));
            NodeStatus status = Json.decode(reply.body(), NodeStatus.class);
            return status.ready() && status.signingAgeMillis() < MAX_SIGNING_AGE_MILLIS;
        } catch (TransportException | IllegalArgumentException _) {
            return false;
        }
    }
}
