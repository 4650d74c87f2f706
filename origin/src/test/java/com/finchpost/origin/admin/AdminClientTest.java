package com.finchpost.origin.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first of two origin nodes answers no query, and fails every command. */
class AdminClientTest {
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final AtomicInteger unansweredCount = new AtomicInteger();
    private final List<String> idempotencyKeys = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private AdminConfig config;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        server = HttpServer.create(ServerConfig.ofLoopback(0), directory, runtime);
        server.getRouter()
                .post("/faulty" + RecordApi.REMOVED_KEYS_PATH, TrafficClass.OPERATIONS, 1024, _ -> {
                    unansweredCount.incrementAndGet();
                    return new CompletableFuture<>();
                })
                .post(
                        RecordApi.REMOVED_KEYS_PATH,
                        TrafficClass.OPERATIONS,
                        1024,
                        request -> Response.ofJson(200, request.body()).toFuture())
                .post(
                        "/faulty" + AdminApi.COMMANDS_PATH,
                        TrafficClass.OPERATIONS,
                        1024,
                        request -> recordCommand(request, 503))
                .post(AdminApi.COMMANDS_PATH, TrafficClass.OPERATIONS, 1024, request -> recordCommand(request, 200));
        server.start();
        config = new AdminConfig(1, List.of(server.getLocalUrl() + "/faulty", server.getLocalUrl()), "token", null);
    }

    @AfterEach
    void stopServer() {
        server.close(Duration.ZERO);
        runtime.close();
    }

    @Test
    void silentNodeIsAskedOnlyOnce() throws Exception {
        try (RecordClient client = new RecordClient(config)) {
            for (int index = 0; index < 3; index++) {
                assertThat(client.selectRemovedKeys(List.of())).isEmpty();
            }
        }

        assertThat(unansweredCount).hasValue(1);
    }

    @Test
    void attemptsOfOneCommandShareAnIdempotencyKey() throws Exception {
        try (AdminClient client = new AdminClient(config)) {
            client.executeCommand(new OperatorCommand.RevokeMirror("mirror"));
            client.executeCommand(new OperatorCommand.RevokeMirror("mirror"));
        }

        assertThat(idempotencyKeys.getFirst())
                .isEqualTo(idempotencyKeys.get(1))
                .isNotEqualTo(idempotencyKeys.getLast());
    }

    private CompletableFuture<Response> recordCommand(Request request, int status) {
        idempotencyKeys.add(String.valueOf(request.getHeader(CommandIds.HEADER)));
        return Response.ofText(status, "").toFuture();
    }
}
