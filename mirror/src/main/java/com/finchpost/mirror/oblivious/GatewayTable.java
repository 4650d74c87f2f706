package com.finchpost.mirror.oblivious;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.oblivious.GatewayRanking;
import com.finchpost.server.HttpException;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The mirrors to which this one may relay: the online volunteers of the signed directory that have a gateway key and
 * another operator. While clients relay, it stays connected to those that {@link GatewayRanking} gives them. Thread-safe.
 */
public final class GatewayTable {
    /** Not 502, because Chromium delays an extension's requests after most statuses from 500 on. */
    static final int GATEWAY_FAILED_STATUS = 424;

    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_PROBE_RESPONSE_BYTES = 4096;

    private final PeerTable peers;
    private final HttpTransport transport;
    private final InstantSource clock;

    /** The ranked gateways whose last probe failed. */
    private final Set<String> unreachableUrls = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private Map<String, DirectoryEntry> gatewaysById = Map.of();
    private long revision;
    private long nextProbeNanos;

    public GatewayTable(PeerTable peers, HttpTransport transport, InstantSource clock) {
        this.peers = peers;
        this.transport = transport;
        this.clock = clock;
        nextProbeNanos = peers.getScheduler().getNowNanos();
    }

    static HttpException createFailure(String cause) {
        return new HttpException(GATEWAY_FAILED_STATUS, "the gateway " + cause);
    }

    /** Throws an {@link HttpException} while the peers are the configured seeds, which have no operators or keys. */
    DirectoryEntry requireOwnEntry() {
        DirectoryEntry own = peers.getOwnEntry();
        if (own == null || own.key().isEmpty()) {
            throw new HttpException(503, "node is not in a signed directory yet");
        }
        return own;
    }

    /** Throws an {@link HttpException} unless {@code id} is a gateway that may be reachable. */
    synchronized DirectoryEntry requireGateway(String id) {
        DirectoryEntry own = requireOwnEntry();
        if (revision != peers.getRevision()) {
            revision = peers.getRevision();
            gatewaysById = new HashMap<>();
            peers.getMirrors().stream()
                    .filter(mirror -> mirror.isGatewayFor(own))
                    .forEach(mirror -> gatewaysById.put(mirror.id(), mirror));
        }
        DirectoryEntry gateway = gatewaysById.get(id);
        if (gateway == null) {
            throw new HttpException(404, "the directory has no online gateway of another operator with this id");
        }
        probeIfDue(own);
        if (unreachableUrls.contains(gateway.url()) && !transport.isConnected(gateway.url())) {
            throw createFailure("is unreachable");
        }
        return gateway;
    }

    private void probeIfDue(DirectoryEntry own) {
        long nowNanos = peers.getScheduler().getNowNanos();
        if (nowNanos - nextProbeNanos < 0) {
            return;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        List<NodeAddress> volunteers = peers.getMirrors().stream()
                .filter(mirror -> !mirror.isShield() && mirror.status() == DirectoryEntry.Status.ONLINE)
                .map(DirectoryEntry::toAddress)
                .toList();
        List<String> urls =
                GatewayRanking.rankGateways(own.toAddress(), volunteers, GatewayRanking.computeDay(clock.millis()))
                        .stream()
                        .filter(mirror -> gatewaysById.containsKey(mirror.id()) && !transport.isConnected(mirror.url()))
                        .map(NodeAddress::url)
                        .toList();
        unreachableUrls.retainAll(urls);
        urls.forEach(this::probeGateway);
    }

    private void probeGateway(String url) {
        var _ = transport
                .send(HttpRequest.get(url + "/healthz")
                        .withTimeout(Relay.GATEWAY_TIMEOUT)
                        .withMaxResponseBytes(MAX_PROBE_RESPONSE_BYTES))
                .handle((_, failure) -> failure == null ? unreachableUrls.remove(url) : unreachableUrls.add(url));
    }
}
