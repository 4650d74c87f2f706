package com.finchpost.replica.time;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.server.Handler;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Serves time proofs, and prefetches the proof of a nonce that a query carries. Thread-safe. */
public final class TimeHandler implements Handler {
    private static final String NONCE_PARAMETER = "nonce";
    private static final String EXPOSE_HEADER = "access-control-expose-headers";
    private static final int MAX_PREFETCHED_COUNT = 1024;
    private static final Duration PREFETCH_RETENTION = Duration.ofSeconds(2);

    private final NonceBatcher batcher;
    private final Cache<Hash, CompletableFuture<TimeProof>> prefetchedByNonce = Caffeine.newBuilder()
            .expireAfterWrite(PREFETCH_RETENTION)
            .executor(Runnable::run)
            .build();

    public TimeHandler(NonceBatcher batcher) {
        this.batcher = batcher;
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        Hash nonce = BinaryParameters.requireHash(request, NONCE_PARAMETER);
        CompletableFuture<TimeProof> prefetched = prefetchedByNonce.getIfPresent(nonce);
        return (prefetched == null || prefetched.isCompletedExceptionally() ? batcher.proveNonce(nonce) : prefetched)
                .thenApply(proof -> Response.ofBinary(proof.encode()));
    }

    /** Returns {@code queryHandler} with the optional parameter {@code nonce}. An answer never waits for its proof. */
    public Handler addPrefetching(Handler queryHandler) {
        return request -> {
            if (request.getParameter(NONCE_PARAMETER) == null) {
                return queryHandler.handle(request);
            }
            Hash nonce = BinaryParameters.requireHash(request, NONCE_PARAMETER);
            // A prefetch outlives its request, so the server's limit on concurrent requests does not bound their count.
            prefetchedByNonce.cleanUp();
            if (prefetchedByNonce.estimatedSize() >= MAX_PREFETCHED_COUNT) {
                return queryHandler.handle(request);
            }
            CompletableFuture<TimeProof> proof = prefetchedByNonce.get(nonce, batcher::proveNonce);
            return queryHandler
                    .handle(request)
                    .thenApply(response -> proof.state() == Future.State.SUCCESS
                            ? attachProof(response, proof.resultNow())
                            : response);
        };
    }

    private static Response attachProof(Response response, TimeProof proof) {
        return response.withHeader(TimeProof.HEADER_NAME, BinaryParameters.encode(proof.encode()))
                .withHeader(EXPOSE_HEADER, response.getHeaders().get(EXPOSE_HEADER) + ", " + TimeProof.HEADER_NAME);
    }
}
