package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.SplitHeader;
import com.finchpost.transport.TransportException.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.traffic.ChannelTrafficShapingHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests split responses, with the transport's bulk requests and with single requests for parts. */
@Tag("integration")
class BulkTransferTest extends ServerFixture {
    private static final int PART_BYTES = SplitHeader.MIN_PART_BYTES;

    private final byte[] body = new byte[1_000_000];
    private final AtomicInteger handlerCallCount = new AtomicInteger();
    private HttpServer server;
    private HttpTransport transport;

    @BeforeEach
    void startBulkServer() throws IOException {
        new Random(1).nextBytes(body);
        server = startServer(createTlsConfig());
        server.getRouter().post("/bulk", TrafficClass.REPAIR, 16, Handler.ofImmediate(_ -> {
            handlerCallCount.incrementAndGet();
            return Response.ofBinary(Arrays.copyOf(body, 7), new byte[0], Arrays.copyOfRange(body, 7, body.length))
                    .withHeader("x-test", "kept");
        }));
        transport = createTransport();
    }

    @Test
    void splitResponseArrivesWholeAndIsChargedOnce() {
        HttpResponse response = transport.send(createRequest().asBulk(TIMEOUT)).join();
        assertThat(response.body()).isEqualTo(body);
        assertThat(response.headers())
                .containsEntry("x-test", "kept")
                .containsEntry("content-length", "1000000")
                .doesNotContainKey(SplitHeader.NAME);
        assertThat(handlerCallCount).hasValue(1);
        assertThat(server.getMetrics().getTotal("finchpost_http_requests_total"))
                .isGreaterThan(1);
        awaitMetric(server, "finchpost_http_response_bytes_total", body.length);
        awaitRelease();
    }

    @Test
    void slowConnectionGetsParallelOnes() throws IOException {
        ChannelCustomizer throttle =
                (channel, _) -> channel.pipeline().addLast(new ChannelTrafficShapingHandler(200_000, 0, 10));
        HttpServer slowServer = startServer(createTlsConfig(), runtime.withServerCustomizer(throttle));
        HttpRequest request = HttpRequest.post(slowServer.getLocalUrl() + "/echo", body)
                .withTimeout(TIMEOUT)
                .asBulk(TIMEOUT);
        assertThat(transport.send(request).join().body()).isEqualTo(body);
        assertThat(slowServer.getMetrics().getTotal("finchpost_http_accepted_connections_total"))
                .isGreaterThan(1);
        transport.closeConnections();
        awaitMetric(slowServer, "finchpost_http_connections", 0);
    }

    @Test
    void partsOfAClosedAdditionalConnectionAreRequestedAgain() throws IOException {
        AtomicInteger connectionCount = new AtomicInteger();
        AtomicInteger closedCount = new AtomicInteger();
        ChannelCustomizer link = (channel, _) -> channel.pipeline()
                .addLast(
                        connectionCount.incrementAndGet() == 1
                                ? new ChannelTrafficShapingHandler(200_000, 0, 10)
                                : new ChannelInboundHandlerAdapter() {
                                    private int readBytes;

                                    @Override
                                    public void channelRead(ChannelHandlerContext context, Object message) {
                                        readBytes += ((ByteBuf) message).readableBytes();
                                        // Longer than the preface, so it has a request.
                                        if (readBytes > 100 && context.channel().isActive()) {
                                            closedCount.incrementAndGet();
                                            var _ = context.close();
                                        }
                                        ReferenceCountUtil.release(message);
                                    }
                                });
        HttpServer busyServer = startServer(ServerConfig.ofLoopback(0), runtime.withServerCustomizer(link));
        HttpRequest request =
                HttpRequest.post(busyServer.getLocalUrl() + "/echo", body).withTimeout(TIMEOUT);
        assertThat(transport.send(request.asBulk(TIMEOUT)).join().body()).isEqualTo(body);
        assertThat(closedCount).hasPositiveValue();
    }

    @Test
    void partsAddUpToAtMostTheKeptRange() {
        SplitHeader kept = requestSplit();
        assertThat(server.getMetrics().getTotal("finchpost_http_memory_bytes")).isGreaterThan(body.length);
        assertThat(fetchPart(kept.id(), body.length - 1, 2).status()).isEqualTo(404);
        assertThat(fetchPart("0", PART_BYTES, 1).status()).isEqualTo(404);
        assertThat(fetchPart(kept.id(), -1, 1).status()).isEqualTo(400);
        assertThat(fetchPart(kept.id(), PART_BYTES, 600_000).body())
                .isEqualTo(Arrays.copyOfRange(body, PART_BYTES, PART_BYTES + 600_000));
        assertThat(fetchPart(kept.id(), PART_BYTES, 600_000).status()).isEqualTo(404);
    }

    @Test
    void abandonedResponsesLeaveMemoryForLargePages() throws IOException {
        server = startServer(ServerConfig.ofLoopback(0));
        server.getMemoryBudget().setLimit(16 << 20);
        server.getRouter()
                .get("/bulk", TrafficClass.REPAIR, _ -> Response.ofBinary(body).toFuture());
        server.getRouter()
                .get(
                        "/page",
                        TrafficClass.CLIENT,
                        _ -> Response.ofBinary(new byte[4 << 20]).toFuture());
        for (int index = 1; index <= 20; index++) {
            Socket socket = openSocket(server, "127.0.1." + index);
            String request = "GET /bulk HTTP/1.0\r\n" + SplitHeader.PART_BYTES_NAME + ": " + PART_BYTES + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
        }
        assertThat(exchangeRawText(server, "GET /page HTTP/1.0\r\n\r\n").substring(0, 12))
                .isEqualTo("HTTP/1.1 200");
    }

    @Test
    void requestForNoBytesReleasesTheResponse() {
        SplitHeader kept = requestSplit();
        assertThat(fetchPart(kept.id(), 0, 0).status()).isEqualTo(200);
        assertThat(fetchPart(kept.id(), PART_BYTES, 1).status()).isEqualTo(404);
        awaitRelease();
    }

    @Test
    void oversizedResponseFailsAndIsReleased() {
        HttpRequest request = createRequest().withMaxResponseBytes(body.length - 1);
        assertThat(awaitFailure(transport.send(request.asBulk(TIMEOUT))).getReason())
                .isEqualTo(Reason.RESPONSE_TOO_LARGE);
        awaitRelease();
    }

    @Test
    void silentServerFailsAtTheStallTimeout() {
        server.getRouter().get("/silent", TrafficClass.SYNC, _ -> new CompletableFuture<>());
        HttpRequest request = HttpRequest.get(server.getLocalUrl() + "/silent").withTimeout(TIMEOUT);
        assertThat(awaitFailure(transport.send(request.asBulk(Duration.ofMillis(100)))))
                .hasMessageEndingWith("no response data for 100 ms");
    }

    /** A streamed body is never split, like every response of release 0.6.0. */
    @Test
    void progressOutlastsTheStallTimeout() {
        AtomicInteger chunkCount = new AtomicInteger();
        BodyStream stream = () -> new CompletableFuture<byte[]>()
                .completeOnTimeout(new byte[chunkCount.incrementAndGet() <= 150 ? 1 : 0], 20, TimeUnit.MILLISECONDS);
        server.getRouter()
                .get("/slow", TrafficClass.SYNC, Handler.ofImmediate(_ -> Response.ofStream("text/plain", stream)));
        HttpRequest request = HttpRequest.get(server.getLocalUrl() + "/slow").withTimeout(TIMEOUT);
        assertThat(transport.send(request.asBulk(Duration.ofSeconds(2))).join().body())
                .hasSize(150);
    }

    @ParameterizedTest
    @CsvSource({"nonsense, 131072", "0 5 100, 5", "0 131072 0, 131072", "0 131072 100, 131072", "0 131072 100, 9"})
    void falseSplitFailsTheRequest(String headerValue, int firstPartBytes) {
        BodyStream stream = new BodyStream() {
            private boolean sent;

            @Override
            public CompletableFuture<byte[]> readChunk() {
                byte[] chunk = new byte[sent ? 0 : firstPartBytes];
                sent = true;
                return CompletableFuture.completedFuture(chunk);
            }
        };
        server.getRouter()
                .get(
                        "/false",
                        TrafficClass.SYNC,
                        Handler.ofImmediate(_ ->
                                Response.ofStream("text/plain", stream).withHeader(SplitHeader.NAME, headerValue)));
        HttpRequest request = HttpRequest.get(server.getLocalUrl() + "/false").withTimeout(TIMEOUT);
        assertThat(awaitFailure(transport.send(request.asBulk(TIMEOUT))).getReason())
                .isEqualTo(Reason.CONNECTION_LOST);
    }

    private HttpRequest createRequest() {
        return HttpRequest.post(server.getLocalUrl() + "/bulk", new byte[1]).withTimeout(TIMEOUT);
    }

    private SplitHeader requestSplit() {
        HttpResponse response = transport
                .send(createRequest().withHeader(SplitHeader.PART_BYTES_NAME, Integer.toString(PART_BYTES)))
                .join();
        assertThat(response.body()).isEqualTo(Arrays.copyOf(body, PART_BYTES));
        return requireNonNull(SplitHeader.parseValue(requireNonNull(response.getHeader(SplitHeader.NAME))));
    }

    private HttpResponse fetchPart(String id, int offset, int length) {
        return transport
                .send(HttpRequest.get(server.getLocalUrl() + "/bulk")
                        .withHeader(SplitHeader.NAME, new SplitHeader(id, offset, length).formatValue())
                        .withTimeout(TIMEOUT))
                .join();
    }

    private void awaitRelease() {
        await().atMost(TIMEOUT)
                .until(() -> server.getMetrics().getTotal("finchpost_http_memory_bytes") < body.length / 2.0);
    }
}
