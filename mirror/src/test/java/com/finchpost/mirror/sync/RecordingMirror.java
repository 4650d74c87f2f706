package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Scheduler;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.mirror.storage.SavedVersions;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.AddressPolicy;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Synchronizer} on a real server, with a switchable fault and a sink that records its calls. */
final class RecordingMirror implements VersionSink, AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final DirectoryEntry entry;
    final PeerTable peers;
    final HttpServer server;
    final Synchronizer synchronizer;
    final List<TrustRoot> trustRoots =
            new CopyOnWriteArrayList<>(List.of(TestNetwork.create().trustRoot()));
    final List<Long> resynchronizedVersions = new CopyOnWriteArrayList<>();
    volatile HandlerDecorator fault = HandlerDecorator.NONE;
    volatile long appliedVersion;

    /** A version whose top tree no source supplies. */
    volatile long unavailableVersion = -1;

    volatile int shardCount;
    volatile boolean complete;
    volatile Runnable commitHook = () -> {};
    volatile Set<Integer> lateShards = Set.of();

    /** The duration of each commit that has edits. */
    volatile Duration editDelay = Duration.ZERO;

    private final List<Mutation> edits = new CopyOnWriteArrayList<>();
    private volatile SignedRoot root;

    RecordingMirror(
            String id, String region, List<Integer> shards, SyncConfig config, Path directory, NodeRuntime runtime)
            throws IOException {
        HandlerDecorator switchable =
                (route, handler) -> request -> fault.decorate(route, handler).handle(request);
        server = HttpServer.create(
                ServerConfig.ofLoopback(0),
                Files.createDirectories(directory),
                runtime.withHandlerDecorator(switchable));
        FeedNetwork.serveTrustChain(server, trustRoots);
        server.start();
        entry = FeedNetwork.createEntry(id, region, server.getLocalUrl(), shards);
        peers = new PeerTable(id, region, List.of(), List.of(), Scheduler.of(runtime.getScheduler()));
        synchronizer = new Synchronizer(
                config,
                new Synchronizer.Identity(TestNetwork.NETWORK_ID, TestNetwork.deriveKey(id), 40),
                peers,
                new TrustChainStore(directory.resolve("trust.json"), trustRoots.getFirst(), trustRoots::add),
                this,
                server,
                server.createTransport(null, AddressPolicy.ALLOW_PRIVATE),
                runtime);
        synchronizer.start();
    }

    /** Lets the mirror know {@code upstreams} and no origin node. */
    void followMirrors(RecordingMirror... upstreams) {
        peers.setDirectory(Stream.of(upstreams).map(upstream -> upstream.entry).toList(), List.of());
    }

    /** Waits for the root of {@code version} and for its edit in every shard. */
    void awaitVersion(long version) {
        await(entry.id() + " at version " + version)
                .pollDelay(Duration.ZERO)
                .atMost(TIMEOUT)
                .until(() -> root != null
                        && root.getVersion() >= version
                        && entry.shards().stream()
                                .allMatch(shard ->
                                        listEditVersions(shard).stream().anyMatch(edit -> edit >= version)));
    }

    List<Long> listEditVersions(int shard) {
        return listEdits(shard).stream()
                .map(edit -> edit.partitionHash().word1())
                .toList();
    }

    /** Asserts that each shard received the origin's edits unchanged, in order, once, and without a gap. */
    void assertEditsAreExact() {
        for (int shard : entry.shards()) {
            List<Mutation> actual = listEdits(shard);
            long firstVersion = actual.getFirst().partitionHash().word1();
            assertThat(actual)
                    .isEqualTo(LongStream.range(firstVersion, firstVersion + actual.size())
                            .mapToObj(version -> FeedNetwork.createEdit(shard, version))
                            .toList());
        }
    }

    long countDrops(DropReason reason) {
        return server.getMetrics()
                .registerCounter(Synchronizer.DROPPED_UPSTREAMS_METRIC, "", "reason", reason.getLabel())
                .sum();
    }

    @Override
    public void resynchronize(VersionManifest manifest) {
        shardCount = manifest.shardDeltas().size();
        resynchronizedVersions.add(manifest.getVersion());
        appliedVersion = manifest.getVersion();
    }

    @Override
    public void resynchronizeToHeader(VersionHeader header) throws IOException {
        if (header.version() == unavailableVersion) {
            throw new IOException("no source supplied version " + header.version());
        }
        resynchronizedVersions.add(header.version());
        appliedVersion = header.version();
    }

    @Override
    public void applyVersion(VersionManifest manifest, byte[] encodedSummary, DeltaBatch deltas) {
        applyLateDeltas(deltas);
        shardCount = manifest.shardDeltas().size();
        appliedVersion = manifest.getVersion();
    }

    @Override
    public void applyLateDeltas(DeltaBatch deltas) {
        commitHook.run();
        if (deltas.mutations().iterator().hasNext()) {
            Uninterruptibles.sleepUninterruptibly(editDelay);
        }
        edits.addAll(Lists.newArrayList(deltas.mutations()));
        lateShards = deltas.lateShards().indexes();
    }

    @Override
    public boolean holdsCompleteVersion(long version) {
        return complete;
    }

    @Override
    public void checkForFork(SignedRoot root) {}

    @Override
    public void checkForFork(VersionManifest previous, VersionManifest next) {}

    @Override
    public @Nullable SavedVersions getSavedVersions() {
        return null;
    }

    @Override
    public void activateRoot(SignedRoot newRoot) throws VerificationException {
        trustRoots.get((int) newRoot.header().keyEpoch() - 1).verifyRoot(newRoot);
        root = newRoot;
    }

    @Override
    public SignedRoot getActiveRoot() {
        return root;
    }

    @Override
    public Set<Integer> getOwnedShards() {
        // As in a real mirror, the first version's directory assigns the shards.
        return resynchronizedVersions.isEmpty()
                ? Set.of()
                : Set.copyOf(entry.withShardCount(shardCount).shards());
    }

    @Override
    public void close() {
        synchronizer.close();
        server.close(Duration.ZERO);
    }

    private List<Mutation> listEdits(int shard) {
        return edits.stream()
                .filter(edit -> edit.partitionHash().word0() == shard)
                .toList();
    }
}
