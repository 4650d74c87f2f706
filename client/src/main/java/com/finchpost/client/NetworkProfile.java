package com.finchpost.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.fetch.IdleLimitingTransport;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A parsed {@code client.json}: everything about a client that is expensive to create. Immutable and shareable. */
public record NetworkProfile(
        ClientConfig config, TrustRoot trustRoot, NodeDirectory directory, ClientTls tls, AddressPolicy addressPolicy) {
    /** Throws {@link IllegalArgumentException} naming the invalid member of {@code config}. */
    public static NetworkProfile of(ClientConfig config) {
        List<NodeAddress> mirrors = config.listMirrorsAndShields();
        checkArgument(!config.origins().isEmpty() || !mirrors.isEmpty(), "origins and mirrors are both empty");
        return new NetworkProfile(
                config,
                config.decodeTrustRoot(),
                new NodeDirectory(
                        config.origins(),
                        mirrors,
                        config.shields().stream().map(NodeAddress::url).collect(Collectors.toSet()),
                        Set.of(),
                        Map.of()),
                ClientTls.create(config.caCertificate()),
                // Volunteers chose the mirrors' URLs, so only the origin's are exempt.
                AddressPolicy.of(
                        config.permitsPrivateAddresses(),
                        config.origins().stream().map(NodeAddress::url).toList()));
    }

    public HttpTransport createTransport(EventLoops eventLoops, ChannelCustomizer customizer) {
        return new IdleLimitingTransport(() -> new NettyTransport(eventLoops, tls, addressPolicy, customizer));
    }
}
