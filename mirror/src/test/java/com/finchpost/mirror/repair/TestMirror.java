package com.finchpost.mirror.repair;

import com.finchpost.mirror.forward.BatchSender;
import com.finchpost.mirror.forward.Forwarder;
import com.finchpost.mirror.forward.HolderExclusions;
import com.finchpost.mirror.peer.DirectoryTracker;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Scheduler;
import com.finchpost.mirror.storage.MirrorStore;
import com.finchpost.mirror.time.TimeService;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.NodeCache;
import com.finchpost.replica.Replica;
import com.finchpost.replica.ReplicaEndpoints;
import com.finchpost.replica.lookup.Refresher;
import com.finchpost.replica.lookup.SectionLoader;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** A mirror without the sync meshes: tests deliver versions by direct calls. */
public record TestMirror(
        DirectoryEntry entry,
        Path storeDirectory,
        TestServer server,
        Replica replica,
        PeerTable peers,
        HolderTable holders,
        MirrorStore store,
        TimeService time,
        Refresher refresher,
        NodeCache cache)
        implements AutoCloseable {
    public static final int SHARD_COUNT = 2;

    /** A mirror whose id starts with this is listed as a shield. */
    public static final String SHIELD_ID_PREFIX = "shield";

    static TestMirror start(
            String id,
            String region,
            List<Integer> shards,
            List<DirectoryEntry> origins,
            Path directory,
            NodeRuntime runtime,
            Duration scrubPeriod)
            throws IOException {
        TestServer server = new TestServer(directory, runtime);
        HttpTransport transport = server.getTransport();
        Metrics metrics = server.getHttpServer().getMetrics();
        Replica replica = new Replica(List.of(TestOrigin.NETWORK.trustRoot()), runtime.getClock());
        var tracker = new DirectoryTracker(
                directory.resolve("peers.json"),
                id,
                region,
                List.of(),
                List.of(),
                Scheduler.of(runtime.getScheduler()));
        PeerTable peers = tracker.getPeerTable();
        HolderTable holders = new HolderTable(peers, replica::getLatestVersionOfCurrentEpoch, transport);
        MirrorStore store = new MirrorStore(
                replica,
                () -> Long.MAX_VALUE,
                directory.resolve("store"),
                null,
                holders,
                tracker::addStoredMirrors,
                transport,
                metrics,
                scrubPeriod);
        var time = new TimeService(
                TestNetwork.deriveKey(id),
                Lists.transform(origins, DirectoryEntry::toAddress),
                runtime.getClock(),
                peers,
                holders,
                replica,
                transport,
                metrics);
        NodeCache cache = NodeCache.start(directory, NodeCache.Limits.ofFile(8 << 20), replica, runtime.getClock());
        SectionLoader sections = ReplicaEndpoints.registerMirror(
                server.getHttpServer(),
                runtime,
                replica,
                cache.getEntries(),
                time,
                new Forwarder(holders, new HolderExclusions(peers), transport, metrics),
                store::getReadyShards);
        TestMirror mirror = new TestMirror(
                id.startsWith(SHIELD_ID_PREFIX)
                        ? createEntry(id, region, server, shards).toShield()
                        : createEntry(id, region, server, shards),
                directory.resolve("store"),
                server,
                replica,
                peers,
                holders,
                store,
                time,
                ReplicaEndpoints.registerRefresh(
                        server.getHttpServer(),
                        runtime,
                        replica,
                        sections,
                        new BatchSender(holders, transport, runtime.getExecutor(), metrics),
                        runtime.getDiskExecutor()),
                cache);
        mirror.setOwnedShards(shards);
        return mirror;
    }

    static DirectoryEntry createEntry(String id, String region, TestServer server, List<Integer> shards) {
        return new DirectoryEntry(
                id, region, server.getUrl(), 40, DirectoryEntry.Status.ONLINE, "", id, SHARD_COUNT, shards);
    }

    void setOwnedShards(List<Integer> shards) {
        BitSet owned = new BitSet();
        shards.forEach(owned::set);
        store.setOwnedShards(SHARD_COUNT, owned);
    }

    /** Returns the hash of the stored records of {@code shard}. */
    Hash getStoredHash(int shard) {
        try (StoreSnapshot snapshot = replica.acquireLatestSnapshot()) {
            return snapshot.getTopTree(TreeId.DATA).getNodeHash(1, shard);
        }
    }

    boolean isRepaired() {
        RepairProgress progress = store.getProgress();
        return progress.isComplete()
                && progress.ownedShards().stream()
                        .allMatch(shard -> getStoredHash(shard)
                                .equals(replica.getLatest().topTree().getNodeHash(1, shard)));
    }

    @Override
    public void close() {
        refresher.close();
        server.close();
        cache.close();
        store.close();
        holders.close();
        replica.close();
    }
}
