package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class ConnectionAdmissionTest extends ServerFixture {
    private static final String CONNECTIONS = "finchpost_http_connections";

    /** {@code ProcessorSchedulerTest} has the same burst with a limit of 1 s, on a simulated clock. */
    @Test
    void saturatedEventLoopAnswersOrRefusesInTime() throws Exception {
        // Stands for the cost of a handshake. All 200 would take 20 s.
        HttpServer server = startServer(ServerConfig.ofLoopback(0), createSlowRuntime(100));

        // Loads the classes of both sides.
        assertThat(sendGet(createBrowserTransport("127.0.0.2"), server, "/hello")
                        .join()
                        .status())
                .isEqualTo(200);
        var outcomes = Stream.generate(this::createTransport).limit(200).toList().stream()
                .map(transport -> transport
                        .send(HttpRequest.get(server.getLocalUrl() + "/hello").withTimeout(Duration.ofSeconds(6)))
                        .handle((_, failure) -> failure instanceof TransportException e
                                ? e.getReason().name()
                                : "ANSWERED"))
                .toList();

        assertThat(outcomes)
                .extracting(CompletableFuture::join)
                .contains("ANSWERED")
                .doesNotContain("TIMEOUT");
    }

    /** A dropped SYN would delay its client by 1 s. */
    @Test
    void burstOfConnectionsIsEstablishedWhileTheEventLoopIsBusy() throws Exception {
        NodeRuntime busyRuntime = closeAfterTest(NodeRuntime.create(EventLoops.create(1)));
        HttpServer server = startServer(ServerConfig.ofLoopback(0), busyRuntime);
        var blockedLoop = new CompletableFuture<Boolean>();
        var burstEnd = new CompletableFuture<Boolean>();
        busyRuntime.getScheduler().execute(() -> {
            blockedLoop.complete(true);
            burstEnd.join();
        });
        blockedLoop.join();
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 200; index++) {
                sockets.add(closeAfterTest(new Socket()));
                sockets.getLast()
                        .connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()), (int)
                                TIMEOUT.toMillis());
            }
        } finally {
            burstEnd.complete(true);
        }
        assertHelloIsServed(sockets.getLast());
    }

    @Test
    void writerConnectsWhileTheHandshakesOfOthersAreRefused() throws Exception {
        HttpServer server = startServer(createTlsConfig().withUplinkMbps(1.0));
        HttpRequest write =
                HttpRequest.post(server.getLocalUrl() + "/echo", new byte[1]).withTimeout(TIMEOUT);
        assertThat(createTransport().send(write).join().status()).isEqualTo(200);

        CompletableFuture<Void> writes = CompletableFuture.runAsync(
                () -> {
                    await().atMost(TIMEOUT)
                            .until(() -> server.getMetrics().getTotal("finchpost_http_refused_connections_total") > 0);
                    for (int index = 0; index < 10; index++) {
                        try (HttpTransport transport =
                                runtime.createTransport(authority.getCertificatePem(), AddressPolicy.ALLOW_PRIVATE)) {
                            assertThat(transport.send(write).join().status()).isEqualTo(200);
                        }
                    }
                },
                runtime.getExecutor());
        // Each is charged a handshake for its first byte, and as a new client precedes one that has been served.
        for (int index = 0; !writes.isDone(); index++) {
            openSocket(server, "127.1." + (index / 250 % 250) + "." + (1 + index % 250))
                    .getOutputStream()
                    .write(0x16);
            Thread.sleep(3);
        }
        writes.join();
    }

    @ParameterizedTest(name = "limited by the processor: {0}")
    @ValueSource(booleans = {false, true})
    void firstConnectionsOfAWriterAndAScraperDoNotCompeteWithAStampedeOfBrowsers(boolean isProcessorLimited)
            throws Exception {
        HttpServer server = isProcessorLimited
                ? startServer(createTlsConfig(), createSlowRuntime(10))
                : startServer(createTlsConfig().withUplinkMbps(1.0));
        // The JDK's TLS stands for a scraper that knows nothing about this server.
        SSLContext scraperTls = SSLContext.getInstance("TLS");
        scraperTls.init(
                null,
                ClientTls.createTrustManagers(authority.getCertificatePem()).getTrustManagers(),
                null);
        CompletableFuture<Void> operators = CompletableFuture.runAsync(
                () -> {
                    await().atMost(TIMEOUT)
                            .until(() ->
                                    server.getMetrics().getTotal("finchpost_http_refused_connections_total") > 300);
                    HttpRequest write = HttpRequest.post(server.getLocalUrl() + "/echo", new byte[1])
                            .withTimeout(TIMEOUT);
                    assertThat(createTransport().send(write).join().status()).isEqualTo(200);
                    for (int index = 1; index <= 5; index++) {
                        assertThat(scrapeMetrics(server, scraperTls, "127.0.3." + index))
                                .contains("finchpost_build_info");
                    }
                },
                runtime.getExecutor());
        for (int index = 0; !operators.isDone(); index++) {
            var _ = sendGet(
                    createBrowserTransport("127.1." + (index / 250 % 250) + "." + (1 + index % 250)), server, "/hello");
            Thread.sleep(3);
        }
        operators.join();
    }

    @Test
    void connectionsWithoutALookupAreEvictedFirstAndKnownClientsHaveAReserve() throws Exception {
        HttpServer server =
                startServer(ServerConfig.ofLoopback(0).withLimits(new ServerConfig.Limits(40, null, 600_000)));
        assertThat(exchangeRawText(server, "GET /healthz HTTP/1.0\r\n\r\n")).endsWith("ok\n");
        awaitMetric(server, CONNECTIONS, 0);
        List<Socket> lookupSockets = new ArrayList<>();
        for (int index = 1; index <= 35; index++) {
            lookupSockets.add(openSocket(server, "127.0.1." + index));
            assertHelloIsServed(lookupSockets.getLast());
        }
        Socket silent = openSocket(server, "127.0.2.1");
        awaitMetric(server, CONNECTIONS, 36);
        Thread.sleep(1100);

        assertHelloIsServed(openSocket(server, "127.0.2.2"));
        assertThat(silent.getInputStream().read()).isEqualTo(-1);
        for (Socket socket : lookupSockets) {
            assertHelloIsServed(socket);
        }

        awaitMetric(server, CONNECTIONS, 36);
        assertHelloIsServed(openSocket(server, "127.0.2.3"));
        assertHelloIsServed(openSocket(server, "127.0.2.4"));
        assertThat(openSocket(server, "127.0.2.5").getInputStream().read()).isEqualTo(-1);
        assertThat(exchangeRawText(server, "GET /healthz HTTP/1.0\r\n\r\n")).endsWith("ok\n");
    }

    @Test
    void closeParameterEndsAnHttp1Connection() throws Exception {
        assertThat(exchangeRawText(startServer(ServerConfig.ofLoopback(0)), "GET /hello?close=1 HTTP/1.1\r\n\r\n"))
                .endsWith("hello");
    }

    @Test
    void closeParameterEndsOnlyAConnectionWithoutLookups() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        HttpTransport transport = createTransport();
        assertThat(sendGet(transport, server, "/hello?a=b&close=1").join().getBodyText())
                .isEqualTo("hello");
        awaitMetric(server, CONNECTIONS, 0);

        HttpTransport browser = createTransport();
        for (String target : List.of("/hello", "/hello?close=1", "/hello", "/hello")) {
            assertThat(sendGet(browser, server, target).join().status()).isEqualTo(200);
        }
        awaitMetric(server, "finchpost_http_accepted_connections_total", 2);
    }

    private NodeRuntime createSlowRuntime(int readMillis) {
        return closeAfterTest(NodeRuntime.create(EventLoops.create(1)))
                .withServerCustomizer((channel, _) -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object message) throws InterruptedException {
                        Thread.sleep(readMillis);
                        context.fireChannelRead(message);
                    }
                }));
    }

    private static String scrapeMetrics(HttpServer server, SSLContext tls, String sourceAddress) {
        try (Socket socket = tls.getSocketFactory()
                .createSocket(
                        InetAddress.getLoopbackAddress(), server.getPort(), InetAddress.ofLiteral(sourceAddress), 0)) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.getOutputStream().write("GET /metrics HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertHelloIsServed(Socket socket) throws IOException {
        socket.getOutputStream().write("GET /hello HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        StringBuilder response = new StringBuilder();
        while (!response.toString().endsWith("hello")) {
            int character = socket.getInputStream().read();
            assertThat(character).isNotNegative();
            response.append((char) character);
        }
    }
}
