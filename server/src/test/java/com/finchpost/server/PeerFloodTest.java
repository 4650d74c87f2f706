package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server inserts frames into a connection that this node has opened. */
class PeerFloodTest extends ServerFixture {
    private static final String PING = "0000080600000000000000000000000000";
    private static final String PING_ACK = "0000080601000000000000000000000000";
    private static final String PRIORITY = "0000050200000000030000000000";
    private static final String WINDOW_UPDATE = "00000408000000000000000001";
    private static final String UNKNOWN_TYPE = "000001ee000000000000";
    private static final String SETTINGS = "000000040000000000";
    private static final String DATA_ON_CLOSED_STREAM = "00000100000000000300";

    @ParameterizedTest
    @ValueSource(strings = {PING, SETTINGS, DATA_ON_CLOSED_STREAM})
    void floodCausesFewReplies(String frame) throws IOException {
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        HttpServer peer = startServer(
                ServerConfig.ofLoopback(0), runtime.withServerCustomizer((channel, _) -> accepted.complete(channel)));
        HttpServer node = startServer(ServerConfig.ofLoopback(0));
        HttpTransport transport = node.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
        assertThat(sendGet(transport, peer, "/hello").join().status()).isEqualTo(200);

        accepted.join()
                .pipeline()
                .firstContext()
                .writeAndFlush(encodeFrames(frame, 3000))
                .awaitUninterruptibly();

        // The response follows the flood, or arrives on a new connection.
        assertThat(sendGet(transport, peer, "/hello").join().status()).isEqualTo(200);
        assertThat(node.getTrafficMeter().getSentBytes()).isLessThan(2500);
    }

    @ParameterizedTest
    @ValueSource(strings = {PING, PING_ACK, PRIORITY, WINDOW_UPDATE, UNKNOWN_TYPE, DATA_ON_CLOSED_STREAM})
    void floodOverTlsByAPeerThatReadsNothingIsNotConsumed(String frame) throws IOException {
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        HttpServer peer = startServer(
                createTlsConfig(), runtime.withServerCustomizer((channel, _) -> accepted.complete(channel)));
        HttpServer node = startServer(ServerConfig.ofLoopback(0));
        HttpTransport transport = node.createTransport(authority.getCertificatePem(), AddressPolicy.ALLOW_PRIVATE);
        assertThat(sendGet(transport, peer, "/hello").join().status()).isEqualTo(200);
        Channel channel = accepted.join();
        channel.config().setAutoRead(false);
        ChannelHandlerContext aboveTls = channel.pipeline().context(Http2ConnectionHandler.class);

        for (int batch = 0; batch < 1000 && channel.isActive(); batch++) {
            aboveTls.writeAndFlush(encodeFrames(frame, 4000)).awaitUninterruptibly();
        }

        // The peer can see the reset before the node's close listener has run.
        await().atMost(Duration.ofSeconds(2)).until(() -> !transport.isConnected(peer.getLocalUrl()));
        assertThat(node.getTrafficMeter().getReceivedBytes()).isLessThan(2 << 20);
    }

    @Test
    void responseInFlightAtCancellationKeepsTheConnection() throws IOException {
        HttpServer peer = startServer(ServerConfig.ofLoopback(0));
        CompletableFuture<Channel> opened = new CompletableFuture<>();
        HttpTransport transport = closeAfterTest(runtime.withClientCustomizer((channel, _) -> opened.complete(channel))
                .createTransport(null, AddressPolicy.ALLOW_PRIVATE));
        CompletableFuture<Response> response = new CompletableFuture<>();
        peer.getRouter().get("/large", TrafficClass.CLIENT, _ -> response);
        var call = transport.send(HttpRequest.get(peer.getLocalUrl() + "/large")
                .withTimeout(TIMEOUT)
                .withMaxResponseBytes(4 << 20));
        awaitMetric(peer, "finchpost_http_active_requests", 1);
        opened.join().config().setAutoRead(false);
        response.complete(Response.ofBinary(new byte[4 << 20]));
        await().atMost(TIMEOUT).until(() -> peer.getTrafficMeter().getSentBytes() > 512 * 1024);

        call.cancel(false);
        opened.join().config().setAutoRead(true);

        assertThat(sendGet(transport, peer, "/hello").join().status()).isEqualTo(200);
        awaitMetric(peer, "finchpost_http_accepted_connections_total", 1);
    }

    private static ByteBuf encodeFrames(String frame, int frameCount) {
        return Unpooled.wrappedBuffer(HexFormat.of().parseHex(frame.repeat(frameCount)));
    }
}
