package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class RequestLimitsTest extends ServerFixture {
    private static final ServerConfig SHORT_TIMEOUT =
            ServerConfig.ofLoopback(0).withLimits(new ServerConfig.Limits(null, null, 1000));
    private static final ServerConfig LONG_TIMEOUT =
            ServerConfig.ofLoopback(0).withLimits(new ServerConfig.Limits(null, null, 600_000));
    private static final Response LARGE_RESPONSE = Response.ofBinary(new byte[16 << 20]);
    private static final String HELLO = "GET /hello HTTP/1.0\r\n\r\n";

    /** HEADERS for {@code HEAD /index.html}, and RST_STREAM. The argument is the stream id. */
    private static final String HEAD_INDEX_FRAME = "000008 01 05 %1$08x 020448454144 8685";

    private static final String RESET_FRAME = "000004 03 00 %1$08x 00000008";

    /** Keeps a flood below the limit of resets, which would also close the connection. */
    private static final int MAX_FLOOD_STREAM_ID = 38_000;

    @Test
    void http1ConnectionOutlastsTheRequestTimeoutAfterItsFirstResponse() throws IOException {
        HttpServer server = startServer(SHORT_TIMEOUT);
        Socket socket = openSocket(server, "127.0.0.1");
        socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        for (int index = 0; index < 2; index++) {
            // Returns when the request timeout has closed a silent connection.
            assertThat(exchangeRawText(server, "")).isEmpty();
        }

        socket.getOutputStream().write(HELLO.getBytes(US_ASCII));
        assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII)).endsWith("hello");
    }

    @Test
    void headRequestIsChargedLikeGet() throws IOException {
        HttpServer server = startServer(ServerConfig.ofLoopback(0).withUplinkMbps(0.1));
        server.getRouter()
                .get(
                        "/large",
                        TrafficClass.CLIENT,
                        _ -> Response.ofBinary(new byte[1_000_000]).toFuture());

        assertThat(exchangeRawText(server, "HEAD /large HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
        assertThat(exchangeRawText(server, "HEAD /large HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 429");
    }

    @Test
    void oversizedAndMalformedHttp1RequestsGetANamedError() throws Exception {
        HttpServer server = startServer(ServerConfig.ofLoopback(0));
        server.getRouter()
                .post(
                        "/small",
                        TrafficClass.CLIENT,
                        10,
                        request -> Response.ofNoContent().toFuture());
        assertThat(exchangeRawText(server, "GET /" + "a".repeat(20_000) + " HTTP/1.1\r\n\r\n"))
                .startsWith("HTTP/1.1 414")
                .contains("exceeds 16384 bytes");
        assertThat(exchangeRawText(server, "GET /hello HTTP/1.1\r\n" + "a: bbbbbbbbbb\r\n".repeat(2000) + "\r\n"))
                .startsWith("HTTP/1.1 431");
        assertThat(exchangeRawText(server, "POST /small HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"))
                .startsWith("HTTP/1.1 413")
                .contains("exceeds 10 bytes");
        assertThat(exchangeRawText(
                        server,
                        "POST /small HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "4\r\nabcd\r\n".repeat(3)))
                .startsWith("HTTP/1.1 413");
        assertThat(exchangeRawText(server, "POST /small HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(exchangeRawText(server, "not HTTP at all\r\n\r\n")).startsWith("HTTP/1.1 400");
        awaitMetric(server, "finchpost_http_active_requests", 0);
    }

    @Test
    void refusedBodyIsNotParsedAsARequest() throws Exception {
        String response = exchangeRawText(
                startServer(ServerConfig.ofLoopback(0)),
                "GET /healthz HTTP/1.1\r\nContent-Length: " + HELLO.length() + "\r\n\r\n" + HELLO);
        assertThat(response).startsWith("HTTP/1.1 413").doesNotContain("hello");
    }

    @Test
    void oversizedHttp2BodyGets413AndKeepsTheConnection() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        HttpTransport transport = createTransport();
        for (int repetition = 0; repetition < 20; repetition++) {
            assertThat(transport
                            .send(HttpRequest.post(server.getLocalUrl() + "/echo", new byte[8 << 20])
                                    .withTimeout(TIMEOUT))
                            .join()
                            .status())
                    .isEqualTo(413);
        }
        assertThat(transport
                        .send(HttpRequest.post(server.getLocalUrl() + "/echo", new byte[1 << 20])
                                .withTimeout(TIMEOUT))
                        .join()
                        .body())
                .hasSize(1 << 20);
        awaitMetric(server, "finchpost_http_accepted_connections_total", 1);
    }

    @Test
    void silentConnectionAndStalledBodyTimeOut() throws Exception {
        HttpServer server = startServer(SHORT_TIMEOUT);
        assertThat(exchangeRawText(server, "")).isEmpty();
        assertThat(exchangeRawText(server, "POST /echo HTTP/1.1\r\nContent-Length: 4000000\r\n\r\nab"))
                .startsWith("HTTP/1.1 408");
        awaitMetric(server, "finchpost_http_connections", 0);
    }

    @Test
    void connectionWithoutClientHelloTimesOut() throws Exception {
        HttpServer server = startServer(createTlsConfig().withLimits(SHORT_TIMEOUT.limits()));
        assertThat(exchangeRawText(server, "")).isEmpty();
        awaitMetric(server, "finchpost_http_connections", 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET /hello HTTP/1.1\r\n\r\n"})
    void tricklingHeadersDoNotExtendTheTimeout(String earlierRequest) throws Exception {
        OutputStream output =
                openSocket(startServer(SHORT_TIMEOUT), "127.0.0.1").getOutputStream();
        output.write((earlierRequest + "GET /hello HTTP/1.1\r\nslow: ").getBytes(US_ASCII));
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 600; index++) {
                        output.write('a');
                        Thread.sleep(50);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void clientThatStopsReadingIsDisconnectedWithBoundedBuffering() throws Exception {
        HttpServer server = startServer(SHORT_TIMEOUT);
        CompletableFuture<Boolean> streamClosed = new CompletableFuture<>();
        server.getRouter()
                .get(
                        "/endless",
                        TrafficClass.CLIENT,
                        request -> Response.ofStream("text/plain", new BodyStream() {
                                    @Override
                                    public CompletableFuture<byte[]> readChunk() {
                                        return CompletableFuture.completedFuture(new byte[2048]);
                                    }

                                    @Override
                                    public void close() {
                                        streamClosed.complete(true);
                                    }
                                })
                                .toFuture());
        openSocket(server, "127.0.0.1").getOutputStream().write("GET /endless HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        assertThat(streamClosed).succeedsWithin(TIMEOUT);
        assertThat(server.getTrafficMeter().getSentBytes()).isLessThan(64 << 20);
    }

    @Test
    void http2ClientThatResetsUnroutedStreamsWithoutReadingIsDisconnected() throws Exception {
        HttpServer server = startServer(LONG_TIMEOUT);
        OutputStream output = openStalledHttp2Connection(server);
        try {
            for (int streamId = 3; streamId < MAX_FLOOD_STREAM_ID; streamId += 2) {
                // The 404 is written at once, also by a saturated event loop.
                writeHex(output, (HEAD_INDEX_FRAME + RESET_FRAME).formatted(streamId));
            }
        } catch (IOException _) {
            // The server has already closed the connection.
        }
        awaitMetric(server, "finchpost_http_connections", 0);
    }

    @Test
    void http2ClientThatResetsRoutedStreamsWithoutReadingIsDisconnected() throws Exception {
        HttpServer server = startServer(LONG_TIMEOUT);
        LongAdder handledCount = new LongAdder();
        server.getRouter().get("/index.html", TrafficClass.CLIENT, _ -> {
            handledCount.increment();
            return LARGE_RESPONSE.toFuture();
        });
        OutputStream output = openStalledHttp2Connection(server);
        Metrics metrics = server.getMetrics();
        int batchSize = 100;
        try {
            for (int sentCount = batchSize; 2 * sentCount < MAX_FLOOD_STREAM_ID; sentCount += batchSize) {
                int requestCount = sentCount;
                List<Integer> streamIds = IntStream.range(sentCount - batchSize, sentCount)
                        .mapToObj(index -> 3 + 2 * index)
                        .toList();
                writeHex(
                        output,
                        streamIds.stream().map(HEAD_INDEX_FRAME::formatted).collect(joining()));
                // A saturated event loop queues a routed request, and an earlier reset would prevent its response.
                await().atMost(TIMEOUT)
                        .pollInterval(Duration.ofMillis(1))
                        .until(() -> metrics.getTotal("finchpost_http_connections") == 0
                                || handledCount.sum() + metrics.getTotal("finchpost_http_shed_requests_total")
                                        >= requestCount);
                writeHex(output, streamIds.stream().map(RESET_FRAME::formatted).collect(joining()));
            }
        } catch (IOException _) {
            // The server has already closed the connection.
        }
        assertThat(handledCount.sum()).isPositive();
        awaitMetric(server, "finchpost_http_connections", 0);
    }

    @Test
    void connectionFloodLeavesRoomForAnotherClient() throws Exception {
        HttpServer server =
                startServer(ServerConfig.ofLoopback(0).withLimits(new ServerConfig.Limits(20, null, 60_000)));
        for (int index = 0; index < 50; index++) {
            openSocket(server, "127.0.0.2");
        }
        awaitMetric(server, "finchpost_http_refused_connections_total", 34);
        assertAnotherClientIsServed(server);
    }

    @Test
    void requestFloodIsShedAndCancellingDoesNotRefundIt() throws Exception {
        HttpServer server =
                startServer(ServerConfig.ofLoopback(0).withLimits(new ServerConfig.Limits(null, 100, 60_000)));
        CompletableFuture<Response> slowResponse = new CompletableFuture<>();
        server.getRouter().get("/slow", TrafficClass.CLIENT, request -> slowResponse);
        HttpTransport flooder = createTransport();
        var responses = IntStream.range(0, 500)
                .mapToObj(index -> sendGet(flooder, server, "/slow"))
                .toList();
        assertThat(responses.getLast().join().getRetryAfter()).contains(Duration.ofSeconds(1));
        awaitMetric(server, "finchpost_http_shed_requests_total", 420);
        assertAnotherClientIsServed(server);

        responses.forEach(response -> response.cancel(false));
        assertThat(sendGet(flooder, server, "/hello").join().status()).isEqualTo(429);
        assertThat(sendGet(flooder, server, "/healthz").join().status()).isEqualTo(200);
        slowResponse.complete(Response.ofNoContent());
        awaitMetric(server, "finchpost_http_active_requests", 0);
    }

    @Test
    void saturatedEventLoopShedsLookupsThenConnectionsAndRecovers() throws Exception {
        HttpServer server =
                startServer(ServerConfig.ofLoopback(0), closeAfterTest(NodeRuntime.create(EventLoops.create(1))));
        server.getRouter().get("/costly", TrafficClass.CLIENT, request -> {
            // Stands for CPU time on the event loop.
            Thread.sleep(request.requireLongParameter("millis"));
            return Response.ofNoContent().toFuture();
        });
        Socket peer = openSocket(server, "127.0.0.2");
        peer.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        List<HttpTransport> clients =
                Stream.generate(this::createTransport).limit(3).toList();
        for (var stage : List.of(Map.entry(400, "requests"), Map.entry(1200, "connections"))) {
            BooleanSupplier hasShed =
                    () -> server.getMetrics().getTotal("finchpost_http_shed_" + stage.getValue() + "_total") > 0;
            var loads = clients.stream()
                    .map(client -> CompletableFuture.runAsync(
                            () -> {
                                while (!hasShed.getAsBoolean()
                                        && !Thread.currentThread().isInterrupted()) {
                                    sendGet(client, server, "/costly?millis=" + stage.getKey())
                                            .exceptionally(_ -> null)
                                            .join();
                                }
                            },
                            runtime.getExecutor()))
                    .toList();
            loads.forEach(load -> assertThat(load).succeedsWithin(TIMEOUT));
        }
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() ->
                        sendGet(clients.getFirst(), server, "/hello").join().status() == 200);
        peer.getOutputStream().write(HELLO.getBytes(US_ASCII));
        assertThat(new String(peer.getInputStream().readAllBytes(), US_ASCII)).endsWith("hello");
    }

    @Test
    void fullUplinkShedsLookupsAndServesSync() throws Exception {
        // 100 KB/s, so each response adds 5 s of backlog.
        HttpServer server = startServer(ServerConfig.ofLoopback(0).withUplinkMbps(0.8));
        server.getRouter()
                .get(
                        "/page",
                        TrafficClass.CLIENT,
                        request -> Response.ofBinary(new byte[500_000]).toFuture());
        server.getRouter()
                .get(
                        "/delta",
                        TrafficClass.SYNC,
                        request -> Response.ofNoContent().toFuture());
        HttpTransport transport = createTransport();
        HttpResponse shed = await().atMost(TIMEOUT)
                .until(() -> sendGet(transport, server, "/page").join(), response -> response.status() != 200);
        assertThat(shed.getBodyText()).contains("uplink_mbps");
        assertThat(shed.getHeader("access-control-expose-headers")).isEqualTo("date, retry-after, finchpost-queue-ms");
        assertThat(shed.getHeader("finchpost-queue-ms")).asInt().isGreaterThanOrEqualTo(128);
        assertThat(sendGet(transport, server, "/delta").join().status()).isEqualTo(204);
    }

    @Test
    void saturatedLastResortNodeQueuesHandshakesAndSendsRetryAfter() throws Exception {
        HttpServer server = startServer(createTlsConfig().withUplinkMbps(0.5));
        server.useLastResortHandshakeShare();
        server.getTrafficMeter().recordSent(100_000_000);

        // The bucket holds four of these.
        // Each client has its own address, because a shared address has a share that the backlog does not use up.
        var responses = IntStream.rangeClosed(1, 20)
                .mapToObj(index -> sendGet(createBrowserTransport("127.0.1." + index), server, "/hello"))
                .toList();

        assertThat(responses)
                .allMatch(response -> response.join().getRetryAfter().isPresent());
    }

    @Test
    void saturatedLastResortNodeCompletesEveryHandshakeOfASharedAddress() throws Exception {
        HttpServer server = startServer(createTlsConfig().withUplinkMbps(0.5));
        server.useLastResortHandshakeShare();
        server.getTrafficMeter().recordSent(100_000_000);

        var responses = Stream.generate(() -> sendGet(createBrowserTransport("127.0.1.1"), server, "/hello"))
                .limit(20)
                .toList();

        // The address's further connections have a share of their own, which the backlog does not use up.
        assertThat(responses)
                .map(CompletableFuture::join)
                .allMatch(response ->
                        response.status() == 200 || response.getRetryAfter().isPresent())
                .anyMatch(response -> response.getRetryAfter().isPresent());
        awaitMetric(server, "finchpost_http_refused_connections_total", 0);
    }

    @Test
    void damagedTrafficCountIsReplacedByTheProRataShare() throws Exception {
        Files.writeString(directory.resolve("monthly-traffic"), "finchpost traffic 1\n2030-96 5\n");
        NodeRuntime afterTenDays =
                runtime.withClock(Clock.fixed(Instant.parse("2030-06-11T00:00:00Z"), ZoneOffset.UTC));
        HttpServer server = startServer(ServerConfig.ofLoopback(0).withMonthlyTrafficGb(3.0), afterTenDays);
        assertThat(server.getMonthlyTraffic().getUsedBytes()).isEqualTo(1_000_000_000);
    }

    @Test
    void monthlyCapCountsOutgoingRequestsSurvivesRestartAndEndsWithTheMonth() throws Exception {
        ServerConfig config = ServerConfig.ofLoopback(0).withMonthlyTrafficGb(0.001);
        Function<String, NodeRuntime> runtimeAt =
                date -> runtime.withClock(Clock.fixed(Instant.parse(date + "T00:00:00Z"), ZoneOffset.UTC));
        HttpServer peer = startServer(ServerConfig.ofLoopback(0));
        HttpServer capped = startServer(config, runtimeAt.apply("2030-05-10"));
        HttpTransport outgoing = capped.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
        for (HttpServer target : List.of(capped, peer)) {
            HttpTransport source = target.equals(peer) ? outgoing : createTransport();
            assertThat(source.send(HttpRequest.post(target.getLocalUrl() + "/echo", new byte[260_000]))
                            .join()
                            .status())
                    .isEqualTo(200);
        }
        assertThat(awaitFailure(sendGet(outgoing, peer, "/hello")).getReason())
                .isEqualTo(TransportException.Reason.TRAFFIC_CAP);
        capped.close();

        for (String date : List.of("2030-05-31", "2030-04-30")) {
            HttpServer restarted = startServer(config, runtimeAt.apply(date));
            assertThat(sendGet(createTransport(), restarted, "/hello").join().getBodyText())
                    .contains("monthly_traffic_gb");
            assertThat(sendGet(createTransport(), restarted, "/readyz").join().status())
                    .isEqualTo(503);
            assertThat(sendGet(createTransport(), restarted, "/metrics").join().status())
                    .isEqualTo(200);
            restarted.close();
        }
        assertThat(sendGet(createTransport(), startServer(config, runtimeAt.apply("2030-06-01")), "/hello")
                        .join()
                        .status())
                .isEqualTo(200);
    }

    /** Returns the output of a connection whose socket buffers are full of a response that the client does not read. */
    private OutputStream openStalledHttp2Connection(HttpServer server) throws IOException {
        server.getRouter().get("/", TrafficClass.CLIENT, _ -> LARGE_RESPONSE.toFuture());
        Socket socket = openSocket(server, "127.0.0.1");
        OutputStream output = socket.getOutputStream();
        output.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        // SETTINGS and WINDOW_UPDATE for 1 GiB windows, then GET /.
        writeHex(
                output,
                "000006 04 00 00000000 0004 40000000" + "000004 08 00 00000000 40000000"
                        + "000003 01 05 00000001 828684");
        await().atMost(TIMEOUT).until(() -> socket.getInputStream().available() > 1024);
        awaitMetric(server, "finchpost_http_connections", 1);
        return output;
    }

    private static void writeHex(OutputStream output, String hex) throws IOException {
        output.write(HexFormat.of().parseHex(hex.replace(" ", "")));
    }

    private void assertAnotherClientIsServed(HttpServer server) throws IOException {
        Socket socket = openSocket(server, "127.0.0.3");
        socket.getOutputStream().write(HELLO.getBytes(US_ASCII));
        assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII)).endsWith("hello");
    }
}
