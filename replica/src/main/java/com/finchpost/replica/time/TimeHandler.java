package com.finchpost.replica.time;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.server.Handler;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** Serves time proofs, and prefetches the proof of a nonce that a query carries. Thread-safe. */
public final class TimeHandler implements Handler {
    private static final String NONCE_PARAMETER = "nonce";
    private static final String EXPOSE_HEADER = "access-control-expose-headers";
    private static final int MAX_PREFETCHED_COUNT = 1024;
    private static final Duration PREFETCH_RETENTION = Duration.ofSeconds(2);

    private record NonceRequest(Hash nonce, AcceptedProofs accepted) {
        static NonceRequest parse(Request request) {
            return new NonceRequest(
                    BinaryParameters.requireHash(request, NONCE_PARAMETER),
                    AcceptedProofs.parseParameter(request.getParameter(AcceptedProofs.PARAMETER_NAME)));
        }
    }

    private final TimeSourceSelector sources;
    private final ScheduledExecutorService scheduler;
    private final Metrics metrics;
    private final Map<TimeSource, NonceBatcher> batchers = new ConcurrentHashMap<>();
    private final Cache<NonceRequest, CompletableFuture<TimeProof>> prefetchedByNonce = Caffeine.newBuilder()
            .expireAfterWrite(PREFETCH_RETENTION)
            .executor(Runnable::run)
            .build();

    public TimeHandler(TimeSourceSelector sources, ScheduledExecutorService scheduler, Metrics metrics) {
        this.sources = sources;
        this.scheduler = scheduler;
        this.metrics = metrics; // Registers the metrics before the first request.
        var _ = getBatcher(AcceptedProofs.ORIGIN, false);
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        NonceRequest nonce = NonceRequest.parse(request);
        CompletableFuture<TimeProof> prefetched = prefetchedByNonce.getIfPresent(nonce);
        return (prefetched == null || prefetched.isCompletedExceptionally()
                        ? proveNonce(nonce, request.getParameter(TimeSourceSelector.RELAYED_PARAMETER) != null)
                        : prefetched)
                .thenApply(proof -> Response.ofBinary(proof.encode()));
    }

    /** Returns {@code queryHandler} with the optional parameter {@code nonce}. An answer never waits for its proof. */
    public Handler addPrefetching(Handler queryHandler) {
        return request -> {
            if (request.getParameter(NONCE_PARAMETER) == null) {
                return queryHandler.handle(request);
            }
            NonceRequest nonce = NonceRequest.parse(request);
            // A prefetch outlives its request, so the server's limit on concurrent requests does not bound their count.
            prefetchedByNonce.cleanUp();
            if (prefetchedByNonce.estimatedSize() >= MAX_PREFETCHED_COUNT) {
                return queryHandler.handle(request);
            }
            CompletableFuture<TimeProof> proof = prefetchedByNonce.get(nonce, _ -> proveNonce(nonce, false));
            return queryHandler
                    .handle(request)
                    .thenApply(response -> proof.state() == Future.State.SUCCESS
                            ? attachProof(response, proof.resultNow())
                            : response);
        };
    }

    private CompletableFuture<TimeProof> proveNonce(NonceRequest request, boolean isRelayed) {
        return getBatcher(request.accepted(), isRelayed).proveNonce(request.nonce());
    }

    private NonceBatcher getBatcher(AcceptedProofs accepted, boolean isRelayed) {
        return batchers.computeIfAbsent(
                sources.selectSource(accepted, isRelayed), source -> new NonceBatcher(source, scheduler, metrics));
    }

    private static Response attachProof(Response response, TimeProof proof) {
        return response.withHeader(TimeProof.HEADER_NAME, BinaryParameters.encode(proof.encode()))
                .withHeader(EXPOSE_HEADER, response.getHeaders().get(EXPOSE_HEADER) + ", " + TimeProof.HEADER_NAME);
    }
}
