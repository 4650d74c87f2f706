package com.finchpost.consensus.peer;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.PeerTls;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.InsecureChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.InsecureServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.ServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.TlsServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettySslContextChannelCredentials;
import org.jspecify.annotations.Nullable;

/** Mutual TLS, or plaintext on loopback only. */
public final class PeerCredentials {
    private PeerCredentials() {}

    public static void checkAddresses(LogConfig config) {
        checkAddress(config, config.listenAddress());
        config.members().forEach(member -> checkAddress(config, member.address()));
        config.dialOverrides().values().forEach(address -> checkAddress(config, address));
    }

    public static void checkAddress(LogConfig config, String address) {
        HostAndPort parsed = HostAndPort.fromString(address);
        checkArgument(parsed.hasPort(), "peer address '%s' has no port", address);
        String host = parsed.getHost();
        boolean loopback = InetAddresses.isInetAddress(host)
                ? InetAddresses.forString(host).isLoopbackAddress()
                : host.equals("localhost");
        checkArgument(
                loopback || config.tls() != null,
                "peer address %s is not a loopback address, so peer TLS is required",
                address);
    }

    static ServerCredentials loadForServer(@Nullable PeerTls tls) throws IOException {
        if (tls == null) {
            return InsecureServerCredentials.create();
        }
        return TlsServerCredentials.newBuilder()
                .keyManager(tls.certificate().toFile(), tls.privateKey().toFile())
                .trustManager(tls.caCertificate().toFile())
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
    }

    static ChannelCredentials loadForClient(@Nullable PeerTls tls) throws IOException {
        if (tls == null) {
            return InsecureChannelCredentials.create();
        }
        // TlsChannelCredentials would parse the key and create a context for each connection.
        return NettySslContextChannelCredentials.create(GrpcSslContexts.forClient()
                .keyManager(tls.certificate().toFile(), tls.privateKey().toFile())
                .trustManager(tls.caCertificate().toFile())
                .build());
    }
}
