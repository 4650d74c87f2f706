package com.finchpost.cli.rootlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogMonitorTest implements HttpTransport {
    private static final NodeAddress ORIGIN = new NodeAddress("origin", "https://origin.example", "europe", 1);
    private static final NodeAddress MIRROR = new NodeAddress("mirror", "https://mirror.example", "europe", 1);

    private static final Pattern ENTRIES_URL = Pattern.compile("(.+)/v1/log-entries\\?epoch=1&size=([0-9]+)&.*");

    private final Map<String, byte[]> bodiesByUrl = new HashMap<>();

    /** By a node's URL, its response to a requester that has the given number of entries. */
    private final Map<String, LongFunction<byte[]>> batchSources = new HashMap<>();

    @Test
    void largerCheckpointWhoseEntriesNoNodeSuppliesIsAWarning(@TempDir Path directory) throws Exception {
        TestLog log = new TestLog(100);
        Checkpoint honest = log.signCheckpoint(100, 3);
        serveCheckpoint(ORIGIN, honest);
        serveCheckpoint(MIRROR, honest);
        batchSources.put(ORIGIN.url(), size -> encodeBatch(log, size));
        LogMonitor monitor = createMonitor(directory);
        assertThat(monitor.runRound().warnings()).noneMatch(warning -> warning.contains(MIRROR.url()));

        serveCheckpoint(MIRROR, new TestLog(10).growTo(3000, "forged").signCheckpoint(3000, 0));

        assertThat(monitor.runRound().warnings())
                .anyMatch(warning -> warning.startsWith(MIRROR.url() + " has a signed checkpoint of 3000 entries"));
    }

    @Test
    void entryThatIsNoRootIsEvidenceAndIsNotStored(@TempDir Path directory) throws Exception {
        TestLog forged = new TestLog(100);
        forged.appendEntries(List.of(Bytes.ofUtf8("not a root\n")));
        serveLog(ORIGIN, new TestLog(100));
        serveLog(MIRROR, forged);

        assertThat(describeFork(createMonitor(directory).runRound())).contains("not the roots of consecutive versions");

        serveLog(MIRROR, new TestLog(100));
        assertThat(createMonitor(directory).runRound().checkpoint().size()).isEqualTo(100);
    }

    @Test
    void endlessLogIsComparedAfterItsServedSize(@TempDir Path directory) throws Exception {
        TestLog forged = new TestLog(50).growTo(1000, "forged");
        serveLog(ORIGIN, new TestLog(100));
        serveLog(MIRROR, forged);
        batchSources.put(MIRROR.url(), size -> {
            assertThat(size).isLessThan(2000);
            return encodeBatch(forged.growTo(forged.getSize() + Tile.WIDTH, "forged"), size);
        });

        assertThat(describeFork(createMonitor(directory).runRound())).contains("differ in their first 100 entries");
    }

    @ParameterizedTest
    @ValueSource(ints = {101, 256, 257, 511, 512})
    void entriesOfAnUnreachedCheckpointAreComparedAfterARestart(int honestSize, @TempDir Path directory)
            throws Exception {
        TestLog forged = new TestLog(100).growTo(3000, "forged");
        serveLog(ORIGIN, new TestLog(100));
        serveLog(MIRROR, forged);
        batchSources.put(MIRROR.url(), size -> size < 512 ? encodeBatch(forged, size) : new byte[0]);
        assertThat(createMonitor(directory).runRound().fork()).isNull();

        serveLog(ORIGIN, new TestLog(honestSize));

        assertThat(describeFork(createMonitor(directory).runRound())).contains("online key of key epoch 1 has signed");
    }

    @Test
    void interruptedCopyReportsItsProgressAndResumes(@TempDir Path directory) throws Exception {
        TestLog log = new TestLog(1000);
        serveLog(ORIGIN, log);
        batchSources.put(ORIGIN.url(), size -> size < 512 ? encodeBatch(log, size) : new byte[0]);
        LogMonitor monitor = createMonitor(directory);
        assertThat(monitor.runRound().missingEntryCount()).isEqualTo(488);
        assertThat(monitor.runRound().missingEntryCount()).isZero();

        serveLog(ORIGIN, log);
        LogMonitor.Report report = monitor.runRound();

        assertThat(report.checkpoint().size()).isEqualTo(1000);
        assertThat(report.isSettled()).isTrue();
    }

    @Test
    void witnessesAndOriginNodesThatWereNotComparedAreNamed(@TempDir Path directory) throws Exception {
        TestLog log = new TestLog(100);
        serveLog(MIRROR, log);
        serveCheckpoint(ORIGIN, log.signCheckpoint(100, 3));
        bodiesByUrl.remove(ORIGIN.url() + "/log/1/checkpoint");
        String target = WitnessRequest.formatCheckpointPath(
                TestLog.NETWORK.trustRoot().policy().networkId(), 1);
        bodiesByUrl.put(
                "https://b.example" + target,
                new TestLog(120).signCheckpoint(120, 0).getEncoded().array());
        bodiesByUrl.put(
                "https://c.example" + target,
                log.signCheckpoint(90, 0).getEncoded().array());

        LogMonitor.Report report = createMonitor(directory).runRound();

        assertThat(report.warnings())
                .filteredOn(warning -> warning.contains("not compared"))
                .containsExactly(
                        "node https://origin.example was not compared: it serves no valid checkpoint of key epoch 1",
                        "witness https://a.example/witness was not compared: it serves no valid checkpoint of key epoch 1",
                        "witness https://b.example was not compared: its checkpoint has 120 entries, and the copy has 100");
        assertThat(report.comparedNodeCount()).isEqualTo(1);
        assertThat(report.isSettled()).isFalse();
    }

    @Test
    void failedWriteEndsTheRound(@TempDir Path directory) throws Exception {
        serveLog(ORIGIN, new TestLog(100));
        LogMonitor monitor = createMonitor(directory);
        Files.createFile(directory.resolve("1"));

        assertThatThrownBy(monitor::runRound)
                .isInstanceOf(IOException.class)
                .hasMessageStartingWith("cannot store the log in " + directory);
    }

    @Test
    void damagedCopyIsReplaced(@TempDir Path directory) throws Exception {
        serveLog(ORIGIN, new TestLog(100));
        LogMonitor monitor = createMonitor(directory);
        assertThat(monitor.runRound().checkpoint().size()).isEqualTo(100);
        Files.delete(directory.resolve("1/tile/0/000"));
        serveLog(MIRROR, new TestLog(110));
        serveLog(ORIGIN, new TestLog(110));

        assertThat(monitor.runRound().checkpoint().size()).isEqualTo(110);
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        Matcher entriesUrl = ENTRIES_URL.matcher(request.url());
        byte[] body = entriesUrl.matches() && batchSources.containsKey(entriesUrl.group(1))
                ? batchSources.get(entriesUrl.group(1)).apply(Long.parseLong(entriesUrl.group(2)))
                : bodiesByUrl.get(request.url());
        return CompletableFuture.completedFuture(
                body == null ? new HttpResponse(404, Map.of(), new byte[0]) : new HttpResponse(200, Map.of(), body));
    }

    @Override
    public boolean isConnected(String url) {
        return true;
    }

    @Override
    public void close() {}

    private LogMonitor createMonitor(Path directory) {
        ClientConfig config = ClientConfig.of(
                        TestLog.NETWORK.trustRoot(), List.of(ORIGIN), List.of(MIRROR), null, false)
                .withWitnesses(TestLog.WITNESSES);
        return new LogMonitor(config, 1, directory, this);
    }

    private static String describeFork(LogMonitor.Report report) throws Exception {
        assertThat(report.fork()).isNotNull();
        return report.fork().verify(TestLog.NETWORK.trustRoot());
    }

    private static byte[] encodeBatch(TestLog log, long knownSize) {
        if (knownSize >= log.getSize()) {
            return new byte[0];
        }
        Checkpoint checkpoint = log.signCheckpoint(log.getSize(), 3);
        return new ByteWriter()
                .writeU16Prefixed(PublishedCheckpoint.sign(checkpoint, TestLog.NETWORK.onlineKey())
                        .endorsement()
                        .getEncoded())
                .writeBytes(log.open()
                        .proveRange(
                                checkpoint, Math.max(0, knownSize - 1), Math.min(log.getSize(), knownSize + Tile.WIDTH))
                        .encode())
                .toByteArray();
    }

    private void serveLog(NodeAddress node, TestLog log) {
        serveCheckpoint(node, log.signCheckpoint(log.getSize(), 3));
        batchSources.put(node.url(), size -> encodeBatch(log, size));
    }

    private void serveCheckpoint(NodeAddress node, Checkpoint checkpoint) {
        bodiesByUrl.put(
                node.url() + ReadPaths.ROOT,
                TestLog.signRoot(TestLog.FIRST_VERSION, "honest").getEncoded().array());
        bodiesByUrl.put(
                node.url() + "/log/1/checkpoint", checkpoint.getEncoded().array());
    }
}
