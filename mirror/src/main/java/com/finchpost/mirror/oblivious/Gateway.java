package com.finchpost.mirror.oblivious;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.oblivious.BinaryHttp;
import com.finchpost.protocol.oblivious.GatewaySecret;
import com.finchpost.protocol.oblivious.ObliviousExchange;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.MemoryAccount;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Decrypts a relayed lookup, answers it as the lookup route does, and pads and encrypts the response. Thread-safe. */
public final class Gateway implements Handler {
    /** The answer, its message, and the padded plaintext and ciphertext, each of which can be twice as long. */
    private static final int MEMORY_FACTOR = 7;

    private static final Response NO_MEMORY = Response.ofRetryAfter(503, 1, "node has no memory for the answer");
    private static final Response TOO_LARGE = Response.ofText(
            413, "the answer exceeds the " + PrivateLookup.MAX_ANSWER_BYTES + " bytes of a private lookup\n");

    private final GatewaySecret secret;
    private final Replica replica;
    private final GatewayTable gateways;
    private final Handler lookups;
    private final LongAdder lookupCount;

    private Gateway(HttpServer server, GatewaySecret secret, Replica replica, GatewayTable gateways) {
        this.secret = secret;
        this.gateways = gateways;
        this.replica = replica;
        lookups = requireNonNull(server.getRouter().findRoute("GET", ReadPaths.LOOKUP))
                .handler();
        lookupCount = server.getMetrics()
                .registerCounter("finchpost_gateway_lookups_total", "Private lookups that this mirror decrypted.");
    }

    /** {@code server} must have the lookup route. */
    public static void registerRoute(HttpServer server, GatewaySecret secret, Replica replica, GatewayTable gateways) {
        server.getRouter()
                .post(
                        PrivateLookup.GATEWAY_PATH,
                        TrafficClass.FORWARDED,
                        PrivateLookup.MAX_REQUEST_BYTES,
                        new Gateway(server, secret, replica, gateways));
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        // The exclusions need the operators.
        var _ = gateways.requireOwnEntry();
        ObliviousExchange exchange;
        request.memory().charge((long) MEMORY_FACTOR * request.body().length);
        try {
            exchange = ObliviousExchange.openRequest(secret, request.body());
        } catch (VerificationException e) {
            throw new HttpException(400, e.getMessage());
        }
        lookupCount.increment();
        PrivateLookup lookup;
        try {
            lookup = PrivateLookup.decode(exchange.getRequest());
        } catch (VerificationException e) {
            return sealResponse(exchange, Response.ofText(400, e.getMessage() + "\n"), 0)
                    .toFuture();
        }
        PublishedVersion latest = replica.getLatest();
        int minBytes = lookup.computeMinResponseBytes(
                latest == null ? 0 : latest.header().getBucketBits(TreeId.DATA));
        // Refusals are encrypted too, because they can depend on the company.
        return answerLookup(lookup, request)
                .exceptionally(Gateway::describeFailure)
                .thenApply(response ->
                        sealResponse(exchange, limitResponse(response, minBytes, request.memory()), minBytes));
    }

    private CompletableFuture<Response> answerLookup(PrivateLookup lookup, Request outer) {
        Request inner = Request.of("GET", lookup.formatTarget(), new byte[0]);
        try {
            return lookups.handle(new Request(
                    inner.method(),
                    inner.path(),
                    inner.query(),
                    name -> name.equals(PrivateLookup.OPERATOR_HEADER) ? lookup.relayOperator() : null,
                    inner.body(),
                    outer.clientAddress(),
                    Map.of(),
                    outer.memory()));
        } catch (Exception e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Response describeFailure(Throwable failure) {
        if (Throwables.getRootCause(failure) instanceof HttpException refusal) {
            return refusal.toResponse();
        }
        if (MemoryAccount.isRefusal(failure)) {
            return NO_MEMORY;
        }
        throw new IllegalStateException("the lookup handler failed", failure);
    }

    private static Response limitResponse(Response response, int minBytes, MemoryAccount memory) {
        if (response.getContentLength() > PrivateLookup.MAX_ANSWER_BYTES) {
            return TOO_LARGE;
        }
        return memory.tryCharge((long) MEMORY_FACTOR * Math.max(minBytes, response.getContentLength()))
                ? response
                : NO_MEMORY;
    }

    private static Response sealResponse(ObliviousExchange exchange, Response inner, int minBytes) {
        var message = new BinaryHttp.Response(
                inner.getStatus(),
                Maps.filterKeys(inner.getHeaders(), "retry-after"::equals),
                Bytes.wrap(inner.getBody()));
        return Response.of(200, ObliviousExchange.RESPONSE_TYPE, exchange.sealResponse(message.encode(minBytes)));
    }
}
