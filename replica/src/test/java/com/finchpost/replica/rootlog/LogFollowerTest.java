package com.finchpost.replica.rootlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFollowerTest {
    private static final TrustRoot TRUST_ROOT = TestLog.NETWORK.trustRoot();

    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<ForkProof> forks = new ArrayList<>();

    @TempDir
    private Path path;

    private record MemoryStore(TestLog log, PublishedCheckpoint published) implements LogStore {
        static MemoryStore of(TestLog log, int witnessCount) {
            return new MemoryStore(
                    log,
                    PublishedCheckpoint.sign(
                            log.signCheckpoint(log.getSize(), witnessCount), TestLog.NETWORK.onlineKey()));
        }

        @Override
        public long findNewestKeyEpoch() {
            return 1;
        }

        @Override
        public PublishedCheckpoint readCheckpoint(long keyEpoch) {
            return published;
        }

        @Override
        public long readFirstIndex(long keyEpoch) {
            return 0;
        }

        @Override
        public byte @Nullable [] readTile(long keyEpoch, Tile tile) {
            return log.getTiles().get(tile);
        }
    }

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.close(Duration.ZERO));
        transport.close();
        runtime.close();
    }

    @Test
    void fullCopyResumesAfterARestartAndServesTheSameTiles() throws Exception {
        TestLog log = new TestLog(300);
        assertThat(copyLog(MemoryStore.of(log, 0), LogFollower.Retention.ALL)).isTrue();
        assertThat(copyLog(MemoryStore.of(log, 0), LogFollower.Retention.ALL)).isFalse();
        assertThat(copyLog(MemoryStore.of(log, 2), LogFollower.Retention.ALL)).isTrue();
        assertThat(copyLog(MemoryStore.of(log.growTo(1000, "honest"), 3), LogFollower.Retention.ALL))
                .isTrue();

        String url = serveStore(openCopy()) + "/log/1/";
        assertThat(fetchPath(url + "checkpoint").body())
                .isEqualTo(log.signCheckpoint(1000, 3).getEncoded().array());
        for (String tile : List.of("tile/0/002", "tile/entries/003.p/232", "tile/entries/001.p/44", "tile/1/000.p/3")) {
            assertThat(fetchPath(url + tile).body())
                    .isEqualTo(log.open().encodeTile(Tile.Prefix.parsePath(tile).orElseThrow()));
        }
        assertThat(fetchPath(url + "tile/0/003").status()).isEqualTo(404);
        assertThat(forks).isEmpty();
    }

    @Test
    void recentCopyStartsNearTheEndAndSuppliesAnother() throws Exception {
        TestLog log = new TestLog(70_000);
        copyLog(MemoryStore.of(log, 2), LogFollower.Retention.RECENT);
        var second = new RootLogDirectory(path.resolve("second"));
        new LogFollower(second, transport, forks::add)
                .copyLog(serveStore(openCopy()), List.of(TRUST_ROOT), 1, LogFollower.Retention.RECENT);

        assertThat(second.readFirstIndex(1)).isEqualTo(67_840);
        List<SignedRoot> roots = List.of(
                TestLog.signRoot(TestLog.FIRST_VERSION + 69_000, "honest"),
                TestLog.signRoot(1, "honest"),
                TestLog.signRoot(Long.MAX_VALUE / 2000, "honest"));
        LogProof proof = LogProof.decode(
                fetchPath(serveStore(second) + LogQuery.of(roots).formatTarget())
                        .body());
        assertThat(proof.entries()).extracting(LogProof.Entry::index).containsExactly(69_001L, 67_840L, 69_999L);
        assertThat(proof.entries().getFirst().text()).isEqualTo(Bytes.EMPTY);
        proof.withTextsOf(roots).verify(TRUST_ROOT);
    }

    @Test
    void forkedLogIsRefusedWithEvidence() throws Exception {
        copyLog(MemoryStore.of(new TestLog(100), 0), LogFollower.Retention.ALL);
        TestLog forked = new TestLog(10).growTo(11, "forged").growTo(120, "honest");

        assertThatThrownBy(() -> copyLog(MemoryStore.of(forked, 0), LogFollower.Retention.ALL))
                .hasMessageContaining("does not extend");
        assertThat(forks.getFirst().verify(TRUST_ROOT)).endsWith("differ in their first 100 entries");
        assertThat(openCopy().readCheckpoint(1).checkpoint().size()).isEqualTo(100);
    }

    /** Expected to fail: journal/check-log-and-private-lookups.md. */
    @Test
    void recentCopyIsNotReplacedByAMuchLongerForkWithoutEvidence() throws Exception {
        copyLog(MemoryStore.of(new TestLog(100), 2), LogFollower.Retention.RECENT);
        copyLog(MemoryStore.of(new TestLog(10).growTo(3000, "forged"), 0), LogFollower.Retention.RECENT);

        assertThat(openCopy().readCheckpoint(1).checkpoint().size()).isEqualTo(3000);
        assertThatThrownBy(() -> assertThat(forks).isNotEmpty()).isInstanceOf(AssertionError.class);
    }

    @Test
    void upstreamCannotRemoveCosignaturesOrChangeAnEntry() {
        TestLog log = new TestLog(10);
        PublishedCheckpoint published = MemoryStore.of(log, 3).published();
        var stripped =
                new MemoryStore(log, new PublishedCheckpoint(log.signCheckpoint(10, 1), published.endorsement()));
        var changed = new MemoryStore(new TestLog(5).growTo(10, "forged"), published);

        assertThatThrownBy(() -> copyLog(stripped, LogFollower.Retention.ALL))
                .hasMessageContaining("other signature lines");
        assertThatThrownBy(() -> copyLog(changed, LogFollower.Retention.ALL)).hasMessageContaining("do not hash");
        assertThat(forks).isEmpty();
    }

    @Test
    void damagedCopyIsReplacedAndIsNoEvidence() throws Exception {
        TestLog log = new TestLog(100);
        copyLog(MemoryStore.of(log, 0), LogFollower.Retention.ALL);
        Files.write(path.resolve("copy/1/tile/0/000"), new byte[100 * Hash.BYTES]);
        MemoryStore source = MemoryStore.of(log.growTo(110, "honest"), 0);

        assertThatThrownBy(() -> copyLog(source, LogFollower.Retention.ALL)).hasMessageContaining("damaged");
        assertThat(copyLog(source, LogFollower.Retention.ALL)).isTrue();
        assertThat(openCopy().openLog(1).computeRootHash(110))
                .isEqualTo(source.published().checkpoint().hash());
        assertThat(forks).isEmpty();
    }

    private RootLogDirectory openCopy() {
        return new RootLogDirectory(path.resolve("copy"));
    }

    @CanIgnoreReturnValue
    private boolean copyLog(LogStore source, LogFollower.Retention retention) throws Exception {
        return new LogFollower(openCopy(), transport, forks::add)
                .copyLog(serveStore(source), List.of(TRUST_ROOT), 1, retention);
    }

    private String serveStore(LogStore store) throws IOException {
        HttpServer server = HttpServer.create(ServerConfig.ofLoopback(0), path, runtime);
        servers.add(server);
        new LogEndpoints(store).registerRoutes(server, runtime.getDiskExecutor());
        server.start();
        return server.getLocalUrl();
    }

    private HttpResponse fetchPath(String url) throws Exception {
        return transport.fetchResponse(HttpRequest.get(url));
    }
}
