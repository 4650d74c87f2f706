package com.finchpost.chaos.driver;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.chaos.driver.ClientDriver.AcceptedAnswer;
import com.finchpost.chaos.driver.ClientDriver.Setup;
import com.finchpost.chaos.fault.Commands;
import com.finchpost.checker.Event;
import com.finchpost.harness.cluster.JvmCommand;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A process that runs instances of one client. web/client/scripts/chaos-driver.ts defines the messages. Thread-safe.
 */
public final class DriverProcess implements ClientDriver.Factory, Closeable {
    /** Above the size cap of every query of the workload, so that the client's own cap applies. */
    private static final int MAX_RELAYED_BYTES = 4 << 20;

    private final Process process;
    private final Writer input;
    private final AtomicLong lastId = new AtomicLong();
    private final Map<Long, Setup> setupByClientId = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<JsonNode>> resultByCallId = new ConcurrentHashMap<>();

    private DriverProcess(ProcessBuilder builder) throws IOException {
        process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        input = process.outputWriter(UTF_8);
        Thread.ofPlatform().daemon().name("driver-output").start(this::readMessages);
    }

    public static DriverProcess startTypeScript(Path webDirectory) throws IOException {
        return new DriverProcess(new ProcessBuilder("node", "--import", "tsx", "client/scripts/chaos-driver.ts")
                .directory(webDirectory.toFile()));
    }

    /** Its clients use their own transport, and have no clock error. */
    public static DriverProcess startJava() throws IOException {
        return new DriverProcess(new ProcessBuilder(JvmCommand.buildCommand(
                List.of("-Xmx256m", "-XX:ActiveProcessorCount=2"), List.of(JavaDriverMain.class.getName()))));
    }

    /** Makes the process send itself SIGSTOP the {@code count}th time that it is between reading and writing a state file. */
    public void pauseInStateUpdate(int count) {
        sendMessage(Map.of("method", "pause", "count", count));
    }

    public boolean isPaused() throws IOException {
        return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("\nState:\tT");
    }

    public void resumeProcess() throws IOException {
        Commands.runCommand("kill", "-s", "CONT", process.pid());
    }

    @Override
    public ClientDriver openClient(Setup setup) {
        long clientId = lastId.incrementAndGet();
        setupByClientId.put(clientId, setup);
        var client = new RemoteClient(clientId, setup);
        client.callMethod(
                        "open",
                        Map.of(
                                "config",
                                setup.network().config(),
                                "state_file",
                                Objects.toString(setup.stateFile(), ""),
                                "session",
                                setup.session(),
                                "relays_requests",
                                setup.requiresTransport()))
                .join();
        return client;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private synchronized void sendMessage(Map<String, Object> message) {
        try {
            input.write(Json.encodeLine(message) + "\n");
            input.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("the driver process has exited", e);
        }
    }

    private void readMessages() {
        try (Stream<String> lines = process.inputReader(UTF_8).lines()) {
            lines.map(Json.MAPPER::readTree).forEach(this::handleMessage);
        } catch (UncheckedIOException _) {
            // The process has exited, which the pending calls report.
        } finally {
            close();
            resultByCallId
                    .values()
                    .forEach(result -> result.completeExceptionally(new IOException("the driver process has exited")));
        }
    }

    private void handleMessage(JsonNode message) {
        Setup setup = setupByClientId.get(message.path("client_id").asLong(0));
        if (message.has("call_id")) {
            CompletableFuture<JsonNode> result =
                    requireNonNull(resultByCallId.remove(message.path("call_id").asLong()));
            if (message.has("error")) {
                result.completeExceptionally(
                        new IOException(message.path("error").asString()));
            } else {
                result.complete(message.path("result"));
            }
        } else if (setup != null && message.has("rejection")) {
            setup.rejectionListener()
                    .accept("responses rejected as " + message.path("rejection").asString());
        } else if (setup != null) {
            relayRequest(
                    setup.transport(),
                    message.path("request_id").asLong(),
                    message.path("url").asString());
        }
    }

    private void relayRequest(HttpTransport transport, long requestId, String url) {
        var _ = transport
                .send(HttpRequest.get(url).withMaxResponseBytes(MAX_RELAYED_BYTES))
                .whenCompleteAsync((response, failure) -> sendMessage(Map.of(
                        "method",
                        "respond",
                        "request_id",
                        requestId,
                        "outcome",
                        failure == null ? response : failure.toString())));
    }

    private final class RemoteClient implements ClientDriver {
        private final long clientId;
        private final Setup setup;

        RemoteClient(long clientId, Setup setup) {
            this.clientId = clientId;
            this.setup = setup;
        }

        @Override
        public CompletableFuture<AcceptedAnswer> lookupRanges(TreeId tree, List<Event.Range> ranges, Duration timeout) {
            checkArgument(tree == TreeId.DATA, "tree is %s; the TypeScript API queries only DATA", tree);
            if (!process.isAlive()) {
                return CompletableFuture.failedFuture(new IOException("the driver process has exited"));
            }
            return callMethod("lookup", Map.of("ranges", ranges, "timeout_ms", timeout.toMillis()))
                    .thenApply(result -> Json.MAPPER.treeToValue(result, AcceptedAnswer.class));
        }

        @Override
        public void close() {
            try (var _ = setup.transport()) {
                if (process.isAlive()) {
                    callMethod("close", Map.of()).join();
                }
                setupByClientId.remove(clientId);
            }
        }

        CompletableFuture<JsonNode> callMethod(String method, Map<String, Object> parameters) {
            long callId = lastId.incrementAndGet();
            var result = new CompletableFuture<JsonNode>();
            resultByCallId.put(callId, result);
            sendMessage(Map.of(
                    "method",
                    method,
                    "call_id",
                    callId,
                    "client_id",
                    clientId,
                    "clock_offset_ms",
                    setup.clock().getWallOffsetMillis(),
                    "monotonic_offset_ms",
                    setup.clock().getMonotonicOffsetMillis(),
                    "has_boot_clock",
                    setup.clock().hasBootClock(),
                    "boot_offset_ms",
                    setup.clock().getBootOffsetMillis(),
                    "parameters",
                    parameters));
            return result;
        }
    }
}
