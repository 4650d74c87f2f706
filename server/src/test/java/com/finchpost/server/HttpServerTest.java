package com.finchpost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.finchpost.transport.ClientTls;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpServerTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bodiesOfAllSizesRoundTripOnOneConnection(boolean tls) throws Exception {
        HttpServer server = startServer(tls ? createTlsConfig() : ServerConfig.ofLoopback(0));
        HttpTransport transport = createTransport();
        Random random = new Random(1);
        List<CompletableFuture<Integer>> mismatches = new ArrayList<>();
        for (int size : new int[] {
            0, 1, 100, 16_383, 16_384, 16_385, 70_000, 1 << 20, 4 << 20, 4 << 20, 4 << 20, 4 << 20, 4 << 20
        }) {
            byte[] body = new byte[size];
            random.nextBytes(body);
            mismatches.add(transport
                    .send(HttpRequest.post(server.getLocalUrl() + "/echo", body)
                            .withMaxResponseBytes(size)
                            .withTimeout(TIMEOUT))
                    .thenApply(response -> Arrays.mismatch(response.body(), body)));
        }
        assertThat(mismatches).extracting(CompletableFuture::join).containsOnly(-1);
        awaitMetric(server, "finchpost_http_accepted_connections_total", 1);
        awaitMetric(server, "finchpost_http_active_requests", 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void jdkClientReadsPartsStreamsAndUploads(HttpClient.Version version) throws Exception {
        HttpServer server = startServer(createTlsConfig());
        server.getRouter()
                .get(
                        "/parts",
                        TrafficClass.CLIENT,
                        request -> Response.ofBinary(
                                        "ab".getBytes(UTF_8),
                                        new byte[0],
                                        "c".repeat(40_000).getBytes(UTF_8))
                                .toFuture());
        server.getRouter().get("/stream", TrafficClass.CLIENT, request -> {
            Iterator<String> chunks = List.of("one ", "two", "").iterator();
            return Response.ofStream(
                            "text/plain",
                            () -> CompletableFuture.supplyAsync(
                                    () -> chunks.next().getBytes(UTF_8)))
                    .toFuture();
        });
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                null,
                ClientTls.createTrustManagers(authority.getCertificatePem()).getTrustManagers(),
                null);
        try (HttpClient client =
                HttpClient.newBuilder().version(version).sslContext(context).build()) {
            Function<String, java.net.http.HttpRequest.Builder> builder =
                    path -> java.net.http.HttpRequest.newBuilder(URI.create(server.getLocalUrl() + path))
                            .timeout(TIMEOUT);
            var head = client.send(builder.apply("/parts").HEAD().build(), BodyHandlers.ofString());
            assertThat(head.headers().firstValue("content-length")).contains("40002");
            var parts = client.send(builder.apply("/parts").build(), BodyHandlers.ofString());
            assertThat(parts.version()).isEqualTo(version);
            assertThat(parts.body()).isEqualTo("ab" + "c".repeat(40_000));
            assertThat(parts.headers().firstValue("access-control-allow-origin"))
                    .contains("*");
            assertThat(client.send(builder.apply("/stream").build(), BodyHandlers.ofString())
                            .body())
                    .isEqualTo("one two");
            var upload = builder.apply("/echo")
                    .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[100_000])));
            assertThat(client.send(upload.build(), BodyHandlers.ofByteArray()).body())
                    .hasSize(100_000);
        }
    }

    @Test
    void ipv6LoopbackIsServedWithTls() throws Exception {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "the host lacks IPv6");
        ServerConfig.Tls files = authority.issueCertificate(
                List.of("::1"), directory.resolve("certificate.pem"), directory.resolve("key.pem"));
        HttpServer server = startServer(ServerConfig.of("[::1]:0").withTls(files));
        assertThat(server.getLocalUrl()).startsWith("https://[::1]:");
        assertThat(sendGet(createTransport(), server, "/hello").join().getBodyText())
                .isEqualTo("hello");
    }

    @Test
    void parametersAreDecodedAndBadOnesAreNamed() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        server.getRouter()
                .get(
                        "/items/{id}",
                        TrafficClass.CLIENT,
                        Handler.ofImmediate(request -> Response.ofText(
                                200,
                                request.getPathParameter("id") + "|" + request.requireParameter("q") + "|"
                                        + request.getLongParameter("n", 7))));
        HttpTransport transport = createTransport();
        assertThat(sendGet(transport, server, "/items/a%2Fb?qq=1&q=x%20y&q=z")
                        .join()
                        .getBodyText())
                .isEqualTo("a/b|x y|7");
        assertThat(sendGet(transport, server, "/items/a?q&n=12").join().getBodyText())
                .isEqualTo("a||12");
        Map.of(
                        "?n=1",
                        "parameter q is missing",
                        "?q=%zz",
                        "parameter q has invalid",
                        "?q=1&n=-1",
                        "parameter n must be")
                .forEach((query, message) -> {
                    HttpResponse response =
                            sendGet(transport, server, "/items/a" + query).join();
                    assertThat(response.status()).isEqualTo(400);
                    assertThat(response.getBodyText()).startsWith(message);
                });
    }

    @Test
    void requestsWithoutARouteGetPreflight405Or404() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        HttpTransport transport = createTransport();
        assertThat(sendGet(transport, server, "/missing").join().status()).isEqualTo(404);
        assertThat(sendGet(transport, server, "/echo").join().getHeader("Allow"))
                .isEqualTo("POST");
        HttpResponse preflight = transport
                .send(HttpRequest.of("OPTIONS", server.getLocalUrl() + "/echo", new byte[0]))
                .join();
        assertThat(preflight.status()).isEqualTo(204);
        assertThat(preflight.getHeader("access-control-allow-methods")).isEqualTo("POST");
        assertThat(server.getRouter().getRoutes())
                .extracting(Route::path)
                .containsExactly("/echo", "/healthz", "/hello", "/metrics", "/readyz");
    }

    @Test
    void handlerFailureBecomes500WithoutItsMessage() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        server.getRouter().get("/bug", TrafficClass.CLIENT, request -> {
            throw new IllegalStateException("secret");
        });
        server.getRouter()
                .get(
                        "/busy",
                        TrafficClass.CLIENT,
                        request -> CompletableFuture.supplyAsync(() -> {
                            throw new HttpException(503, "no fresh root");
                        }));
        HttpResponse bug = sendGet(createTransport(), server, "/bug").join();
        assertThat(bug.status()).isEqualTo(500);
        assertThat(bug.getBodyText()).doesNotContain("secret");
        assertThat(sendGet(createTransport(), server, "/busy").join().getRetryAfter())
                .contains(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @EnumSource(TrafficClass.class)
    void status503Becomes429OnlyOnRoutesThatBrowsersUse(TrafficClass trafficClass) throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        server.getRouter().get("/busy", trafficClass, _ -> {
            throw new HttpException(503, "no fresh root");
        });
        HttpResponse response = sendGet(createTransport(), server, "/busy").join();
        assertThat(response.status())
                .isEqualTo(trafficClass == TrafficClass.CLIENT || trafficClass == TrafficClass.TIME ? 429 : 503);
        assertThat(response.getRetryAfter()).contains(Duration.ofSeconds(1));
    }

    @Test
    void everyResponseHasTheDateOfTheNodeClockAndExposesIt() throws Exception {
        AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2030-05-01T10:00:00.999Z"));
        InstantSource source = now::get;
        HttpServer server = startServer(ServerConfig.ofLoopback(0), runtime.withClock(source.withZone(ZoneOffset.UTC)));
        HttpTransport transport = createTransport();
        HttpResponse response = sendGet(transport, server, "/hello").join();
        assertThat(response.getHeader("date")).isEqualTo("Wed, 01 May 2030 10:00:00 GMT");
        assertThat(response.getHeader("access-control-expose-headers"))
                .isEqualTo("date, retry-after, finchpost-queue-ms");

        now.set(Instant.parse("2030-05-01T10:00:01Z"));
        assertThat(sendGet(transport, server, "/missing").join().getHeader("date"))
                .isEqualTo("Wed, 01 May 2030 10:00:01 GMT");
        assertThat(exchangeRawText(server, "GET /hello HTTP/1.0\r\n\r\n"))
                .contains("date: Wed, 01 May 2030 10:00:01 GMT\r\n");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws Exception {
        String response = exchangeRawText(
                startServer(ServerConfig.ofLoopback(0)),
                "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\nfirst"
                        + "GET /hello HTTP/1.1\r\n\r\n".repeat(50)
                        + "POST /echo HTTP/1.1\r\nConnection: close\r\nContent-Length: 4\r\n\r\nlast");
        assertThat(response).startsWith("HTTP/1.1 100 Continue\r\n");
        assertThat(Pattern.compile("first|hello|last")
                        .matcher(response)
                        .results()
                        .map(match -> match.group())
                        .collect(Collectors.joining()))
                .isEqualTo("first" + "hello".repeat(50) + "last");
    }

    @Test
    void forwardedHeaderIsUsedOnlyWhenConfiguredAndOnlyItsLastAddress() throws Exception {
        String request =
                "GET /address HTTP/1.0\r\nX-Forwarded-For: 192.0.2.1\r\nX-Forwarded-For: 192.0.2.2, 192.0.2.3\r\n\r\n";
        HttpServer direct = startServer(ServerConfig.ofLoopback(0));
        HttpServer proxied = startServer(ServerConfig.ofLoopback(0).withForwardedHeader("X-Forwarded-For"));
        for (HttpServer server : List.of(direct, proxied)) {
            server.getRouter()
                    .get(
                            "/address",
                            TrafficClass.CLIENT,
                            received -> Response.ofText(
                                            200, received.clientAddress().getHostAddress())
                                    .toFuture());
        }
        assertThat(exchangeRawText(direct, request)).endsWith("127.0.0.1");
        assertThat(exchangeRawText(proxied, request)).endsWith("192.0.2.3");
    }

    @Test
    void readinessEndpointGivesTheReason() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        assertThat(sendGet(createTransport(), server, "/readyz").join().status())
                .isEqualTo(200);
        server.setReadinessCheck(() -> Optional.of("no fresh root"));
        HttpResponse response = sendGet(createTransport(), server, "/readyz").join();
        assertThat(response.status()).isEqualTo(503);
        assertThat(response.getBodyText()).contains("no fresh root");
        assertThat(sendGet(createTransport(), server, "/healthz").join().status())
                .isEqualTo(200);
    }

    @Test
    void decoratorWrapsEachRoute() throws Exception {
        HttpServer server = startServer(
                ServerConfig.ofLoopback(0),
                runtime.withHandlerDecorator((route, handler) -> request -> handler.handle(request)
                        .thenApply(response -> response.withBody(
                                response.getBody(), route.path().getBytes(UTF_8)))));
        assertThat(sendGet(createTransport(), server, "/hello").join().getBodyText())
                .isEqualTo("hello/hello");
    }

    @Test
    void drainCompletesRequestsEndsLongPollsAndRefusesConnections() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        CompletableFuture<Response> writeResponse = new CompletableFuture<>();
        server.getRouter().get("/write", TrafficClass.WRITE, request -> writeResponse);
        server.getRouter().get("/poll", TrafficClass.SYNC, request -> new CompletableFuture<>());
        HttpTransport transport = createTransport();
        CompletableFuture<HttpResponse> write = sendGet(transport, server, "/write");
        CompletableFuture<HttpResponse> poll = sendGet(transport, server, "/poll");
        awaitMetric(server, "finchpost_http_active_requests", 2);

        CompletableFuture<Void> closed =
                CompletableFuture.runAsync(() -> server.close(TIMEOUT.multipliedBy(2)), runtime.getExecutor());
        assertThat(poll.join().status()).isEqualTo(503);
        assertThat(awaitFailure(sendGet(transport, server, "/hello")).getReason())
                .isEqualTo(TransportException.Reason.CONNECT_FAILED);
        assertThat(closed).isNotDone();
        writeResponse.complete(Response.ofText(200, "saved"));
        assertThat(write.join().getBodyText()).isEqualTo("saved");
        assertThat(closed).succeedsWithin(TIMEOUT);
    }

    @Test
    void drainTimeoutClosesAStalledRequest() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        server.getRouter().get("/stall", TrafficClass.CLIENT, request -> new CompletableFuture<>());
        CompletableFuture<HttpResponse> stalled = sendGet(createTransport(), server, "/stall");
        awaitMetric(server, "finchpost_http_active_requests", 1);
        server.close(Duration.ofMillis(100));
        assertThat(awaitFailure(stalled).getReason()).isEqualTo(TransportException.Reason.CONNECTION_LOST);
    }

    @Test
    void plainHttpOffLoopbackAndOccupiedPortAreRefusedByName() throws Exception {
        assertThatThrownBy(() -> HttpServer.create(ServerConfig.of("0.0.0.0:0"), directory, runtime))
                .hasMessageContaining("0.0.0.0:0 is not on loopback");
        int port = startServer(ServerConfig.ofLoopback(0)).getPort();
        assertThatThrownBy(() -> startServer(ServerConfig.ofLoopback(port)))
                .hasMessageContaining("cannot listen on 127.0.0.1:" + port);
    }
}
