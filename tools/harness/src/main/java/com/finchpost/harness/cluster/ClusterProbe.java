package com.finchpost.harness.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.server.MetricSamples;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the operational endpoints of a cluster's nodes, without emulated delay. */
public final class ClusterProbe implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final EventLoops eventLoops = EventLoops.create(1);
    private final HttpTransport transport;

    public ClusterProbe(ClientConfig config) {
        transport = new NettyTransport(
                eventLoops,
                ClientTls.create(config.caCertificate(), ClientTls.Role.OPERATOR),
                AddressPolicy.ALLOW_PRIVATE,
                ChannelCustomizer.NONE);
    }

    /** Completes with the body of a 200 response, or with empty after any other outcome. */
    public CompletableFuture<Optional<byte[]>> fetchPath(ClusterNode node, String path) {
        return transport
                .send(HttpRequest.get(node.url() + path).withTimeout(TIMEOUT).withMaxResponseBytes(16 << 20))
                .handle((response, failure) ->
                        failure == null && response.status() == 200 ? Optional.of(response.body()) : Optional.empty());
    }

    /** Returns the version that {@code node} claims to serve to clients. The signature is not checked. */
    public CompletableFuture<Optional<Long>> fetchVersion(ClusterNode node) {
        return fetchPath(node, ReadPaths.ROOT).thenApply(body -> body.flatMap(ClusterProbe::decodeVersion));
    }

    public CompletableFuture<Boolean> fetchIsLeader(ClusterNode origin) {
        return fetchPath(origin, "/v1/status")
                .thenApply(body -> body.isPresent()
                        && Json.MAPPER.readTree(body.get()).path("leader").asBoolean(false));
    }

    /** Returns each sample of {@code /metrics} by its name and labels; none if the node does not answer. */
    public CompletableFuture<Map<String, Double>> fetchMetrics(ClusterNode node) {
        return fetchPath(node, "/metrics")
                .thenApply(body -> MetricSamples.parse(new String(body.orElse(new byte[0]), UTF_8))
                        .values());
    }

    @Override
    public void close() {
        transport.close();
        eventLoops.close();
    }

    private static Optional<Long> decodeVersion(byte[] note) {
        try {
            return Optional.of(SignedRoot.decode(note).getVersion());
        } catch (VerificationException _) {
            return Optional.empty();
        }
    }
}
