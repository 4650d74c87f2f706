package com.finchpost.origin.config;

import com.finchpost.consensus.Member;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.server.ServerConfig;
import org.jspecify.annotations.Nullable;

/**
 * One origin node in a {@link NetworkSpec}.
 *
 * @param url the base URL for clients, mirrors and writers
 * @param peerAddress the {@code host:port} at which the other origin nodes reach this one
 * @param peerListen the {@code host:port} to bind for them; {@code peerAddress} by default
 * @param runtimeDirectory a directory on tmpfs that survives a process restart; under {@code /dev/shm} by default
 */
public record NodeSpec(
        String id,
        String region,
        String url,
        ServerConfig server,
        String peerAddress,
        @Nullable String peerListen,
        @Nullable String runtimeDirectory) {
    public NodeSpec {
        url = new NodeAddress(id, url, region, 1).url();
        AdvertisedUrl.checkSyntax(url);
        var _ = new Member(id, peerAddress);
    }

    public NodeAddress toAddress() {
        return new NodeAddress(id, url, region, 1);
    }

    public Member toMember() {
        return new Member(id, peerAddress);
    }
}
