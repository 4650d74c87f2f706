package com.finchpost.client;

import static com.finchpost.client.SimulatedProcessor.HANDSHAKE_COST;
import static com.finchpost.client.SimulatedProcessor.REFUSAL_COST;
import static com.finchpost.client.SimulatedProcessor.REQUEST_COST;

import com.finchpost.client.FakeNetwork.Behavior;
import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Request;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.finchpost.transport.TransportException.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One client's multiplexed connection to one node of a {@link SimulatedFleet}. */
final class SimulatedConnection implements HttpTransport {
    private final SimulatedFleet fleet;
    private final VirtualTime time;
    private final String clientRegion;

    /** Completes with the TLS handshake. It has failed or is cancelled while there is no connection. */
    private CompletableFuture<Void> connection = new CompletableFuture<>();

    private int pendingCount;

    SimulatedConnection(SimulatedFleet fleet, String clientRegion) {
        this.fleet = fleet;
        this.clientRegion = clientRegion;
        time = fleet.time;
        connection.cancel(false);
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest httpRequest) {
        Request request = fleet.network.parseRequest(httpRequest);
        int roundTripMillis = SimulatedFleet.getRoundTripMillis(clientRegion, request.node());
        fleet.requestCount++;
        fleet.originRequestCount += fleet.origins.contains(request.node()) ? 1 : 0;
        pendingCount++;
        CompletableFuture<HttpResponse> response = new CompletableFuture<>();
        var _ = response.handle((_, _) -> pendingCount--);
        if (connection.isCompletedExceptionally()) {
            connection = startHandshake(request.node(), roundTripMillis);
        }
        var _ = connection
                .thenRun(() -> sendRequest(request, roundTripMillis, response))
                .exceptionally(failure -> {
                    response.completeExceptionally(failure);
                    return null;
                });
        time.scheduleAction((double) httpRequest.timeout().toMillis(), () -> {
            if (!response.isDone()) {
                response.completeExceptionally(new TransportException(Reason.TIMEOUT, "no response"));
                closeConnections();
            }
        });
        return response;
    }

    @Override
    public boolean isConnected(String url) {
        return connection.state() == Future.State.SUCCESS;
    }

    @Override
    public void closeConnections() {
        var failure = new TransportException(Reason.CLOSED, "connection closed");
        CompletableFuture<Void> closing = connection;
        connection = CompletableFuture.failedFuture(failure);
        time.scheduleAction(0, () -> closing.completeExceptionally(failure));
    }

    @Override
    public void close() {
        closeConnections();
    }

    /** As in the real transport, only a TCP handshake is cancelled when no request waits for it. */
    private CompletableFuture<Void> startHandshake(Node node, int roundTripMillis) {
        CompletableFuture<Void> handshake = new CompletableFuture<>();
        fleet.connectCount++;
        time.scheduleAction(roundTripMillis + fleet.drawJitterMillis(), () -> {
            if (handshake.isDone() || (pendingCount > 0 && node.behavior.equals(FakeNetwork.SILENT))) {
                return;
            }
            SimulatedProcessor processor = fleet.getProcessor(node);
            if (pendingCount == 0 || node.behavior.equals(FakeNetwork.REFUSING)) {
                closeConnections();
                return;
            }
            boolean admitted = processor.tryAdmitHandshake();
            double queueMillis = processor.enqueueWork(admitted ? HANDSHAKE_COST : REFUSAL_COST);
            time.scheduleAction(roundTripMillis + queueMillis + fleet.drawJitterMillis(), () -> {
                if (!admitted) {
                    handshake.completeExceptionally(
                            new TransportException(Reason.HANDSHAKE_CLOSED, "closed before TLS"));
                } else if (handshake.complete(null)) {
                    fleet.handshakeCount++;
                }
            });
        });
        return handshake;
    }

    private void sendRequest(Request request, int roundTripMillis, CompletableFuture<HttpResponse> response) {
        if (response.isDone() || request.node().behavior.equals(FakeNetwork.SILENT)) {
            return;
        }
        SimulatedProcessor processor = fleet.getProcessor(request.node());
        boolean shed = processor.shedsRequests();
        Behavior behavior = shed ? FakeNetwork.BUSY : request.node().behavior;
        double serviceMillis = shed
                ? processor.enqueueWork(REFUSAL_COST)
                : processor.enqueueWork(REQUEST_COST) + fleet.drawServiceMillis(request);
        time.scheduleAction(roundTripMillis + serviceMillis, () -> {
            if (!response.isDone()) {
                var _ = behavior.respond(request.path(), fleet.network.serveHonestly(request))
                        .handle((received, failure) -> failure == null
                                ? response.complete(received)
                                : response.completeExceptionally(failure));
            }
        });
    }
}
