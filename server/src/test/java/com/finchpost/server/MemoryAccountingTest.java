package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemoryAccountingTest extends ServerFixture {
    private static final String CHARGED_BYTES = "finchpost_http_memory_bytes";
    private static final String HTTP2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

    private HttpServer server;

    @BeforeEach
    void startSmallServer() throws IOException {
        server = startServer(ServerConfig.ofLoopback(0).withLimits(new ServerConfig.Limits(null, null, 600_000)));
        server.getMemoryBudget().setLimit(1 << 20);
    }

    @Test
    void handlerChargeBeyondTheShareBecomes429AndEveryChargeIsReleased() {
        server.getRouter().get("/load", TrafficClass.CLIENT, Handler.ofBlocking(runtime.getExecutor(), request -> {
            request.memory().charge(request.requireLongParameter("charge"));
            return Response.ofBinary(new byte[(int) request.getLongParameter("respond", 0)]);
        }));
        HttpTransport transport = createTransport();
        assertThat(sendGet(transport, server, "/load?charge=700000&respond=700000")
                        .join()
                        .status())
                .isEqualTo(200);
        for (String query : new String[] {"charge=900000", "charge=0&respond=900000"}) {
            HttpResponse refusal = sendGet(transport, server, "/load?" + query).join();
            assertThat(refusal.status()).isEqualTo(429);
            assertThat(refusal.getBodyText()).contains("memory");
        }
        transport.close();
        awaitMetric(server, CHARGED_BYTES, 0);
    }

    @Test
    void responseOfAnotherNodeIsChargedToTheClientWhileItArrives() throws IOException {
        HttpServer holder = startServer(ServerConfig.ofLoopback(0));
        holder.getRouter()
                .get(
                        "/large",
                        TrafficClass.CLIENT,
                        _ -> Response.ofBinary(new byte[900_000]).toFuture());
        HttpTransport outgoing = createTransport();
        CompletableFuture<CompletableFuture<HttpResponse>> forwarded = new CompletableFuture<>();
        server.getRouter().get("/forward", TrafficClass.CLIENT, request -> {
            forwarded.complete(outgoing.send(
                    HttpRequest.get(holder.getLocalUrl() + "/large").withMemory(request.memory())));
            return Response.ofNoContent().toFuture();
        });
        exchangeRawText(server, "GET /forward HTTP/1.0\r\n\r\n");
        assertThat(awaitFailure(forwarded.join()).getReason()).isEqualTo(TransportException.Reason.MEMORY_REFUSED);
        awaitMetric(server, CHARGED_BYTES, 0);
    }

    @Test
    void incompleteHttp2HeaderBlockIsCharged() throws IOException {
        Socket socket = openSocket(server, "127.0.0.1");
        socket.getOutputStream().write(HTTP2_PREFACE.getBytes(US_ASCII));
        // SETTINGS, its acknowledgement, and HEADERS of 16,000 bytes without END_HEADERS.
        socket.getOutputStream()
                .write(HexFormat.of().parseHex("000000040000000000" + "000000040100000000" + "003e80010000000001"));
        socket.getOutputStream().write(new byte[16_000]);
        await().atMost(TIMEOUT).until(() -> server.getMetrics().getTotal(CHARGED_BYTES) > 32_000);
        socket.close();
        awaitMetric(server, CHARGED_BYTES, 0);
    }

    @Test
    void unfinishedHeadsOfOneEventLoopIterationStayWithinTheBudget() throws Exception {
        List<Channel> channels = new CopyOnWriteArrayList<>();
        NodeRuntime singleLoop = closeAfterTest(NodeRuntime.create(EventLoops.create(1)));
        HttpServer target =
                startServer(server.getConfig(), singleLoop.withServerCustomizer((channel, _) -> channels.add(channel)));
        target.getMemoryBudget().setLimit(1 << 20);
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            sockets.add(openSocket(target, "127.0.0.2"));
            sockets.getLast().getOutputStream().write("GET /hello HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
            assertThat(sockets.getLast().getInputStream().read()).isPositive();
        }
        AtomicLong reachableBytes = new AtomicLong();
        AtomicLong peakBytes = new AtomicLong();
        CountDownLatch headsSent = new CountDownLatch(1);
        CountDownLatch loopBlocked = new CountDownLatch(1);
        var _ = singleLoop.getScheduler().submit(() -> {
            for (Channel channel : channels) {
                String decoderName =
                        channel.pipeline().context(HttpRequestDecoder.class).name();
                channel.pipeline().addBefore(decoderName, null, new DecoderInputCounter(reachableBytes, peakBytes));
            }
            loopBlocked.countDown();
            return headsSent.await(30, TimeUnit.SECONDS);
        });
        loopBlocked.await();
        String field = "a:b\r\n";
        for (Socket socket : sockets) {
            socket.getOutputStream().write(("GET /hello HTTP/1.1\r\n" + field.repeat(400)).getBytes(US_ASCII));
            socket.shutdownOutput();
        }
        headsSent.countDown();

        awaitMetric(target, CHARGED_BYTES, 0);
        // A decoded field takes 128 bytes of heap.
        assertThat(peakBytes.get() / field.length() * 128).isBetween(1L, 1L << 20);
    }

    /** Sums the input of all decoders that are still in a pipeline. */
    private static final class DecoderInputCounter extends ChannelInboundHandlerAdapter {
        private final AtomicLong reachableBytes;
        private final AtomicLong peakBytes;
        private long inputBytes;

        DecoderInputCounter(AtomicLong reachableBytes, AtomicLong peakBytes) {
            this.reachableBytes = reachableBytes;
            this.peakBytes = peakBytes;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int length = ((ByteBuf) message).readableBytes();
            inputBytes += length;
            peakBytes.accumulateAndGet(reachableBytes.addAndGet(length), Math::max);
            context.fireChannelRead(message);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            reachableBytes.addAndGet(-inputBytes);
        }
    }

    @Test
    void cancelledRequestStaysChargedUntilItsHandlerCompletes() throws IOException {
        HttpServer target =
                startServer(ServerConfig.ofLoopback(0).withLimits(new ServerConfig.Limits(null, null, 2000)));
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Response> response = new CompletableFuture<>();
        target.getRouter().post("/slow", TrafficClass.REPAIR, 100_000, _ -> {
            started.complete(null);
            return response;
        });
        HttpTransport transport = createTransport();
        var _ = transport.send(HttpRequest.post(target.getLocalUrl() + "/slow", new byte[100_000])
                .withTimeout(TIMEOUT));
        assertThat(started).succeedsWithin(TIMEOUT);
        transport.close();
        awaitMetric(target, "finchpost_http_active_requests", 0);

        assertThat(target.getMetrics().getTotal(CHARGED_BYTES)).isGreaterThan(108_000);
        response.complete(Response.ofNoContent());
        awaitMetric(target, CHARGED_BYTES, 0);
        awaitMetric(target, "finchpost_http_active_requests", 0);
    }

    @Test
    void connectionsBeyondTheShareAreClosed() throws IOException {
        for (int index = 0; index < 200; index++) {
            openSocket(server, "127.0.0.2");
        }
        awaitMetric(server, "finchpost_http_accepted_connections_total", 200);
        await().atMost(TIMEOUT).until(() -> server.getMetrics().getTotal("finchpost_http_connections") < 150);
        assertThat(server.getMetrics().getTotal(CHARGED_BYTES)).isLessThan(0.81 * (1 << 20));
    }

    @Test
    void pingFloodThatFillsTheUplinkIsDisconnected() throws IOException {
        HttpServer capped = startServer(ServerConfig.ofLoopback(0).withUplinkMbps(1.0));
        Socket socket = openSocket(capped, "127.0.0.2");
        socket.getOutputStream().write(HTTP2_PREFACE.getBytes(US_ASCII));
        socket.getOutputStream().write(HexFormat.of().parseHex("000000040000000000"));
        byte[] pings = HexFormat.of().parseHex("0000080600000000000000000000000000".repeat(100));
        try {
            for (int round = 0; round < 2000; round++) {
                socket.getOutputStream().write(pings);
                socket.getInputStream().skipNBytes(pings.length);
            }
        } catch (IOException _) {
            // The server has closed the connection.
        }
        // Two seconds of the uplink, of the 27 that were requested.
        assertThat(capped.getTrafficMeter().getSentBytes()).isLessThan(250_000);
    }
}
