package com.finchpost.replica.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.ReadyShards;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;

/** A loopback server whose behaviour a test can change while it runs. */
public final class TestServer implements AutoCloseable {
    private final HttpServer server;
    private final HttpTransport transport;
    private final Map<String, LongAdder> requestCounts = new ConcurrentHashMap<>();
    private final Map<String, UnaryOperator<byte[]>> rewritesByPath = new ConcurrentHashMap<>();
    private volatile Fault fault = Fault.NONE;

    /** Faults of every route but {@code /v1/shards}, so that a faulty node still claims to be ready. */
    public enum Fault {
        NONE,
        TAMPER,
        STALL,
        ENDLESS_BODY,
        WITHHOLD,
        BUSY
    }

    public TestServer(Path directory, NodeRuntime runtime) throws IOException {
        server = HttpServer.create(
                ServerConfig.ofLoopback(0),
                Files.createDirectories(directory),
                runtime.withHandlerDecorator((route, handler) -> request -> {
                    requestCounts
                            .computeIfAbsent(route.path(), _ -> new LongAdder())
                            .increment();
                    return route.path().equals(ReadyShards.PATH)
                            ? handler.handle(request)
                            : applyFault(handler, request).thenApply(response -> {
                                UnaryOperator<byte[]> rewrite = rewritesByPath.get(route.path());
                                return rewrite == null || response.getStatus() != 200
                                        ? response
                                        : response.withBody(rewrite.apply(response.getBody()));
                            });
                }));
        transport = server.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
        server.start();
    }

    public HttpServer getHttpServer() {
        return server;
    }

    public HttpTransport getTransport() {
        return transport;
    }

    public String getUrl() {
        return server.getLocalUrl();
    }

    public void setFault(Fault newFault) {
        fault = newFault;
    }

    /** Passes the body of each successful response of {@code path} through {@code rewrite}. */
    public void rewriteBodies(String path, UnaryOperator<byte[]> rewrite) {
        rewritesByPath.put(path, rewrite);
    }

    public long countRequests(String path) {
        return requestCounts.getOrDefault(path, new LongAdder()).sum();
    }

    public CompletableFuture<HttpResponse> sendGet(String target) {
        return transport.send(HttpRequest.get(getUrl() + target).withTimeout(Duration.ofSeconds(30)));
    }

    public CompletableFuture<HttpResponse> sendLookup(Query query, String extraParameters) {
        return sendGet("/v1/lookup?q=" + BinaryParameters.encode(query.encode()) + extraParameters);
    }

    /** Looks {@code key} up and returns "VALUE@VERSION" after verifying the proof. */
    public String lookUpValue(RecordKey key) throws VerificationException {
        Query query = Query.of(KeyRange.ofPoint(key));
        HttpResponse response = sendLookup(query, "").join();
        assertThat(response.status()).as(response::getBodyText).isEqualTo(200);
        Answer answer = Answer.decode(response.body());
        String value = answer.verifyProof(TreeId.DATA, query)
                .getFirst()
                .findFirstValue()
                .map(Bytes::toUtf8)
                .orElse("absent");
        return value + "@" + answer.getRoot().getVersion();
    }

    @Override
    public void close() {
        server.close(Duration.ZERO);
    }

    private CompletableFuture<Response> applyFault(Handler handler, Request request) throws Exception {
        return switch (fault) {
            case NONE -> handler.handle(request);
            case TAMPER ->
                handler.handle(request).thenApply(response -> {
                    byte[] body = response.getBody();
                    if (body.length > 0) {
                        body[body.length / 2] ^= 1;
                    }
                    return response.withBody(body);
                });
            case STALL -> new CompletableFuture<>();
            case ENDLESS_BODY ->
                Response.ofStream("application/octet-stream", () -> CompletableFuture.completedFuture(new byte[65_536]))
                        .toFuture();
            case WITHHOLD -> Response.ofText(404, "withheld").toFuture();
            case BUSY -> Response.ofRetryAfter(503, 1, "busy").toFuture();
        };
    }
}
