package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Scheduler;
import com.finchpost.mirror.storage.SavedVersions;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.PayloadQuery;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.Metrics;
import com.finchpost.transport.AddressPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadDownloaderTest {
    private static final int TOPIC = Topics.ofShard(0);

    private PeerTable peers;
    private SyncExecutor executor;
    private final Metrics metrics = new Metrics();
    private FeedNetwork network;
    private TrustChainStore trustStore;
    private VersionChain chain;
    private GapResolver gapResolver;
    private PayloadDownloader downloader;

    @BeforeEach
    void startNetwork(@TempDir Path directory) throws IOException {
        network = new FeedNetwork(directory);
        peers = new PeerTable(
                "own", "region-0", List.of(), network.origins, Scheduler.of(network.runtime.getScheduler()));
        executor = new SyncExecutor(peers.getScheduler());
        trustStore = new TrustChainStore(
                directory.resolve("trust.json"), TestNetwork.create().trustRoot(), _ -> {});
        chain = new VersionChain(new FeedLog(1000, 1 << 20), trustStore, (_, _) -> {});
        gapResolver = new GapResolver(chain, null, network.runtime.getClock());
        downloader = new PayloadDownloader(chain, executor, 0, metrics);
    }

    @AfterEach
    void stopNetwork() {
        network.close();
    }

    /** The origin sends a slot's delta once, so a discarded one would have to wait in the fallback queue. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void slotDeltasThatPrecedeTheirManifestsAreKeptUntilTheManifestsArrive(int versionCount) throws IOException {
        RecordingMirror relay = network.addMirror(List.of(), SyncConfig.DEFAULT);
        relay.peers.setDirectory(List.of(relay.entry), network.origins);
        String ownId = network.addMirror(List.of(0), SyncConfig.DEFAULT).entry.id();
        Upstream manifestSource = subscribe(ownId, relay.entry, false);
        Upstream origin = subscribe(ownId, network.origins.getFirst(), true);
        origin.setSlotTopics(Set.of(TOPIC));
        runSyncUntil(manifestSource, () -> chain.getHead() != null);
        network.stopSealing();
        long version = network.getVersion() + 1;
        runSyncUntil(manifestSource, () -> chain.getHead().getVersion() == version - 1);
        chain.followShards(new DeltaCursors(chain.getShardCount(), Map.of(0, version)));
        var versionsSealed = new CompletableFuture<Void>();
        network.originFault = (route, handler) -> route.path().equals(PayloadQuery.PATH)
                ? request -> versionsSealed.thenCompose(_ -> assertDoesNotThrow(() -> handler.handle(request)))
                : handler;
        runSyncUntil(origin, origin::hasAnswered);
        double initialBytes = metrics.getTotal(Synchronizer.RECEIVED_BYTES_METRIC);

        for (int index = 0; index < versionCount; index++) {
            network.sealVersion();
        }
        versionsSealed.complete(null);
        runSyncUntil(origin, () -> metrics.getTotal(Synchronizer.RECEIVED_BYTES_METRIC) > initialBytes);
        assertThat(chain.getNextVersions()).containsEntry(TOPIC, version);

        runSyncUntil(manifestSource, () -> chain.getHead().getVersion() == network.getVersion());
        assertThat(chain.getNextVersions()).containsEntry(TOPIC, version + versionCount);
    }

    @Test
    void restartedMirrorIgnoresAnUpstreamUntilThatReachesItsSavedVersion() throws IOException {
        String ownId = network.addMirror(List.of(0), SyncConfig.DEFAULT).entry.id();
        network.stopSealing();
        network.sealVersion();
        long savedVersion = network.getVersion() + 1;
        var saved = new VersionHeader(
                TestNetwork.NETWORK_ID, 1, savedVersion, 0, 2, TreeHashes.EMPTY_BUCKET, TreeHashes.EMPTY_BUCKET);
        gapResolver = new GapResolver(chain, new SavedVersions(saved, saved), network.runtime.getClock());
        Upstream lagging = subscribe(ownId, network.origins.getFirst(), true);
        runSyncUntil(lagging, lagging::hasAnswered);

        // An hour after the start, every delay of the resolver has passed.
        await().during(Duration.ofSeconds(1)).atMost(RecordingMirror.TIMEOUT).until(() -> {
            gapResolver.resolveGaps(List.of(lagging), null, 3_600_000);
            executor.runTasks(0);
            return chain.getHead() == null;
        });

        network.sealVersion();
        runSyncUntil(lagging, () -> chain.getHead() != null);
        assertThat(chain.getHead().getVersion()).isEqualTo(savedVersion);
    }

    private Upstream subscribe(String ownId, DirectoryEntry entry, boolean origin) {
        String audience = origin ? FeedCredential.ORIGIN_AUDIENCE : entry.id();
        var credential = FeedCredential.sign(TestNetwork.NETWORK_ID, ownId, audience, TestNetwork.deriveKey(ownId));
        var transport = network.runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
        return new Upstream(entry, peers.getPeer(entry), credential, transport, trustStore, executor);
    }

    private void runSyncUntil(Upstream upstream, BooleanSupplier condition) {
        await().atMost(RecordingMirror.TIMEOUT)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> {
                    executor.runTasks(0);
                    gapResolver.resolveGaps(List.of(upstream), null, executor.getNowMillis());
                    var _ = downloader.scheduleDownloads(List.of(upstream));
                    upstream.renewPollBudget();
                    upstream.pollAnnouncement(chain.getNextVersions(), null);
                    return condition.getAsBoolean();
                });
    }
}
