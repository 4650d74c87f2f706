package com.finchpost.cli.rootlog;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogMonitorTest implements HttpTransport {
    private static final NodeAddress ORIGIN = new NodeAddress("origin", "https://origin.example", "europe", 1);
    private static final NodeAddress MIRROR = new NodeAddress("mirror", "https://mirror.example", "europe", 1);

    private final Map<String, byte[]> bodiesByUrl = new HashMap<>();

    @Test
    void largerCheckpointWhoseEntriesNoNodeSuppliesIsAWarning(@TempDir Path directory) throws Exception {
        TestLog log = new TestLog(100);
        Checkpoint honest = log.signCheckpoint(100, 3);
        serveCheckpoint(ORIGIN, honest);
        serveCheckpoint(MIRROR, honest);
        bodiesByUrl.put(
                ORIGIN.url() + "/v1/log-entries?epoch=1&size=0&cosignatures=0",
                new ByteWriter()
                        .writeU16Prefixed(PublishedCheckpoint.sign(honest, TestLog.NETWORK.onlineKey())
                                .endorsement()
                                .getEncoded())
                        .writeBytes(log.open().proveRange(honest, 0, 100).encode())
                        .toByteArray());
        ClientConfig config = ClientConfig.of(
                        TestLog.NETWORK.trustRoot(), List.of(ORIGIN), List.of(MIRROR), null, false)
                .withWitnesses(TestLog.WITNESSES);
        var monitor = new LogMonitor(config, 1, directory, this);
        assertThat(monitor.runRound().warnings()).noneMatch(warning -> warning.contains(MIRROR.url()));

        serveCheckpoint(MIRROR, new TestLog(10).growTo(3000, "forged").signCheckpoint(3000, 0));

        assertThat(monitor.runRound().warnings())
                .anyMatch(warning -> warning.startsWith(MIRROR.url() + " has a signed checkpoint of 3000 entries"));
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        byte[] body = bodiesByUrl.get(request.url());
        return CompletableFuture.completedFuture(
                body == null ? new HttpResponse(404, Map.of(), new byte[0]) : new HttpResponse(200, Map.of(), body));
    }

    @Override
    public boolean isConnected(String url) {
        return true;
    }

    @Override
    public void close() {}

    private void serveCheckpoint(NodeAddress node, Checkpoint checkpoint) {
        bodiesByUrl.put(
                node.url() + ReadPaths.ROOT,
                TestLog.signRoot(TestLog.FIRST_VERSION, "honest").getEncoded().array());
        bodiesByUrl.put(
                node.url() + "/log/1/checkpoint", checkpoint.getEncoded().array());
    }
}
