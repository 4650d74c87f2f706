package com.finchpost.client;

import com.finchpost.client.FakeNetwork.Behavior;
import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Request;
import com.finchpost.client.fetch.IdleLimitingTransport;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A {@link FakeNetwork} in virtual time, with the reference faults and round trips. It
 * models handshakes, forwarding and the relay of time proofs, but no bandwidth, CPU limit or delay of roots.
 */
final class SimulatedFleet {
    static final List<String> REGIONS =
            IntStream.range(0, 8).mapToObj(index -> "region-" + index).toList();

    /** Unlike {@link FakeNetwork#SILENT}, such a node completes handshakes. */
    static final Behavior STALLING = (_, _) -> new CompletableFuture<>();

    private static final int ORIGIN_COUNT = 5;
    private static final int REGIONAL_ROUND_TRIP_MILLIS = 30;
    private static final int REMOTE_ROUND_TRIP_MILLIS = 150;
    private static final double MEAN_PROCESSING_MILLIS = 3;
    private static final double FORWARDED_SHARE = 0.6;

    /** The share of lookups whose holder is slow or distant, by up to one remote round trip. */
    private static final double SLOW_HOLDER_SHARE = 0.01;

    final VirtualTime time;
    final FakeNetwork network;
    final List<Node> origins = new ArrayList<>();
    final NetworkProfile profile;
    long connectCount;
    long handshakeCount;
    long requestCount;
    long originRequestCount;

    SimulatedFleet(int mirrorsPerRegion, long seed) {
        time = new VirtualTime(seed);
        network = new FakeNetwork(time);
        for (String region : REGIONS) {
            List<Node> mirrors = network.addMirrors(region, mirrorsPerRegion);
            for (int index = 0; index < mirrorsPerRegion; index++) {
                mirrors.get(index).behavior = selectBehavior((index + 0.5) / mirrorsPerRegion);
            }
        }
        REGIONS.subList(0, ORIGIN_COUNT).forEach(region -> origins.add(network.addNode("origin-" + region, region)));
        profile = NetworkProfile.of(network.createConfig(origins));
    }

    /** Signs one version per second, from {@code firstVersion} to {@code lastVersion}. */
    void signVersions(long firstVersion, long lastVersion) {
        network.publishScore(firstVersion);
        if (firstVersion < lastVersion) {
            time.scheduleAction(1000, () -> signVersions(firstVersion + 1, lastVersion));
        }
    }

    List<Node> listMirrorsIn(List<String> regions) {
        return network.mirrors.stream()
                .filter(mirror -> regions.contains(mirror.address.region()))
                .toList();
    }

    void silenceRegions(List<String> regions) {
        listMirrorsIn(regions).forEach(mirror -> mirror.behavior = FakeNetwork.SILENT);
    }

    void resetCounters() {
        connectCount = 0;
        handshakeCount = 0;
        requestCount = 0;
        originRequestCount = 0;
    }

    HttpTransport createTransport(String clientRegion) {
        return new IdleLimitingTransport(() -> new NodeTransport(clientRegion));
    }

    /** 20% of the mirrors are silent, and 10% of the rest are faulty. */
    private static Behavior selectBehavior(double quantile) {
        if (quantile < 0.2) {
            return FakeNetwork.SILENT;
        }
        if (quantile < 0.28) {
            return quantile < 0.24 ? STALLING : FakeNetwork.TAMPERING;
        }
        return FakeNetwork.HONEST;
    }

    private double drawServiceMillis(Request request) {
        double millis = MEAN_PROCESSING_MILLIS * time.getRandom().nextExponential();
        if (origins.contains(request.node())) {
            return millis;
        }
        if (request.path().equals("/v1/time")) {
            boolean hasOrigin = REGIONS.indexOf(request.node().address.region()) < ORIGIN_COUNT;
            return millis + (hasOrigin ? REGIONAL_ROUND_TRIP_MILLIS : REMOTE_ROUND_TRIP_MILLIS);
        }
        double draw = time.getRandom().nextDouble();
        return millis
                + (draw < FORWARDED_SHARE ? REGIONAL_ROUND_TRIP_MILLIS : 0)
                + (draw < SLOW_HOLDER_SHARE ? time.getRandom().nextInt(REMOTE_ROUND_TRIP_MILLIS) : 0);
    }

    /** One client's multiplexed connection to one node. */
    private final class NodeTransport implements HttpTransport {
        private final String clientRegion;

        /** Completes with the TLS handshake; null without a connection. */
        private CompletableFuture<Void> connection;

        private int pendingCount;

        NodeTransport(String clientRegion) {
            this.clientRegion = clientRegion;
        }

        @Override
        public CompletableFuture<HttpResponse> send(HttpRequest httpRequest) {
            Request request = network.parseRequest(httpRequest);
            Node node = request.node();
            int roundTripMillis =
                    node.address.region().equals(clientRegion) ? REGIONAL_ROUND_TRIP_MILLIS : REMOTE_ROUND_TRIP_MILLIS;
            requestCount++;
            originRequestCount += origins.contains(node) ? 1 : 0;
            pendingCount++;
            CompletableFuture<HttpResponse> response = new CompletableFuture<>();
            var _ = response.handle((_, _) -> pendingCount--);
            Runnable sendRequest = () -> time.scheduleAction(
                    roundTripMillis + drawServiceMillis(request), () -> deliverResponse(request, response));
            if (node.behavior.equals(FakeNetwork.REFUSING)) {
                sendRequest.run();
            } else {
                var _ = openConnection(node, roundTripMillis).thenRun(sendRequest);
            }
            time.scheduleAction((double) httpRequest.timeout().toMillis(), () -> {
                if (!response.isDone()) {
                    closeConnections();
                    response.completeExceptionally(
                            new TransportException(TransportException.Reason.TIMEOUT, "no response"));
                }
            });
            return response;
        }

        @Override
        public boolean isConnected(String url) {
            return connection != null && connection.isDone();
        }

        @Override
        public void closeConnections() {
            if (connection != null) {
                connection.cancel(false);
            }
            connection = null;
        }

        @Override
        public void close() {
            closeConnections();
        }

        /** As in the real transport, only a TCP handshake is cancelled when no request waits for it. */
        private CompletableFuture<Void> openConnection(Node node, int roundTripMillis) {
            if (connection == null) {
                CompletableFuture<Void> handshake = new CompletableFuture<>();
                connection = handshake;
                connectCount++;
                time.scheduleAction(roundTripMillis, () -> {
                    if (!handshake.isCancelled() && pendingCount == 0) {
                        closeConnections();
                    }
                });
                time.scheduleAction(
                        2
                                * (roundTripMillis
                                        + MEAN_PROCESSING_MILLIS
                                                * time.getRandom().nextExponential()),
                        () -> {
                            if (!handshake.isCancelled() && !node.behavior.equals(FakeNetwork.SILENT)) {
                                handshakeCount++;
                                handshake.complete(null);
                            }
                        });
            }
            return connection;
        }

        private void deliverResponse(Request request, CompletableFuture<HttpResponse> response) {
            if (!response.isDone()) {
                var _ = request.node()
                        .behavior
                        .respond(request.path(), network.serveHonestly(request))
                        .handle((received, failure) -> failure == null
                                ? response.complete(received)
                                : response.completeExceptionally(failure));
            }
        }
    }
}
