package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands against a stub of an origin with log format 4, as in release 0.6.0. */
class OriginStubTest {
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final List<Transaction> receivedTransactions = new CopyOnWriteArrayList<>();
    private volatile Function<String, Response> responseById = _ -> Response.ofText(401, "");
    private volatile int logFormat = 4;
    private HttpServer server;
    private String configOption;

    @TempDir
    private Path directory;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(ServerConfig.ofLoopback(0), directory, runtime);
        Router router = server.getRouter();
        router.get(
                "/v1/admin/companies/{company}",
                TrafficClass.OPERATIONS,
                _ -> JsonBodies.createResponse(new RecordApi.CompanySummary(1, 0, 0, null, null))
                        .toFuture());
        router.get(
                "/v1/admin/log-format",
                TrafficClass.OPERATIONS,
                _ -> Response.ofJson(200, "{\"log_format\": " + logFormat + "}").toFuture());
        router.get(
                "/v1/admin/redirects/{company}",
                TrafficClass.OPERATIONS,
                _ -> Response.ofJson(200, "{\"value\": \"sellers /{seller}\"}").toFuture());
        router.post(
                "/v1/admin/new-reviews",
                TrafficClass.OPERATIONS,
                4096,
                _ -> Response.ofJson(200, "{\"reviews\": []}").toFuture());
        router.post(WriteRequest.PATH, TrafficClass.OPERATIONS, 4096, request -> {
            receivedTransactions.addAll(
                    Json.decode(request.body(), WriteRequest.class).transactions());
            return responseById
                    .apply(requireNonNull(receivedTransactions.getLast().id()))
                    .toFuture();
        });
        server.start();
        Path configFile = directory.resolve("admin.json");
        JsonFiles.writeFile(configFile, new AdminConfig(1, List.of(server.getLocalUrl()), "token", null));
        configOption = "--config=" + configFile;
    }

    @AfterEach
    void stopServer() {
        server.close(Duration.ZERO);
        runtime.close();
    }

    @Test
    void unknownOutcomeOfReviewAddNamesTheGeneratedId() {
        // Status 401 ends the retries.
        responseById = _ -> Response.ofText(receivedTransactions.size() == 1 ? 500 : 401, "");

        CommandResult result = CommandResult.runCommand(
                "review", "add", "shop.test", "--value=Fine.", "--allow-reused-id", configOption);

        String key =
                receivedTransactions.getFirst().listPreconditions().getFirst().key();
        assertFails(result, "may or may not apply", key.replace("review/", "--id "));
    }

    /** That format's guard would accept the put after a takedown of {@code review/R17}. */
    @Test
    void convertedTextIdIsNotSentBeforeLogFormat5() throws IOException {
        Path textEdits = writePut("review/R17");
        Path convertedEdits = writePut(AscendingIds.complementKey("review/R17"));

        for (Object[] command : new Object[][] {
            {"write", "--ascending-ids", textEdits},
            {"write", "--allow-unordered-ids", convertedEdits},
            {"review", "add", "shop.test", "--value=Fine.", "--ascending-ids", "--id=R17"}
        }) {
            CommandResult result = CommandResult.runCommand(ObjectArrays.concat(command, configOption));
            assertThat(receivedTransactions).isEmpty();
            assertFails(result, "converted text ids need log format 5");
        }

        var _ = CommandResult.runCommand("write", "--ascending-ids", writePut("review/17"), configOption);
        assertThat(receivedTransactions).isNotEmpty();
    }

    @Test
    void aliasIsNotSentBeforeLogFormat5() throws IOException {
        Path edits = Files.writeString(directory.resolve("alias.jsonl"), RedirectTest.formatAlias("a.test", "b.test"));

        assertFails(CommandResult.runCommand("write", edits, configOption), "seller rules need log format 5");
        assertThat(receivedTransactions).isEmpty();
    }

    @Test
    void takedownThatKeepsSellerRulesIsNotSentBeforeLogFormat6() {
        logFormat = 5;

        assertFails(
                CommandResult.runCommand("review", "takedown-company", "a.test", configOption), "marketplace remove");
        assertThat(receivedTransactions).isEmpty();
    }

    private Path writePut(String key) throws IOException {
        return Files.writeString(
                Files.createTempFile(directory, "edits", ".jsonl"),
                OriginFixture.formatEdit(Operation.ofPut("shop.test", key, "Fine.")));
    }
}
