package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Only attempts to 127.0.0.1 reach the kernel. The others are intercepted, so no test needs IPv6. */
class ConnectorTest {
    private final List<String> attemptedHosts = new CopyOnWriteArrayList<>();
    private final List<Channel> interceptedChannels = new CopyOnWriteArrayList<>();

    @Test
    void familiesAlternateAndEveryFailureIsReported() {
        try (EventLoops eventLoops =
                        createEventLoops("127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6", "::1");
                HttpTransport transport =
                        createTransport(eventLoops, promise -> promise.setFailure(new ConnectException("no route")))) {
            assertThatThrownBy(() -> transport.fetchResponse(HttpRequest.get("http://node.test/")))
                    .hasMessageContainingAll(
                            "127.0.0.2: cannot connect: no route", "0:0:0:0:0:0:0:1: cannot", "127.0.0.6: cannot");
        }
        assertThat(attemptedHosts)
                .containsExactly("127.0.0.2", "0:0:0:0:0:0:0:1", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6");
    }

    /** The policy limits plain HTTP to loopback. */
    @Test
    void addressPolicyAppliesToEveryAddressOfARace() {
        try (EventLoops eventLoops = createEventLoops("127.0.0.2", "192.0.2.1", "2001:db8::1", "::1", "192.0.2.2");
                HttpTransport transport =
                        createTransport(eventLoops, promise -> promise.setFailure(new ConnectException("no route")))) {
            assertThatThrownBy(() -> transport.fetchResponse(HttpRequest.get("http://node.test/")))
                    .hasMessageContaining("no route");
        }
        assertThat(attemptedHosts).containsExactly("127.0.0.2", "0:0:0:0:0:0:0:1");
    }

    @Test
    void silentAddressesAreOvertakenAndThenClosed() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                EventLoops eventLoops = createEventLoops("127.0.0.2", "127.0.0.3", "127.0.0.4", "::1", "127.0.0.1");
                HttpTransport transport = createTransport(eventLoops, _ -> {})) {
            server.setSoTimeout(30_000);
            var _ = transport.send(
                    HttpRequest.get("http://node.test:" + server.getLocalPort()).withTimeout(Duration.ofSeconds(30)));
            try (Socket socket = server.accept()) {
                // The first byte of the HTTP/2 preface.
                assertThat(socket.getInputStream().read()).isEqualTo('P');
                assertThat(interceptedChannels).hasSize(4).noneMatch(Channel::isOpen);
            }
        }
    }

    private static EventLoops createEventLoops(String... addresses) {
        return new EventLoops(
                1, _ -> Stream.of(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new));
    }

    private HttpTransport createTransport(EventLoops eventLoops, Consumer<ChannelPromise> interceptor) {
        return new NettyTransport(
                eventLoops, ClientTls.create(null), AddressPolicy.ALLOW_PRIVATE, (channel, address) -> {
                    attemptedHosts.add(address.getAddress().getHostAddress());
                    if (!attemptedHosts.getLast().equals("127.0.0.1")) {
                        interceptedChannels.add(channel);
                        channel.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
                            @Override
                            public void connect(
                                    ChannelHandlerContext context,
                                    SocketAddress remote,
                                    SocketAddress local,
                                    ChannelPromise promise) {
                                interceptor.accept(promise);
                            }
                        });
                    }
                });
    }
}
