package com.finchpost.mirror.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.origin.feed.OriginFeed;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.server.Handler;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** An origin feed that seals one edit per shard five times a second, and mirrors that record what they would store. */
final class FeedNetwork implements AutoCloseable {
    static final int SHARD_COUNT = 4;
    static final List<Integer> ALL_SHARDS = List.of(0, 1, 2, 3);

    final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    final List<RecordingMirror> mirrors = new ArrayList<>();
    final HttpServer originServer;
    final List<DirectoryEntry> origins;
    volatile HandlerDecorator originFault = HandlerDecorator.NONE;

    private final Path directory;
    private final OriginFeed feed;
    private final List<TrustRoot> trustRoots = new CopyOnWriteArrayList<>();
    private TestNetwork epoch = TestNetwork.create();
    private Hash previousHash = VersionManifest.NO_PREVIOUS;
    private SignedRoot unreleasedRoot;
    private long version;
    private int shardCount;
    private boolean sealing = true;

    FeedNetwork(Path directory) throws IOException {
        this(directory, SHARD_COUNT);
    }

    FeedNetwork(Path directory, int initialShardCount) throws IOException {
        shardCount = initialShardCount;
        this.directory = directory;
        originServer = HttpServer.create(
                ServerConfig.ofLoopback(0),
                directory,
                runtime.withHandlerDecorator((route, handler) ->
                        request -> originFault.decorate(route, handler).handle(request)));
        feed = new OriginFeed(TestNetwork.NETWORK_ID, "origin", runtime, originServer.getMetrics());
        feed.register(originServer.getRouter());
        trustRoots.add(epoch.trustRoot());
        serveTrustChain(originServer, trustRoots);
        originServer.start();
        origins = List.of(createEntry("origin", "region-0", originServer.getLocalUrl(), List.of()));
        var _ = runtime.getScheduler().scheduleWithFixedDelay(this::sealPeriodicVersion, 0, 200, MILLISECONDS);
    }

    static DirectoryEntry createEntry(String id, String region, String url, List<Integer> shards) {
        return createEntry(id, region, url, SHARD_COUNT, shards);
    }

    static DirectoryEntry createEntry(String id, String region, String url, int shardCount, List<Integer> shards) {
        String key = TestNetwork.deriveKey(id).getVerifierKey().toString();
        return new DirectoryEntry(id, region, url, 40, DirectoryEntry.Status.ONLINE, key, id, shardCount, shards);
    }

    static void serveTrustChain(HttpServer server, List<TrustRoot> roots) {
        server.getRouter()
                .get(
                        "/v1/trust",
                        TrafficClass.TIME,
                        Handler.ofImmediate(request -> Response.ofBinary(new TrustChain(roots)
                                .skipThrough(request.requireLongParameter("after"))
                                .encode())));
    }

    /** Returns an incompressible edit whose partition hash holds its shard and version. */
    static Mutation createEdit(int shard, long version) {
        byte[] value = new byte[2_000];
        new Random(version * SHARD_COUNT + shard).nextBytes(value);
        return new Mutation.Put(new RecordKey(new Hash(shard, version, 0, 0), Bytes.EMPTY), Bytes.wrap(value));
    }

    /** Starts a mirror that the origin accepts, but that knows no other node yet. */
    RecordingMirror addMirror(List<Integer> shards, SyncConfig config) throws IOException {
        String id = "mirror-" + mirrors.size();
        var mirror =
                new RecordingMirror(id, "region-" + mirrors.size() % 3, shards, config, directory.resolve(id), runtime);
        mirrors.add(mirror);
        setShardCount(shardCount);

        return mirror;
    }

    RecordingMirror addMirror() throws IOException {
        return addMirror(ALL_SHARDS, SyncConfig.DEFAULT);
    }

    /** Starts a mirror that follows only the origin. */
    RecordingMirror addRelay() throws IOException {
        RecordingMirror relay = addMirror();
        relay.peers.setDirectory(List.of(relay.entry), origins);
        return relay;
    }

    void publishDirectory() {
        mirrors.forEach(mirror -> mirror.peers.setDirectory(listEntries(), origins));
    }

    synchronized long getVersion() {
        return version;
    }

    synchronized void setVersion(long version) {
        this.version = version;
    }

    /** Groups the edits of the next versions into {@code shardCount} deltas. Mirrors' shards stay out of SHARD_COUNT. */
    synchronized void setShardCount(int shardCount) {
        this.shardCount = shardCount;
        feed.setDirectory(
                listEntries().stream()
                        .map(entry -> entry.withShardCount(shardCount))
                        .toList(),
                origins);
    }

    synchronized void startNextEpoch(boolean recovery) {
        epoch = TestNetwork.createEpoch(trustRoots.size() + 1L, recovery);
        trustRoots.add(epoch.trustRoot());
    }

    synchronized void recoverAtVersion(long genuineVersion) {
        version = genuineVersion;
        startNextEpoch(true);
    }

    synchronized void stopSealing() {
        sealing = false;
    }

    synchronized void resumeSealing() {
        sealing = true;
    }

    private synchronized void sealPeriodicVersion() {
        if (sealing) {
            sealVersion();
        }
    }

    synchronized void sealVersion() {
        version++;
        var header = new VersionHeader(
                TestNetwork.NETWORK_ID,
                trustRoots.size(),
                version,
                System.currentTimeMillis(),
                2,
                TreeHashes.EMPTY_BUCKET,
                TreeHashes.EMPTY_BUCKET);
        var summary = new VersionSummary(Map.of(), List.of());
        List<ShardDelta> deltas = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ShardDelta(ShardSet.streamOverlapping(shard, shardCount, SHARD_COUNT)
                        .mapToObj(part -> createEdit(part, version))
                        .toList()))
                .toList();
        VersionManifest manifest = VersionManifest.sign(
                header,
                previousHash,
                PayloadDigest.of(summary.encode()),
                deltas.stream().map(delta -> PayloadDigest.of(delta.encode())).toList(),
                epoch.onlineKey());
        if (unreleasedRoot != null) {
            feed.offerRoot(unreleasedRoot);
        }
        feed.offerVersion(
                manifest,
                summary,
                shard -> CompressedBlock.encode(deltas.get(shard).encode()));
        previousHash = manifest.computeHash();
        unreleasedRoot = SignedRoot.sign(header, epoch.onlineKey());
    }

    @Override
    public void close() {
        mirrors.forEach(RecordingMirror::close);
        originServer.close(Duration.ZERO);
        runtime.close();
    }

    private List<DirectoryEntry> listEntries() {
        return mirrors.stream().map(mirror -> mirror.entry).toList();
    }
}
