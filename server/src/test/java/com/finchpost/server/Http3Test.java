package com.finchpost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.LoopbackPorts;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.quic.QuicStreamResetException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class Http3Test extends ServerFixture {
    private static final String CONNECTIONS = "finchpost_http_connections";
    private static final String ACTIVE_REQUESTS = "finchpost_http_active_requests";
    private static final String MEMORY = "finchpost_http_memory_bytes";

    @Test
    void servesRequestsAndReleasesEveryCharge() throws IOException {
        HttpServer server = startServer(createHttp3Config());
        Http3TestClient client = connect(server, "127.0.0.1");
        Http3TestClient.Call hello = client.sendGet("/hello");
        assertThat(hello.awaitText()).isEqualTo("hello");
        assertThat(hello.awaitHeaders().names())
                .map(CharSequence::toString)
                .contains("date", "content-length", "access-control-allow-origin");
        assertThat(client.startRequest("HEAD", "/hello", 0).awaitBody()).isEmpty();
        assertThat(client.sendGet("/absent").awaitStatus()).isEqualTo(404);
        assertThat(client.startRequest("POST", "/echo", 5 << 20).awaitStatus()).isEqualTo(413);
        for (int index = 0; index < 250; index++) {
            assertThat(client.sendGet("/hello").awaitStatus()).isEqualTo(200);
        }
        assertThat(server.getMetrics().getTotal(MEMORY)).isPositive();

        client.close();
        awaitMetric(server, CONNECTIONS, 0);
        awaitMetric(server, ACTIVE_REQUESTS, 0);
        awaitMetric(server, MEMORY, 0);
    }

    @Test
    void completesLargeExchangeAndRetiresConnectionNearItsMemoryShare() throws IOException {
        HttpServer server = startServer(createHttp3Config());
        Http3TestClient client = connect(server, "127.0.0.1");
        byte[] body = new byte[2 << 20];
        new Random(1).nextBytes(body);

        assertThat(client.startRequest("POST", "/echo", 0).endRequest(body).awaitBody())
                .isEqualTo(body);
        assertThat(client.connectionHandler.isGoAwayReceived()).isFalse();
        assertThat(server.getTrafficMeter().getSentBytes()).isGreaterThan(body.length);
        assertThat(server.getTrafficMeter().getReceivedBytes()).isGreaterThan(body.length);

        awaitMetric(server, ACTIVE_REQUESTS, 0);
        // One client is retired at 67% of the limit, and disconnected at 80%.
        server.getMemoryBudget().setLimit((long) (server.getMetrics().getTotal(MEMORY) / 0.73));
        assertThat(client.sendGet("/hello").awaitText()).isEqualTo("hello");
        await().atMost(TIMEOUT).until(client.connectionHandler::isGoAwayReceived);
        awaitMetric(server, CONNECTIONS, 0);
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored")
    void chargesDataBehindGapAsSmallestFragments() throws IOException {
        HttpServer server = startServer(createHttp3Config());
        AtomicInteger uploadPacketCount = new AtomicInteger(Integer.MIN_VALUE);
        Http3TestClient client = connect(server, "127.0.0.1", new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                boolean isFull = ((DatagramPacket) message).content().readableBytes() > 1000;
                int count = uploadPacketCount.addAndGet(isFull ? 1 : 0);
                // Only packets 2 to 4 of the upload arrive, and no retransmission.
                if (count == 1 || count > 4) {
                    ReferenceCountUtil.release(message);
                    promise.trySuccess();
                } else {
                    context.write(message, promise);
                }
            }
        });
        Http3TestClient.Call upload = client.startRequest("POST", "/echo", 10_000);
        awaitMetric(server, ACTIVE_REQUESTS, 1);
        double initialBytes = server.getMetrics().getTotal(MEMORY);

        uploadPacketCount.set(0);
        upload.endRequest(new byte[10_000]);
        await().atMost(TIMEOUT).until(() -> server.getMetrics().getTotal(MEMORY) > initialBytes + 3 * 1000 * 32);
    }

    @Test
    void streamsBodyAndResetsFailedOne() throws IOException {
        HttpServer server = startServer(createHttp3Config());
        addStreamRoute(server, "/complete", CompletableFuture.completedFuture(new byte[0]));
        addStreamRoute(server, "/failing", CompletableFuture.failedFuture(new IOException("read failed")));
        Http3TestClient client = connect(server, "127.0.0.1");

        assertThat(client.sendGet("/complete").awaitText()).isEqualTo("chunk");
        assertThatThrownBy(client.sendGet("/failing")::awaitBody).hasCauseInstanceOf(QuicStreamResetException.class);
        awaitMetric(server, ACTIVE_REQUESTS, 0);
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored")
    void discardsCancelledAndTruncatedUploads() throws IOException {
        HttpServer server = startServer(createHttp3Config());
        Http3TestClient client = connect(server, "127.0.0.1");
        Http3TestClient.Call cancelled = client.startRequest("POST", "/echo", 100);
        awaitMetric(server, ACTIVE_REQUESTS, 1);
        cancelled.stream.shutdownOutput(0);
        awaitMetric(server, ACTIVE_REQUESTS, 0);

        Http3TestClient.Call truncated =
                client.startRequest("POST", "/echo", 100).endRequest(new byte[99]);
        assertThatThrownBy(truncated::awaitBody).hasCauseInstanceOf(QuicStreamResetException.class);
        awaitMetric(server, ACTIVE_REQUESTS, 0);
    }

    @Test
    void advertisesHttp3OnlyIfConfigured() throws IOException {
        HttpTransport transport = createTransport();
        HttpServer server = startServer(createHttp3Config());
        assertThat(sendGet(transport, server, "/hello").join().headers())
                .containsEntry("alt-svc", "h3=\":" + server.getPort() + "\"");
        assertThat(connect(server, "127.0.0.1").sendGet("/hello").awaitHeaders().get("alt-svc"))
                .hasToString("h3=\":443\"");

        HttpServer tcpServer = startServer(createTlsConfig());
        assertThat(sendGet(transport, tcpServer, "/hello").join().headers()).doesNotContainKey("alt-svc");
    }

    @Test
    void doesNotAdvertiseHttp3ToFirefox() throws Exception {
        HttpRequest request = HttpRequest.get(startServer(createHttp3Config()).getLocalUrl() + "/hello")
                .withHeader("user-agent", "Mozilla/5.0 (X11; Linux x86_64; rv:153.0) Gecko/20100101 Firefox/153.0")
                .withTimeout(TIMEOUT);

        assertThat(createTransport().fetchResponse(request).headers()).doesNotContainKey("alt-svc");
    }

    @Test
    void appliesCustomizerToUdpSocket() throws IOException {
        CompletableFuture<Object> firstMessage = new CompletableFuture<>();
        var observer = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                firstMessage.complete(message);
                context.fireChannelRead(message);
            }
        };
        HttpServer server = startServer(
                createHttp3Config(),
                runtime.withServerCustomizer((channel, _) -> channel.pipeline().addLast(observer)));

        assertThat(connect(server, "127.0.0.1").sendGet("/hello").awaitText()).isEqualTo("hello");
        assertThat(firstMessage).isCompletedWithValueMatching(DatagramPacket.class::isInstance);
    }

    @Test
    void refusesToStartWithoutTlsOrUdpPort() throws IOException {
        assertThatThrownBy(() -> startServer(ServerConfig.ofLoopback(0).withHttp3(true)))
                .hasMessage("http3 is true, so it needs tls or acme");
        int port = LoopbackPorts.findFreePort();
        closeAfterTest(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        assertThatThrownBy(() -> startServer(createHttp3Config().withListen("127.0.0.1:" + port)))
                .isInstanceOf(BindException.class)
                .hasMessageStartingWith("cannot listen on UDP 127.0.0.1:" + port);
    }

    @Test
    void shedsRequestsAboveUplinkCap() throws IOException {
        HttpServer server = startServer(createHttp3Config().withUplinkMbps(1.0));
        server.getRouter()
                .get("/page", TrafficClass.CLIENT, Handler.ofImmediate(request -> Response.ofBinary(new byte[15_000])));
        Http3TestClient client = connect(server, "127.0.0.1");

        List<Http3TestClient.Call> calls = IntStream.range(0, 80)
                .mapToObj(index -> client.sendGet("/page"))
                .toList();
        assertThat(calls).map(Http3TestClient.Call::awaitStatus).containsOnly(200, 429);
    }

    @Test
    void limitsConnectionsOfOneClient() throws IOException {
        HttpServer server = startServer(createHttp3Config());
        server.getMemoryBudget().setLimit(1 << 20);
        for (int index = 0; index < 30; index++) {
            connect(server, "127.0.0.2").connected.awaitUninterruptibly();
        }

        await().atMost(TIMEOUT).until(() -> server.getMetrics().getTotal(CONNECTIONS) <= 17);
        assertThat(server.getMetrics().getTotal("finchpost_http_shed_connections_total"))
                .isPositive();
        assertThat(connect(server, "127.0.0.3").sendGet("/hello").awaitText()).isEqualTo("hello");
    }

    @Test
    void boundsAbandonedHandshakesAndAdmitsNewOnes() throws IOException {
        HttpServer server = startServer(createHttp3Config().withLimits(new ServerConfig.Limits(null, null, 120_000)));
        for (int index = 1; index <= 160; index++) {
            int attemptCount = index;
            connect(server, "127.0.0.2", new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    ReferenceCountUtil.release(message);
                }
            });
            await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() ->
                            server.getMetrics().getTotal("finchpost_http_accepted_connections_total") >= attemptCount);
        }

        awaitMetric(server, CONNECTIONS, 128);
        assertThat(server.getMetrics().getTotal(MEMORY)).isGreaterThan(128 * 1200 * 32);
        assertThat(connect(server, "127.0.0.3").sendGet("/hello").awaitText()).isEqualTo("hello");
    }

    @Test
    void finishesRequestInProgressAtShutdown() throws IOException {
        HttpServer server = startServer(createHttp3Config());
        CompletableFuture<Response> response = new CompletableFuture<>();
        server.getRouter().get("/slow", TrafficClass.CLIENT, request -> response);
        Http3TestClient client = connect(server, "127.0.0.1");
        Http3TestClient.Call call = client.sendGet("/slow");
        awaitMetric(server, ACTIVE_REQUESTS, 1);

        CompletableFuture<Void> closed = CompletableFuture.runAsync(() -> server.close(TIMEOUT), runtime.getExecutor());
        await().atMost(TIMEOUT).until(client.connectionHandler::isGoAwayReceived);
        response.complete(Response.ofText(200, "late"));
        assertThat(call.awaitText()).isEqualTo("late");
        assertThat(closed).succeedsWithin(TIMEOUT.dividedBy(2));
    }

    private ServerConfig createHttp3Config() throws IOException {
        return createTlsConfig().withHttp3(true);
    }

    private Http3TestClient connect(HttpServer server, String sourceAddress, ChannelHandler... socketHandlers) {
        return closeAfterTest(new Http3TestClient(
                runtime.getEventLoops().getGroup(), server.getPort(), sourceAddress, socketHandlers));
    }

    private static void addStreamRoute(HttpServer server, String path, CompletableFuture<byte[]> end) {
        Iterator<CompletableFuture<byte[]>> chunks = List.of(
                        CompletableFuture.completedFuture("chunk".getBytes(UTF_8)), end)
                .iterator();
        server.getRouter()
                .get(
                        path,
                        TrafficClass.CLIENT,
                        Handler.ofImmediate(request -> Response.ofStream("text/plain", chunks::next)));
    }
}
