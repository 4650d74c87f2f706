package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Scheduler;
import com.finchpost.origin.feed.OriginFeed;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An expected failure for docs/known-issues.md, and its control. The only mirror holds the slots of the only shard. */
class SyncKnownIssuesTest {
    private static final String MIRROR_ID = "holder";
    private static final int TOPIC = Topics.ofShard(0);

    private final TestNetwork keys = TestNetwork.create();
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private final Metrics metrics = new Metrics();
    private Hash previousHash = VersionManifest.NO_PREVIOUS;
    private HttpServer server;
    private OriginFeed feed;
    private SyncExecutor executor;
    private VersionChain chain;
    private GapResolver gapResolver;
    private PayloadDownloader downloader;
    private Upstream manifestSource;
    private Upstream deltaSource;

    @BeforeEach
    void startOrigin(@TempDir Path directory) throws IOException {
        server = HttpServer.create(ServerConfig.ofLoopback(0), directory, runtime);
        feed = new OriginFeed(TestNetwork.NETWORK_ID, "origin", runtime, server.getMetrics());
        feed.register(server.getRouter());
        server.start();
        DirectoryEntry origin = FeedNetwork.createEntry("origin", "region-0", server.getLocalUrl(), 1, List.of());
        feed.setDirectory(
                List.of(FeedNetwork.createEntry(MIRROR_ID, "region-0", "https://holder.invalid", 1, List.of(0))),
                List.of(origin));

        var peers =
                new PeerTable(MIRROR_ID, "region-0", List.of(), List.of(origin), Scheduler.of(runtime.getScheduler()));
        var trustStore = new TrustChainStore(directory.resolve("trust.json"), keys.trustRoot(), _ -> {});
        executor = new SyncExecutor(peers.getScheduler());
        chain = new VersionChain(new FeedLog(1000, 1 << 24), trustStore, (_, _) -> {});
        gapResolver = new GapResolver(chain, null, runtime.getClock());
        downloader = new PayloadDownloader(chain, executor, 0, metrics);
        var credential = FeedCredential.sign(
                TestNetwork.NETWORK_ID, MIRROR_ID, FeedCredential.ORIGIN_AUDIENCE, TestNetwork.deriveKey(MIRROR_ID));
        var transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
        manifestSource = new Upstream(origin, peers.getPeer(origin), credential, transport, trustStore, executor);
        manifestSource.setSlotTopics(Set.of(Topics.GLOBAL));
        deltaSource = new Upstream(origin, peers.getPeer(origin), credential, transport, trustStore, executor);
        deltaSource.setSlotTopics(Set.of(TOPIC));
    }

    @AfterEach
    void stopOrigin() {
        server.close(Duration.ZERO);
        runtime.close();
    }

    @Test
    void slotDeltaOf800KilobytesThatPrecedesItsManifestIsKept() {
        pushDeltaBeforeManifest(400);

        assertThat(chain.getNextVersions()).containsEntry(TOPIC, 3L);
    }

    /** Passes only while its last assertion fails. See journal/bugs/slot-deltas-discarded-after-a-burst.md. */
    @Test
    void slotDeltaOf2MegabytesThatPrecedesItsManifestIsKept() {
        pushDeltaBeforeManifest(1_000);
        assertThat(deltaSource.getDropDetail()).contains("response body exceeds");

        assertThatThrownBy(() -> assertThat(chain.getNextVersions()).containsEntry(TOPIC, 3L))
                .isInstanceOf(AssertionError.class);
    }

    /** Downloads the delta of version 2, with {@code editCount} incompressible edits of 2 KB, and then its manifest. */
    private void pushDeltaBeforeManifest(int editCount) {
        VersionHeader header = sealVersion(1, 1);
        runSyncUntil(deltaSource, deltaSource::hasAnswered);
        // The root changes the announcement, which the origin does not repeat to one mirror id at once.
        feed.offerRoot(SignedRoot.sign(header, keys.onlineKey()));
        runSyncUntil(manifestSource, () -> chain.getHead() != null);
        chain.followShards(new DeltaCursors(1, Map.of(0, 2L)));
        double initialBytes = metrics.getTotal(Synchronizer.RECEIVED_BYTES_METRIC);

        sealVersion(2, editCount);
        runSyncUntil(
                deltaSource,
                () -> deltaSource.isClosed() || metrics.getTotal(Synchronizer.RECEIVED_BYTES_METRIC) > initialBytes);
        assertThat(chain.getHead().getVersion()).isEqualTo(1);
        runSyncUntil(manifestSource, () -> chain.getHead().getVersion() == 2);
    }

    @CanIgnoreReturnValue
    private VersionHeader sealVersion(long version, int editCount) {
        var summary = new VersionSummary(Map.of(), List.of());
        var delta = new ShardDelta(IntStream.range(0, editCount)
                .mapToObj(index -> FeedNetwork.createEdit(0, index))
                .toList());
        var header = new VersionHeader(
                TestNetwork.NETWORK_ID,
                1,
                version,
                System.currentTimeMillis(),
                2,
                TreeHashes.EMPTY_BUCKET,
                TreeHashes.EMPTY_BUCKET);
        VersionManifest manifest = VersionManifest.sign(
                header,
                previousHash,
                PayloadDigest.of(summary.encode()),
                List.of(PayloadDigest.of(delta.encode())),
                keys.onlineKey());
        feed.offerVersion(manifest, summary, _ -> CompressedBlock.encode(delta.encode()));
        previousHash = manifest.computeHash();
        return header;
    }

    private void runSyncUntil(Upstream upstream, BooleanSupplier condition) {
        List<Upstream> upstreams = List.of(upstream);
        await().atMost(RecordingMirror.TIMEOUT)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> {
                    executor.runTasks(0);
                    if (condition.getAsBoolean()) {
                        return true;
                    }
                    gapResolver.resolveGaps(upstreams, null, executor.getNowMillis());
                    var _ = downloader.scheduleDownloads(upstreams);
                    if (!upstream.hasAnswered()) {
                        upstream.renewPollBudget();
                        upstream.pollAnnouncement(chain.getNextVersions(), null);
                    }
                    return false;
                });
    }
}
