package com.finchpost.mirror.time;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.time.TimeSource;
import com.finchpost.server.HttpException;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Sends nonce batches to a signer or, while no shield or origin node signs for this mirror, through a feed upstream. While it
 * knows neither route it fails at once, and only background probes look for one. Thread-safe.
 *
 * <p>The feed's links form cycles, but routes cannot: an upstream becomes the route only by returning a proof while
 * this mirror had no route, and so refused every request that came back to it.
 */
public final class TimeRouter implements TimeSource {
    private static final int PROBED_UPSTREAM_COUNT = 3;
    private static final Duration UPSTREAM_TIMEOUT = Duration.ofSeconds(2);

    /** Compared by identity, so that the outcome of a request changes nothing that a later one has established. */
    private sealed interface Route {}

    private record Direct() implements Route {}

    private record Upstream(String url) implements Route {}

    private record NoSigner() implements Route {}

    private final TimeRelay relay;
    private final HttpTransport transport;
    private final AtomicReference<Route> route = new AtomicReference<>(new Direct());
    private volatile List<String> upstreamUrls = List.of();

    public TimeRouter(TimeRelay relay, HttpTransport transport) {
        this.relay = relay;
        this.transport = transport;
    }

    @Override
    public double getMaxBatchesPerSecond() {
        return relay.getMaxBatchesPerSecond();
    }

    @Override
    public CompletableFuture<TimeProof> prove(Hash batchRoot) {
        Route current = requireNonNull(route.get());
        return switch (current) {
            case NoSigner _ -> failWithoutSigner();
            case Direct _ -> recordOutcome(current, new Direct(), batchRoot, relay.prove(batchRoot));
            case Upstream(String url) ->
                recordOutcome(current, new Upstream(url), batchRoot, requestProof(url, batchRoot));
        };
    }

    /** Returns whether batches go to a signer, and not through an upstream. */
    boolean hasDirectRoute() {
        return route.get() instanceof Direct;
    }

    /** Looks for a better route, if there can be one. Call every few seconds with the ids of the feed's upstreams. */
    public void probeRoutes(List<String> upstreamIds) {
        upstreamUrls = relay.findMirrorUrls(upstreamIds);
        Route current = requireNonNull(route.get());
        if (current instanceof Direct) {
            if (!relay.hasResponsiveSigner()) {
                var _ = prove(TimeRelay.createNonce());
            }
            return;
        }
        var _ = relay.prove(TimeRelay.createNonce()).thenRun(() -> route.set(new Direct()));
        var _ = current instanceof NoSigner
                ? searchUpstreams(current, TimeRelay.createNonce())
                : prove(TimeRelay.createNonce());
    }

    /** The request that finds its route broken searches for the next one. */
    private CompletableFuture<TimeProof> recordOutcome(
            Route used, Route confirmed, Hash batchRoot, CompletableFuture<TimeProof> request) {
        return request.thenApply(proof -> {
                    route.compareAndSet(used, confirmed);
                    return proof;
                })
                .exceptionallyCompose(_ -> {
                    Route none = new NoSigner();
                    return route.compareAndSet(used, none) ? searchUpstreams(none, batchRoot) : failWithoutSigner();
                });
    }

    private CompletableFuture<TimeProof> searchUpstreams(Route none, Hash batchRoot) {
        List<String> urls = new ArrayList<>(upstreamUrls);
        Collections.shuffle(urls);
        CompletableFuture<TimeProof> first = new CompletableFuture<>();
        var requests = urls.stream()
                .limit(PROBED_UPSTREAM_COUNT)
                .map(url -> requestProof(url, batchRoot).thenAccept(proof -> {
                    route.compareAndSet(none, new Upstream(url));
                    first.complete(proof);
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(requests)
                .whenComplete((_, _) -> first.completeExceptionally(createNoSignerException()));
        return first;
    }

    /** Only a forgery enters the peer's health record: a mirror without a signer is still a good source of data. */
    private CompletableFuture<TimeProof> requestProof(String url, Hash batchRoot) {
        return transport
                .send(relay.createRequest(url, batchRoot, /* isRelayed= */ false)
                        .withTimeout(UPSTREAM_TIMEOUT))
                .thenCompose(response -> verifyResponse(url, response, batchRoot));
    }

    private CompletableFuture<TimeProof> verifyResponse(String url, HttpResponse response, Hash batchRoot) {
        try {
            return response.status() == 200
                    ? CompletableFuture.completedFuture(relay.verifyUpstreamProof(url, response.body(), batchRoot))
                    : failWithoutSigner();
        } catch (VerificationException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static CompletableFuture<TimeProof> failWithoutSigner() {
        return CompletableFuture.failedFuture(createNoSignerException());
    }

    private static HttpException createNoSignerException() {
        return new HttpException(503, "no signer: this mirror reaches no shield or origin node that can sign the time");
    }
}
