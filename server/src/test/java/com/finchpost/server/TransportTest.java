package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.ProgressListener;
import com.finchpost.transport.TransportException;
import com.finchpost.transport.TransportException.Reason;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tests {@link NettyTransport}, here because it needs a server. */
@Tag("integration")
class TransportTest extends ServerFixture {
    @Test
    void requestsBeyondTheStreamLimitWaitOnTheSameConnection() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        CompletableFuture<Response> released = new CompletableFuture<>();
        server.getRouter()
                .get(
                        "/poll",
                        TrafficClass.SYNC,
                        request -> released.thenApply(ignored -> Response.ofText(200, request.query())));
        HttpTransport transport = createTransport();
        assertThat(transport.isConnected(server.getLocalUrl())).isFalse();
        var responses = IntStream.range(0, 1500)
                .mapToObj(index -> sendGet(transport, server, "/poll?" + index))
                .toList();
        awaitMetric(server, "finchpost_http_active_requests", 1024);
        released.complete(Response.ofNoContent());
        for (int index = 0; index < responses.size(); index++) {
            assertThat(responses.get(index).join().getBodyText()).isEqualTo(Integer.toString(index));
        }
        assertThat(transport.isConnected(server.getLocalUrl() + "/any?path")).isTrue();
        awaitMetric(server, "finchpost_http_accepted_connections_total", 1);
    }

    @Test
    void endlessAndOversizedBodiesFailButKeepTheConnection() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        server.getRouter()
                .get(
                        "/endless",
                        TrafficClass.CLIENT,
                        request -> Response.ofStream(
                                        "text/plain", () -> CompletableFuture.completedFuture(new byte[8192]))
                                .toFuture());
        server.getRouter()
                .get(
                        "/large",
                        TrafficClass.CLIENT,
                        request -> Response.ofBinary(new byte[(1 << 20) + 1]).toFuture());
        // Never ends either, but stops at 1.5 MiB. More data in flight would rightly exhaust the connection's
        // InputBudget.
        server.getRouter().get("/unfinished", TrafficClass.CLIENT, request -> {
            AtomicInteger chunkCount = new AtomicInteger();
            return Response.ofStream(
                            "text/plain",
                            () -> chunkCount.incrementAndGet() <= 192
                                    ? CompletableFuture.completedFuture(new byte[8192])
                                    : new CompletableFuture<>())
                    .toFuture();
        });
        HttpTransport transport = createTransport();
        for (int repetition = 0; repetition < 20; repetition++) {
            assertThat(awaitFailure(sendGet(transport, server, "/unfinished")).getReason())
                    .isEqualTo(Reason.RESPONSE_TOO_LARGE);
            assertThat(awaitFailure(sendGet(transport, server, "/large")).getReason())
                    .isEqualTo(Reason.RESPONSE_TOO_LARGE);
        }
        assertThat(sendGet(transport, server, "/hello").join().status()).isEqualTo(200);
        awaitMetric(server, "finchpost_http_active_requests", 0);
        awaitMetric(server, "finchpost_http_accepted_connections_total", 1);

        assertThat(awaitFailure(sendGet(transport, server, "/endless")).getReason())
                .isEqualTo(Reason.RESPONSE_TOO_LARGE);
        awaitMetric(server, "finchpost_http_active_requests", 0);
    }

    @Test
    void progressListenerSeesANewConnectionAndEachResponse() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        var events = new CopyOnWriteArrayList<String>();
        HttpRequest request = HttpRequest.get(server.getLocalUrl() + "/hello").withProgress(new ProgressListener() {
            @Override
            public void onConnected() {
                events.add("connected");
            }

            @Override
            public void onResponseStarted() {
                events.add("response");
            }
        });
        HttpTransport transport = createTransport();
        assertThat(transport.fetchResponse(request).status()).isEqualTo(200);
        assertThat(transport.fetchResponse(request).status()).isEqualTo(200);
        assertThat(events).containsExactly("connected", "response", "response");
    }

    @Test
    void timeoutCoversATricklingBody() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        Executor delayed = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);
        server.getRouter()
                .get(
                        "/trickle",
                        TrafficClass.CLIENT,
                        request -> Response.ofStream(
                                        "text/plain", () -> CompletableFuture.supplyAsync(() -> new byte[1], delayed))
                                .toFuture());
        HttpRequest request =
                HttpRequest.get(server.getLocalUrl() + "/trickle?q=private").withTimeout(Duration.ofMillis(500));
        TransportException failure = awaitFailure(createTransport().send(request));
        assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT);
        assertThat(failure).hasMessageContaining("500 ms").hasMessageNotContaining("private");
        awaitMetric(server, "finchpost_http_active_requests", 0);
    }

    @Test
    void cancellingManyRequestsClosesTheirStreamsOnly() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        server.getRouter()
                .get(
                        "/silent",
                        TrafficClass.CLIENT,
                        request -> Response.ofStream("text/plain", CompletableFuture::new)
                                .toFuture());
        HttpTransport transport = createTransport();
        var responses = IntStream.range(0, 1000)
                .mapToObj(index -> sendGet(transport, server, "/silent"))
                .toList();
        awaitMetric(server, "finchpost_http_active_requests", 1000);
        responses.forEach(response -> response.cancel(false));
        awaitMetric(server, "finchpost_http_active_requests", 0);
        assertThat(sendGet(transport, server, "/hello").join().status()).isEqualTo(200);
        awaitMetric(server, "finchpost_http_accepted_connections_total", 1);
    }

    @Test
    void silentPeerIsDetectedWhileALongPollToALivePeerContinues() throws Exception {
        AtomicBoolean dropInput = new AtomicBoolean();
        HttpServer dead = startServer(
                ServerConfig.ofLoopback(0),
                runtime.withServerCustomizer((channel, address) -> channel.pipeline()
                        .addLast(new ChannelInboundHandlerAdapter() {
                            @Override
                            public void channelRead(ChannelHandlerContext context, Object message) {
                                if (dropInput.get()) {
                                    ReferenceCountUtil.release(message);
                                } else {
                                    context.fireChannelRead(message);
                                }
                            }
                        })));
        HttpServer live = startServer(ServerConfig.ofLoopback(0));
        CompletableFuture<Response> pollResponse = new CompletableFuture<>();
        live.getRouter().get("/poll", TrafficClass.SYNC, request -> pollResponse);
        HttpTransport transport = createTransport();
        CompletableFuture<HttpResponse> poll = sendGet(transport, live, "/poll");
        awaitMetric(live, "finchpost_http_active_requests", 1);
        assertThat(sendGet(transport, dead, "/hello").join().status()).isEqualTo(200);

        dropInput.set(true);
        HttpRequest request =
                HttpRequest.post(dead.getLocalUrl() + "/echo", new byte[1]).withTimeout(TIMEOUT.multipliedBy(2));
        assertThat(awaitFailure(transport.send(request)).getReason()).isEqualTo(Reason.CONNECTION_LOST);
        assertThat(transport.isConnected(dead.getLocalUrl())).isFalse();
        pollResponse.complete(Response.ofNoContent());
        assertThat(poll.join().status()).isEqualTo(204);
        awaitMetric(live, "finchpost_http_accepted_connections_total", 1);
    }

    @Test
    void connectionClosedBeforeTlsIsDistinguishedFromARefusedOne() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var response = createTransport().send(HttpRequest.get("https://127.0.0.1:" + listener.getLocalPort()));
            listener.accept().close();
            assertThat(awaitFailure(response).getReason()).isEqualTo(Reason.HANDSHAKE_CLOSED);
        }
    }

    @Test
    void transportReconnectsAfterAServerRestart() throws Exception {
        HttpServer first = startServer(createTlsConfig());
        HttpTransport transport = createTransport();
        assertThat(sendGet(transport, first, "/hello").join().status()).isEqualTo(200);
        first.close(Duration.ZERO);
        assertThat(awaitFailure(sendGet(transport, first, "/hello")).getReason())
                .isEqualTo(Reason.CONNECT_FAILED);
        HttpServer second = startServer(createTlsConfig().withListen("127.0.0.1:" + first.getPort()));
        assertThat(sendGet(transport, second, "/hello").join().status()).isEqualTo(200);
    }

    @Test
    void onlyTheSameTransportResumesATlsSession() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        ToDoubleFunction<HttpTransport> measureSentBytes = transport -> {
            long before = server.getTrafficMeter().getSentBytes();
            assertThat(sendGet(transport, server, "/hello").join().status()).isEqualTo(200);
            transport.closeConnections();
            awaitMetric(server, "finchpost_http_connections", 0);
            return (double) (server.getTrafficMeter().getSentBytes() - before);
        };
        HttpTransport returning = createTransport();
        double fullHandshake = measureSentBytes.applyAsDouble(returning);
        // A resumed handshake omits the certificate and its signature, about 500 bytes.
        assertThat(measureSentBytes.applyAsDouble(createTransport())).isGreaterThan(fullHandshake - 200);
        assertThat(measureSentBytes.applyAsDouble(returning)).isLessThan(fullHandshake - 300);
    }

    @Test
    void untrustedCertificateAndWrongHostNameAreRefused() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        HttpTransport withoutAuthority = closeAfterTest(runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE));
        assertThat(awaitFailure(sendGet(withoutAuthority, server, "/hello")))
                .hasMessageContaining("TLS handshake failed");
        TransportException wrongName = awaitFailure(
                createTransport().send(HttpRequest.get("https://localhost:" + server.getPort() + "/hello")));
        assertThat(wrongName.getReason()).isEqualTo(Reason.CONNECT_FAILED);
        awaitMetric(server, "finchpost_http_accepted_connections_total", 2);
        awaitMetric(server, "finchpost_http_requests_total", 0);
    }

    @Test
    void privateAddressIsRefusedInEverySpellingUnlessItsUrlIsExempt() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        HttpTransport transport = closeAfterTest(runtime.createTransport(
                authority.getCertificatePem(), AddressPolicy.of(false, List.of(server.getLocalUrl()))));
        for (String host : List.of("localhost", "[::ffff:127.0.0.1]", "2130706433")) {
            assertThat(awaitFailure(transport.send(
                                    HttpRequest.get("https://" + host + ":" + server.getPort() + "/hello")))
                            .getReason())
                    .as(host)
                    .isEqualTo(Reason.ADDRESS_REFUSED);
        }
        assertThat(sendGet(transport, server, "/hello").join().status()).isEqualTo(200);
        awaitMetric(server, "finchpost_http_accepted_connections_total", 1);
    }

    @Test
    void malformedUrlFailsItsFuture() throws Exception {
        String authorityPart =
                "127.0.0.1:" + startServer(ServerConfig.ofLoopback(0)).getPort();
        for (String url : List.of(
                "",
                authorityPart,
                "ftp://" + authorityPart,
                "http://user@" + authorityPart,
                "http://" + authorityPart + "/a\r\nb: c")) {
            assertThat(awaitFailure(createTransport().send(HttpRequest.get(url)))
                            .getReason())
                    .as(url)
                    .isEqualTo(Reason.ADDRESS_REFUSED);
        }
    }

    @Test
    void closeFailsPendingAndLaterRequests() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        server.getRouter().get("/stall", TrafficClass.CLIENT, request -> new CompletableFuture<>());
        HttpTransport transport = createTransport();
        CompletableFuture<HttpResponse> pending = sendGet(transport, server, "/stall");
        awaitMetric(server, "finchpost_http_active_requests", 1);
        transport.close();
        assertThat(awaitFailure(pending).getReason()).isEqualTo(Reason.CLOSED);
        assertThat(awaitFailure(sendGet(transport, server, "/hello")).getReason())
                .isEqualTo(Reason.CLOSED);
        awaitMetric(server, "finchpost_http_connections", 0);
    }
}
