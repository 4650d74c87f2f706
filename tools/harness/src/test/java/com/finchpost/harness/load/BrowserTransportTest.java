package com.finchpost.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.harness.cluster.Polling;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.tls.CertificateAuthority;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.LoopbackPorts;
import com.finchpost.transport.ProgressListener;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrowserTransportTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int BODY_BYTES = 50_000;

    private final EventLoops eventLoops = EventLoops.create(1);
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final BlockingQueue<Channel> channels = new LinkedBlockingQueue<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicLong receivedBytes = new AtomicLong();
    private volatile CompletableFuture<Boolean> connectAllowed = CompletableFuture.completedFuture(true);
    private volatile CompletableFuture<Boolean> responseAllowed = CompletableFuture.completedFuture(true);
    private HttpServer server;
    private BrowserTransport transport;
    private HttpRequest request;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        String address = "127.0.0.1:" + LoopbackPorts.findFreePort();
        CertificateAuthority authority = CertificateAuthority.create("test");
        ServerConfig.Tls tls = authority.issueCertificate(
                List.of("127.0.0.1"), directory.resolve("certificate.pem"), directory.resolve("key.pem"));
        server = HttpServer.create(ServerConfig.of(address).withTls(tls), directory, runtime);
        server.getRouter().get("/page", TrafficClass.CLIENT, _ -> {
            requestCount.incrementAndGet();
            return responseAllowed.thenApply(_ -> Response.ofBinary(new byte[BODY_BYTES]));
        });
        server.start();
        request = HttpRequest.get("https://" + address + "/page").withTimeout(TIMEOUT);
        transport = new BrowserTransport(
                eventLoops,
                ClientTls.create(authority.getCertificatePem()),
                AddressPolicy.ALLOW_PRIVATE,
                (channel, _) -> {
                    channel.pipeline().addLast(new ObservingHandler());
                    channels.add(channel);
                });
    }

    @AfterEach
    void stopServer() throws IOException {
        transport.close();
        eventLoops.close();
        server.close(Duration.ZERO);
        runtime.close();
    }

    @Test
    void callerLearnsOfTheResponseButNotOfTheConnection() throws Exception {
        List<String> events = new CopyOnWriteArrayList<>();

        transport.fetchResponse(request.withProgress(new ProgressListener() {
            @Override
            public void onConnected() {
                events.add("connected");
            }

            @Override
            public void onResponseStarted() {
                events.add("response");
            }
        }));

        assertThat(events).containsExactly("response");
        assertThat(transport.isConnected(request.url())).isFalse();
    }

    @Test
    void cancelledRequestCompletesItsHandshakeAndIsNotSent() throws Exception {
        connectAllowed = new CompletableFuture<>();
        var cancelled = transport.send(request);
        Channel channel = channels.take();

        cancelled.cancel(false);
        channel.eventLoop().submit(() -> connectAllowed.complete(true)).get();

        Polling.waitUntil("the server's certificate", TIMEOUT, () -> receivedBytes.get() > 0);
        transport.fetchResponse(request);
        assertThat(channels).isEmpty();
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void cancelledRequestCompletesItsDownload() throws Exception {
        responseAllowed = new CompletableFuture<>();
        var cancelled = transport.send(request);
        Polling.waitUntil("the request", TIMEOUT, () -> requestCount.get() == 1);

        cancelled.cancel(false);
        // A reset of the first stream would reach the server before this request.
        transport.fetchResponse(HttpRequest.get(request.url() + "/unknown").withTimeout(TIMEOUT));
        responseAllowed.complete(true);

        Polling.waitUntil("the body", TIMEOUT, () -> receivedBytes.get() > BODY_BYTES);
    }

    @Test
    void connectionClosesAfterTenIdleMinutes() throws Exception {
        transport.fetchResponse(request);
        Channel channel = channels.take();

        assertThat(transport.skipIdleTime(Duration.ofMinutes(6))).isEqualTo(ClientClass.WARM);
        transport.fetchResponse(request);
        assertThat(transport.skipIdleTime(Duration.ofMinutes(6))).isEqualTo(ClientClass.WARM);
        assertThat(channel.isOpen()).isTrue();

        assertThat(transport.skipIdleTime(Duration.ofMinutes(6))).isEqualTo(ClientClass.COLD);
        Polling.waitUntil("the connection to close", TIMEOUT, () -> !channel.isOpen());
    }

    private final class ObservingHandler extends ChannelDuplexHandler {
        @Override
        public void connect(
                ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
            var _ = connectAllowed.thenRun(() -> {
                var _ = context.connect(remote, local, promise);
            });
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            receivedBytes.addAndGet(((ByteBuf) message).readableBytes());
            context.fireChannelRead(message);
        }
    }
}
