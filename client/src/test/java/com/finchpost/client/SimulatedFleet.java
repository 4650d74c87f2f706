package com.finchpost.client;

import com.finchpost.client.FakeNetwork.Behavior;
import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Request;
import com.finchpost.client.fetch.IdleLimitingTransport;
import com.finchpost.transport.HttpTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A {@link FakeNetwork} in virtual time, with the reference faults and round trips. It
 * models handshakes, forwarding and the relay of time proofs, but neither bandwidth nor the delay of roots.
 */
final class SimulatedFleet {
    static final List<String> REGIONS =
            IntStream.range(0, 8).mapToObj(index -> "region-" + index).toList();

    /** Unlike {@link FakeNetwork#SILENT}, such a node completes handshakes. */
    static final Behavior STALLING = (_, _) -> new CompletableFuture<>();

    static final double REFERENCE_SILENT_SHARE = 0.2;

    private static final int ORIGIN_COUNT = 5;
    private static final int REGIONAL_ROUND_TRIP_MILLIS = 30;
    private static final int REMOTE_ROUND_TRIP_MILLIS = 150;
    private static final double MEAN_JITTER_MILLIS = 3;
    private static final double FORWARDED_SHARE = 0.6;

    /** The share of lookups whose holder is slow or distant, by up to one remote round trip. */
    private static final double SLOW_HOLDER_SHARE = 0.01;

    final VirtualTime time;
    final FakeNetwork network;
    final List<Node> origins = new ArrayList<>();
    final NetworkProfile profile;
    private final Map<Node, SimulatedProcessor> processors = new HashMap<>();
    boolean signsVersions = true;
    long connectCount;
    long handshakeCount;
    long requestCount;
    long originRequestCount;

    SimulatedFleet(int mirrorsPerRegion, double silentShare, long seed) {
        time = new VirtualTime(seed);
        network = new FakeNetwork(time);
        for (String region : REGIONS) {
            List<Node> mirrors = network.addMirrors(region, mirrorsPerRegion);
            for (int index = 0; index < mirrorsPerRegion; index++) {
                mirrors.get(index).behavior = selectBehavior((index + 0.5) / mirrorsPerRegion, silentShare);
            }
        }
        REGIONS.subList(0, ORIGIN_COUNT).forEach(region -> origins.add(network.addNode("origin-" + region, region)));
        profile = NetworkProfile.of(network.createConfig(origins));
        network.mirrors.forEach(network::listInDirectory);
        signVersions(2);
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
        return new IdleLimitingTransport(() -> new SimulatedConnection(this, clientRegion));
    }

    private void signVersions(long firstVersion) {
        if (signsVersions) {
            network.publishScore(firstVersion);
            time.scheduleAction(1000, () -> signVersions(firstVersion + 1));
        }
    }

    /** 10% of the mirrors that are not silent are faulty. */
    private static Behavior selectBehavior(double quantile, double silentShare) {
        double onlineQuantile = (quantile - silentShare) / (1 - silentShare);
        if (onlineQuantile < 0) {
            return FakeNetwork.SILENT;
        }
        if (onlineQuantile < 0.1) {
            return onlineQuantile < 0.05 ? STALLING : FakeNetwork.TAMPERING;
        }
        return FakeNetwork.HONEST;
    }

    static int getRoundTripMillis(String clientRegion, Node node) {
        return node.address.region().equals(clientRegion) ? REGIONAL_ROUND_TRIP_MILLIS : REMOTE_ROUND_TRIP_MILLIS;
    }

    void limitMirrorProcessors(SimulatedProcessor.Settings settings) {
        network.mirrors.forEach(mirror -> processors.put(mirror, new SimulatedProcessor(time, settings)));
    }

    SimulatedProcessor getProcessor(Node node) {
        return processors.computeIfAbsent(
                node, _ -> new SimulatedProcessor(time, SimulatedProcessor.Settings.UNLIMITED));
    }

    double drawJitterMillis() {
        return MEAN_JITTER_MILLIS * time.getRandom().nextExponential();
    }

    double drawServiceMillis(Request request) {
        double millis = drawJitterMillis();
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
}
