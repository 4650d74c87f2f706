package com.finchpost.mirror;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.mirror.enrolment.Enroller;
import com.finchpost.mirror.forward.BatchSender;
import com.finchpost.mirror.forward.Forwarder;
import com.finchpost.mirror.forward.HolderExclusions;
import com.finchpost.mirror.oblivious.Gateway;
import com.finchpost.mirror.oblivious.GatewayTable;
import com.finchpost.mirror.oblivious.Relay;
import com.finchpost.mirror.peer.DirectoryTracker;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Scheduler;
import com.finchpost.mirror.rootlog.LogSynchronizer;
import com.finchpost.mirror.status.MirrorStatus;
import com.finchpost.mirror.status.StatusService;
import com.finchpost.mirror.storage.BackgroundThreads;
import com.finchpost.mirror.storage.MirrorStore;
import com.finchpost.mirror.storage.PageFileBudget;
import com.finchpost.mirror.storage.ShardOwnership;
import com.finchpost.mirror.sync.StoreSink;
import com.finchpost.mirror.sync.Synchronizer;
import com.finchpost.mirror.sync.TrustChainStore;
import com.finchpost.mirror.time.ProvenClock;
import com.finchpost.mirror.time.TimeService;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.oblivious.GatewaySecret;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.ManifestChain;
import com.finchpost.replica.NodeCache;
import com.finchpost.replica.PurgeStatus;
import com.finchpost.replica.Replica;
import com.finchpost.replica.ReplicaEndpoints;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.replica.lookup.SectionLoader;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.store.MerkleStore;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running mirror. It catches up from a peer before it answers, so whatever a crash or an old backup left on disk
 * is only material for repair. Without any peer, it serves its saved root while that is fresh. Thread-safe.
 */
public final class MirrorNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorNode.class);

    /** Leaves time to close the store within the usual 10 s between SIGTERM and SIGKILL. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(4);

    private final Closer resources;
    private final HttpServer server;
    private final Replica replica;
    private final StatusService statusService;

    private MirrorNode(MirrorConfig config, NodeRuntime runtime, Closer resources) throws IOException {
        this.resources = resources;
        List<TrustRoot> trustRoots = config.decodeTrustRoots();
        TrustRoot trustRoot = trustRoots.getLast();
        SigningKey key = config.readKey();
        lockDataDirectory(Path.of(config.dataDirectory()), resources);
        server = HttpServer.create(config.server(), Path.of(config.dataDirectory()), runtime);
        server.setNodeId(config.id());
        resources.register(server::close);

        HttpTransport transport = server.createTransport(config.caCertificate(), config.createAddressPolicy());
        var directory = new DirectoryTracker(
                config.resolvePath("peers.json"),
                config.id(),
                config.region(),
                config.mirrors(),
                config.origins(),
                Scheduler.of(runtime.getScheduler()));
        PeerTable peers = directory.getPeerTable();

        var clock = new ProvenClock(runtime.getClock());
        replica = new Replica(trustRoots, clock);
        var trustStore = new TrustChainStore(config.resolvePath("trust.json"), trustRoot, replica::addTrustRoot);
        var holders = new HolderTable(peers, replica::getLatestVersionOfCurrentEpoch, transport);
        resources.register(holders::close);
        var store = new MirrorStore(
                replica,
                trustStore::getSavedKeyEpoch,
                config.resolvePath(ShardOwnership.STORE_DIRECTORY_NAME),
                config.createDiskQuota(),
                holders,
                directory::addStoredMirrors,
                transport,
                server.getMetrics());
        resources.register(store::close);
        resources.register(replica::close);
        resources.register(store::stopSavingVersions);
        EntryCache cache =
                resources.register(startCache(config, replica, store, runtime)).getEntries();
        PurgeStatus.register(server, () -> Math.min(store.getPurgedVersion(), cache.getPurgedVersion()));
        var time = new TimeService(
                key, config.origins(), runtime.getClock(), peers, holders, replica, transport, server.getMetrics());
        SectionLoader sections = ReplicaEndpoints.registerMirror(
                server,
                runtime,
                replica,
                cache,
                time,
                new Forwarder(holders, new HolderExclusions(peers), transport, server.getMetrics()),
                store::getReadyShards);
        var gateways = new GatewayTable(peers, transport, clock);
        Gateway.registerRoute(server, GatewaySecret.derive(key), replica, gateways);
        Relay.registerRoute(server, gateways, transport);
        // Each version's refreshes arrive as a burst, which lookups must not queue behind (journal/full-fleet.md).
        Executor refreshExecutor = BackgroundThreads.createExecutor("refresh");
        var batchSender = new BatchSender(holders, transport, refreshExecutor, server.getMetrics());
        resources.register(ReplicaEndpoints.registerRefresh(
                server, runtime, replica, sections, batchSender, refreshExecutor)::close);

        var ownership = new ShardOwnership(Path.of(config.dataDirectory()), config.diskQuotaBytes(), store);
        var sink = new StoreSink(replica, store, directory, ownership);
        server.getRouter()
                .get(
                        ReadPaths.CONFIRMED_ROOT,
                        TrafficClass.CLIENT,
                        Handler.ofImmediate(_ -> time.serveConfirmedRoot()));
        server.getRouter().get(ReadPaths.MANIFEST, TrafficClass.CLIENT, Handler.ofImmediate(sink::serveManifest));
        server.getRouter()
                .get(
                        ManifestChain.PATH,
                        TrafficClass.REPAIR,
                        Handler.ofImmediate(_ ->
                                Response.ofBinary(replica.getManifestChain().getEncodedParts())));
        var synchronizer = new Synchronizer(
                config.sync(),
                new Synchronizer.Identity(trustRoot.policy().networkId(), key, config.computeUplinkMbps()),
                peers,
                trustStore,
                sink,
                server,
                transport,
                runtime);
        resources.register(synchronizer::close);
        Runnable checkTime = () -> {
            time.probeRoutes(Lists.transform(synchronizer.getStatus().upstreams(), upstream -> upstream.id()));
            clock.requestProofIfDue(replica, time.selectSource(AcceptedProofs.ORIGIN, /* isRelayed= */ false));
        };
        schedulePeriodicTask(runtime, ProvenClock.CHECK_INTERVAL, checkTime);
        schedulePeriodicTask(runtime, TimeService.RENEWAL_CHECK_INTERVAL, time::renewDelegation);
        var enroller = new Enroller(config, key, transport, runtime.getClock());
        statusService = new StatusService(
                config, key.getVerifierKey(), server, replica, peers, synchronizer, ownership, enroller, time, runtime);
        statusService.registerRoutes();

        var rootLog = new LogSynchronizer(
                config.resolvePath("root-log"), replica, peers, synchronizer::getStatus, transport, clock);
        rootLog.registerRoutes(server, runtime.getDiskExecutor());
        server.start();
        synchronizer.start();
        resources.register(rootLog.start());
        if (config.url() != null) {
            resources.register(Thread.ofVirtual()
                    .start(() -> enroller.updateEntry(
                            peers,
                            () -> replica.getTrustChain().roots().getLast().getKeyEpoch(),
                            ownership::getUsableBytes))::interrupt);
        }
    }

    /** Starts to listen and returns at once. The mirror synchronises in the background. */
    public static MirrorNode start(MirrorConfig config, NodeRuntime runtime) throws IOException {
        // The AOT cache's profiles give the optimising compiler work from the first class on.
        BackgroundThreads.lowerPriorities();
        MerkleStore.loadNativeLibrary();
        Closer resources = Closer.create();
        try {
            return new MirrorNode(config, runtime, resources);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Returns the base URL of the listen address. */
    public String getUrl() {
        return server.getLocalUrl();
    }

    public Replica getReplica() {
        return replica;
    }

    /** Returns the version that clients get, or -1 if there is none. */
    public long getServedVersion() {
        SignedRoot root = replica.getServedRoot();
        return root == null ? -1 : root.getVersion();
    }

    /** Returns whether the mirror serves a fresh root and every shard that it holds is ready. */
    public boolean isSynced() {
        return statusService.isSynced();
    }

    /** Reads the file system. */
    public MirrorStatus getStatus() {
        return statusService.buildStatus();
    }

    @Override
    public void close() {
        close(DRAIN_TIMEOUT);
    }

    /** Stops listening, waits up to {@code drainTimeout} for requests in progress, and closes the store. */
    public synchronized void close(Duration drainTimeout) {
        server.close(drainTimeout);
        try {
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void schedulePeriodicTask(NodeRuntime runtime, Duration interval, Runnable task) {
        Future<?> future = runtime.getScheduler()
                .scheduleWithFixedDelay(task, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
        resources.register(() -> future.cancel(false));
    }

    private static NodeCache startCache(MirrorConfig config, Replica replica, MirrorStore store, NodeRuntime runtime) {
        // A crash of a release before the page file can have left its cache, with values that were removed since.
        try {
            Files.deleteIfExists(config.resolvePath("section-cache"));
        } catch (IOException e) {
            LOG.warn("Cannot delete the section cache of an earlier release; the next start retries: {}", e.toString());
        }
        var limits = new NodeCache.Limits(
                requireNonNullElse(config.diskCacheBytes(), NodeCache.DEFAULT_FILE_BYTES),
                config.cacheBytes(),
                () -> PageFileBudget.computeBytes(config.createDiskQuota(), store::getReservedBytes));
        return NodeCache.start(Path.of(config.dataDirectory()), limits, replica, runtime.getClock());
    }

    /**
     * On a read-only disk, takes a shared lock, which conflicts with that of a mirror that starts on the writable disk. A
     * {@link DirectoryLock} then excludes the other mirrors that start on the read-only disk.
     */
    static void lockDataDirectory(Path dataDirectory, Closer resources) throws IOException {
        Path lockPath = dataDirectory.resolve("lock");
        FileChannel channel;
        boolean isReadOnly = false;
        try {
            channel = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (FileSystemException e) {
            // A missing permission is a configuration error, which no retry resolves.
            if (e instanceof AccessDeniedException || !Files.exists(lockPath)) {
                throw e;
            }
            channel = FileChannel.open(lockPath, StandardOpenOption.READ);
            isReadOnly = true;
        }
        if (resources.register(channel).tryLock(0, Long.MAX_VALUE, isReadOnly) == null
                || (isReadOnly && !DirectoryLock.tryLockDirectory(dataDirectory, resources))) {
            throw new IOException("another mirror is running in " + dataDirectory);
        }
    }
}
