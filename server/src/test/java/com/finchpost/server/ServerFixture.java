package com.finchpost.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.server.tls.CertificateAuthority;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import com.finchpost.transport.TransportException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts servers and clients on loopback, and closes them after each test. */
abstract class ServerFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    Path directory;

    final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    CertificateAuthority authority;
    private @Nullable ClientTls lookupTls;

    @BeforeEach
    void createAuthority() throws IOException {
        authority = CertificateAuthority.create("test authority");
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        runtime.close();
    }

    <T extends AutoCloseable> T closeAfterTest(T resource) {
        resources.addFirst(resource);
        return resource;
    }

    ServerConfig createTlsConfig() throws IOException {
        return ServerConfig.ofLoopback(0)
                .withTls(authority.issueCertificate(
                        List.of("127.0.0.1"), directory.resolve("certificate.pem"), directory.resolve("key.pem")));
    }

    HttpServer startServer(ServerConfig config) throws IOException {
        return startServer(config, runtime);
    }

    /** Starts a server with {@code GET /hello} and {@code POST /echo}, which accepts 4 MiB. */
    HttpServer startServer(ServerConfig config, NodeRuntime nodeRuntime) throws IOException {
        HttpServer server = HttpServer.create(config, directory, nodeRuntime);
        closeAfterTest(() -> server.close(Duration.ZERO));
        server.getRouter()
                .get("/hello", TrafficClass.CLIENT, Handler.ofImmediate(request -> Response.ofText(200, "hello")));
        server.getRouter()
                .post(
                        "/echo",
                        TrafficClass.WRITE,
                        4 << 20,
                        Handler.ofBlocking(runtime.getExecutor(), request -> Response.ofBinary(request.body())));
        server.start();
        return server;
    }

    HttpTransport createTransport() {
        return closeAfterTest(runtime.createTransport(authority.getCertificatePem(), AddressPolicy.ALLOW_PRIVATE));
    }

    /** Returns a transport with the TLS fingerprint of lookups, whose connections come from {@code sourceAddress}. */
    HttpTransport createBrowserTransport(String sourceAddress) {
        if (lookupTls == null) {
            lookupTls = ClientTls.create(authority.getCertificatePem());
        }
        var source = new InetSocketAddress(InetAddress.ofLiteral(sourceAddress), 0);
        ChannelCustomizer binder = (channel, _) -> channel.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                var _ = context.connect(remote, source, promise);
            }
        });
        return closeAfterTest(
                new NettyTransport(runtime.getEventLoops(), lookupTls, AddressPolicy.ALLOW_PRIVATE, binder));
    }

    /** Opens a plain connection from {@code sourceAddress}, any address in 127.0.0.0/8. */
    Socket openSocket(HttpServer server, String sourceAddress) throws IOException {
        Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), server.getPort(), InetAddress.ofLiteral(sourceAddress), 0);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return closeAfterTest(socket);
    }

    /** Sends {@code request} on a new plain connection, and returns what arrives until the server closes it. */
    String exchangeRawText(HttpServer server, String request) throws IOException {
        Socket socket = openSocket(server, "127.0.0.1");
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    static CompletableFuture<HttpResponse> sendGet(HttpTransport transport, HttpServer server, String target) {
        return transport.send(HttpRequest.get(server.getLocalUrl() + target).withTimeout(TIMEOUT));
    }

    static TransportException awaitFailure(CompletableFuture<HttpResponse> response) {
        Throwable failure = response.handle((result, error) -> error).join();
        assertThat(failure).isInstanceOf(TransportException.class);
        return (TransportException) failure;
    }

    static void awaitMetric(HttpServer server, String name, double expected) {
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .untilAsserted(() ->
                        assertThat(server.getMetrics().getTotal(name)).as(name).isEqualTo(expected));
    }
}
