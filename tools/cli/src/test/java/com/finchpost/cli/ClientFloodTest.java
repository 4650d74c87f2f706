package com.finchpost.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.replica.BinaryParameters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One address floods node processes that have a mirror's production heap, while other addresses make lookups. */
@Tag("faults")
class ClientFloodTest {
    private static final String FLOODING_ADDRESS = "127.0.0.2";
    private static final String HTTP2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    private static final String LARGE_WINDOWS = "000006 04 00 00000000 0004 40000000 000004 08 00 00000000 40000000";
    private static final String ZERO_WINDOW = "000006 04 00 00000000 0004 00000000";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Hash LARGE_REVIEWS = getPartitionHash("large.example");
    private static final String PAGE_TARGET =
            formatTarget(CompanyKeys.createPageQuery(getPartitionHash("popular.example"), 127));
    private static final String SCORE_TARGET =
            formatTarget(Query.of(CompanyKeys.createScoreRange(getPartitionHash("popular.example"))));

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    private final List<Socket> sockets = new ArrayList<>();

    /** What each of many connections sends and then leaves pending. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Flood {
        INCOMPLETE_HTTP1_HEAD(1200, _ -> "GET /v1/root HTTP/1.1\r\n" + "a:b\r\n".repeat(5000)),
        INCOMPLETE_HTTP1_TRAILER(
                1200,
                _ -> "POST /v1/lookup HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + "a:b\r\n".repeat(5000)),
        PIPELINED_HTTP1_REQUESTS(
                1200,
                _ -> ("GET " + PAGE_TARGET + " HTTP/1.1\r\n\r\n").repeat(50) + "GET / HTTP/1.1\r\n\r\n".repeat(3000)),
        /** Each POST has 500 header fields of one byte each, and its body never arrives. */
        EXPANDING_HTTP2_HEADERS(
                20,
                _ -> encodeHttp2(
                        LARGE_WINDOWS, 100, 0x04, "\u0083\u0086" + encodePath("/v1/lookup") + "\u0090".repeat(500))),
        UNREAD_HTTP2_REFUSALS(1200, _ -> encodeHttp2(ZERO_WINDOW, 1000, 0x05, "\u0082\u0086" + encodePath("/none"))),
        UNREAD_HTTP2_PAGES(20, _ -> encodeHttp2(ZERO_WINDOW, 200, 0x05, "\u0082\u0086" + encodePath(PAGE_TARGET))),
        /** Each query differs, so no two share a load. */
        QUERIES_FOR_LARGE_VALUES(100, index -> "GET " + formatLargeTarget(index) + " HTTP/1.1\r\n\r\n");

        private final int connectionCount;
        private final IntFunction<String> input;

        Flood(int connectionCount, IntFunction<String> input) {
            this.connectionCount = connectionCount;
            this.input = input;
        }
    }

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.create(
                directory,
                new ClusterSpec()
                        .origins(1)
                        .mirrors(1)
                        .mirrorsPerProcess(1)
                        .uplinkMbps(40.0)
                        .originJvmOptions(List.of("-Xmx384m")));
        cluster.startAll();
        Random random = new Random(1);
        List<Transaction> transactions = new ArrayList<>();
        for (int index = 0; index < 63; index++) {
            transactions.add(createPut("large.example", "review/" + (100 + index), 128 * 1024, random));
        }
        for (int index = 0; index < 127; index++) {
            transactions.add(createPut("popular.example", "review/" + (100 + index), 1200, random));
        }
        transactions.add(createPut("popular.example", "score", 4, random));
        long version = cluster.writeTransactions(transactions).getLast().version();
        await().atMost(TIMEOUT)
                .until(() -> isServed(cluster.getMirrors().getFirst(), 3, SCORE_TARGET + "&min_version=" + version));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** Restarts a node that an earlier failure has ended. */
    @BeforeEach
    void startNodes() throws IOException {
        cluster.startAll();
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void nodesSurviveAndServeOtherAddresses(Flood flood) throws Exception {
        for (ClusterNode node : cluster.getNodes()) {
            for (int index = 0; index < flood.connectionCount; index++) {
                sendFromFloodingAddress(node, flood.input.apply(index));
            }
            // Lets the node read the input and start the work.
            Thread.sleep(1000);
            await().atMost(Duration.ofSeconds(8))
                    .alias(node.id() + " serves another address")
                    .until(() -> countServedAddresses(node, 3) >= 2);
            closeSockets();
            assertThat(cluster.isRunning(node.id())).as(node.id()).isTrue();
        }
    }

    @Test
    void queryForLargeValuesIsServedOnItsOwn() {
        await().atMost(TIMEOUT).until(() -> isServed(cluster.getMirrors().getFirst(), 3, formatLargeTarget(0)));
    }

    @Test
    void writeWithoutATokenIsRefusedBeforeItsBody() throws IOException {
        sendFromFloodingAddress(
                cluster.getOrigins().getFirst(), "POST /v1/write HTTP/1.1\r\nContent-Length: 20000000\r\n\r\n");
        assertThat(new String(sockets.getLast().getInputStream().readAllBytes(), ISO_8859_1))
                .startsWith("HTTP/1.1 401");
    }

    @Test
    void burstsOfPagesLeaveTheUplinkToOtherAddresses() throws Exception {
        ClusterNode mirror = cluster.getMirrors().getFirst();
        await().atMost(TIMEOUT).until(() -> isServed(mirror, 3, PAGE_TARGET));
        String burst = encodeHttp2(LARGE_WINDOWS, 1000, 0x05, "\u0082\u0086" + encodePath(PAGE_TARGET));
        int servedCount = 0;
        for (int round = 0; round < 10; round++) {
            sendFromFloodingAddress(mirror, burst);
            Socket socket = sockets.getLast();
            Thread.startVirtualThread(() -> discardInput(socket));
            Thread.sleep(200);
            servedCount += countServedAddresses(mirror, 10);
        }
        assertThat(servedCount).isGreaterThanOrEqualTo(90);
    }

    private void sendFromFloodingAddress(ClusterNode node, String input) {
        try {
            sockets.add(openSocket(node, FLOODING_ADDRESS));
            sockets.getLast().getOutputStream().write(input.getBytes(ISO_8859_1));
        } catch (IOException _) {
            // The node has closed the connection.
        }
    }

    private static void discardInput(Socket socket) {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }

    private static int countServedAddresses(ClusterNode node, int addressCount) {
        return (int) IntStream.range(3, 3 + addressCount)
                .filter(lastOctet -> isServed(node, lastOctet, SCORE_TARGET))
                .count();
    }

    private static boolean isServed(ClusterNode node, int lastOctet, String target) {
        try (Socket socket = openSocket(node, "127.0.0." + lastOctet)) {
            socket.getOutputStream().write(("GET " + target + " HTTP/1.0\r\n\r\n").getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1).startsWith("HTTP/1.1 200");
        } catch (IOException _) {
            return false;
        }
    }

    private static Socket openSocket(ClusterNode node, String sourceAddress) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                URI.create(node.url()).getPort(),
                InetAddress.ofLiteral(sourceAddress),
                0);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    /** Returns the preface, {@code hexFrames}, and one HEADERS frame of {@code headerBlock} per stream. */
    private static String encodeHttp2(String hexFrames, int streamCount, int flags, String headerBlock) {
        ByteArrayOutputStream frames = new ByteArrayOutputStream();
        frames.writeBytes(HexFormat.of().parseHex(hexFrames.replace(" ", "")));
        for (int index = 0; index < streamCount; index++) {
            frames.writeBytes(ByteBuffer.allocate(9)
                    .putInt(headerBlock.length() << 8 | 0x01)
                    .put((byte) flags)
                    .putInt(2 * index + 1)
                    .array());
            frames.writeBytes(headerBlock.getBytes(ISO_8859_1));
        }
        return HTTP2_PREFACE + frames.toString(ISO_8859_1);
    }

    /** Returns the HPACK literal of a {@code :path} of at most 254 characters. */
    private static String encodePath(String path) {
        return "\u0004" + (path.length() < 127 ? "" + (char) path.length() : "\u007f" + (char) (path.length() - 127))
                + path;
    }

    private static String formatLargeTarget(int variant) {
        return formatTarget(new Query(IntStream.range(0, 60)
                .mapToObj(index -> new KeyRange(
                        LARGE_REVIEWS, Bytes.ofUtf8("review/" + (100 + index)), Bytes.ofUtf8("s" + variant), 1))
                .toList()));
    }

    private static String formatTarget(Query query) {
        return "/v1/lookup?q=" + BinaryParameters.encode(query.encode());
    }

    private static Hash getPartitionHash(String company) {
        return CompanyKeys.parseKey(company, "score").partitionHash();
    }

    private static Transaction createPut(String company, String key, int valueLength, Random random) {
        byte[] bytes = new byte[valueLength / 4 * 3];
        random.nextBytes(bytes);
        return Transaction.of(Operation.ofPut(company, key, Base64.getEncoder().encodeToString(bytes)));
    }
}
