package com.finchpost.mirror.oblivious;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.oblivious.ObliviousExchange;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.ClientKey;
import com.finchpost.server.admission.FairQuota;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Passes a client's ciphertext to a gateway, and the gateway's back. It copies no header in either direction, so the
 * gateway learns nothing about the client and cannot store anything in its browser. Thread-safe.
 */
public final class Relay implements Handler {
    /** As many as the sections that lookups may await, and shared among clients in the same way. */
    static final int MAX_PENDING_COUNT = 1024;

    /** Below a client's attempt timeout, so that the client learns of a silent gateway. */
    static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(4);

    private static final Response BUSY = Response.ofRetryAfter(503, 1, "the relay or the gateway is busy");

    private final GatewayTable gateways;
    private final HttpTransport transport;
    private final FairQuota quota = new FairQuota(MAX_PENDING_COUNT);
    private final ClientKey clientKeys = new ClientKey();
    private final LongAdder relayedCount;

    Relay(GatewayTable gateways, HttpTransport transport, LongAdder relayedCount) {
        this.gateways = gateways;
        this.transport = transport;
        this.relayedCount = relayedCount;
    }

    /** The class is that of lookups, because any other would give browsers the priority of nodes. */
    public static void registerRoute(HttpServer server, GatewayTable gateways, HttpTransport transport) {
        LongAdder relayedCount = server.getMetrics()
                .registerCounter("finchpost_relayed_lookups_total", "Private lookups that this mirror relayed.");
        server.getRouter()
                .post(
                        PrivateLookup.RELAY_PATH + "{gateway}",
                        TrafficClass.CLIENT,
                        PrivateLookup.MAX_REQUEST_BYTES,
                        new Relay(gateways, transport, relayedCount));
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        DirectoryEntry gateway = gateways.requireGateway(request.getPathParameter("gateway"));
        HttpRequest relayed = HttpRequest.post(gateway.url() + PrivateLookup.GATEWAY_PATH, request.body())
                .withHeader("content-type", ObliviousExchange.REQUEST_TYPE)
                .withTimeout(GATEWAY_TIMEOUT)
                .withMaxResponseBytes(PrivateLookup.MAX_RESPONSE_BYTES)
                .withMemory(request.memory());
        int clientKey = clientKeys.computeKey(request.clientAddress());
        if (!quota.tryAcquire(clientKey, 1)) {
            return BUSY.toFuture();
        }
        return transport.send(relayed).handle((response, failure) -> {
            quota.release(clientKey, 1);
            return failure == null ? convertResponse(response) : describeFailure(failure);
        });
    }

    private Response convertResponse(HttpResponse response) {
        if (response.status() == 200) {
            relayedCount.increment();
            return Response.of(200, ObliviousExchange.RESPONSE_TYPE, response.body());
        }
        return response.status() == 429 || response.status() == 503
                ? BUSY
                : GatewayTable.createFailure("responded with status " + response.status())
                        .toResponse();
    }

    private static Response describeFailure(Throwable failure) {
        return failure instanceof TransportException cause && cause.isLocal()
                ? BUSY
                : GatewayTable.createFailure("gave no complete response").toResponse();
    }
}
