package com.finchpost.origin;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.consensus.setup.ReplicatedLogs;
import com.finchpost.origin.admin.AdminEndpoints;
import com.finchpost.origin.admin.BackupEndpoints;
import com.finchpost.origin.admin.ExportEndpoints;
import com.finchpost.origin.admin.FanOutClient;
import com.finchpost.origin.admin.OriginPurge;
import com.finchpost.origin.admin.RecordEndpoints;
import com.finchpost.origin.admin.ShardEndpoints;
import com.finchpost.origin.apply.HistoryComparison;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.archive.ArchiveEndpoints;
import com.finchpost.origin.archive.ArchiveTracker;
import com.finchpost.origin.config.KnownMembers;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.directory.EnrolmentEndpoint;
import com.finchpost.origin.directory.MirrorAuditor;
import com.finchpost.origin.directory.ShardRebalancer;
import com.finchpost.origin.directory.ShardSplitter;
import com.finchpost.origin.directory.WeightScheduler;
import com.finchpost.origin.feed.OriginFeed;
import com.finchpost.origin.rootlog.CheckpointPublisher;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.time.ClusterClock;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.origin.time.DelegationEndpoint;
import com.finchpost.origin.write.LinkProbe;
import com.finchpost.origin.write.LogFormatUpgrader;
import com.finchpost.origin.write.WriteEndpoint;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.replica.NodeCache;
import com.finchpost.replica.Replica;
import com.finchpost.replica.ReplicaEndpoints;
import com.finchpost.server.HttpException;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Router;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.RawClock;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** One node of the origin: it wires the replicated log and its state machine to the HTTP APIs. See docs/design/origin.md. */
public final class OriginNode implements AutoCloseable {
    private static final long PAGE_FILE_BYTES = 1L << 30;
    private static final int AUDIT_ROUNDS_PER_INTERVAL = 30;
    private static final Duration BACKUP_CLEANUP_INTERVAL = Duration.ofMinutes(1);

    private static final Duration MEMBERS_SAVE_INTERVAL = Duration.ofSeconds(2);

    /** Only a full log segment can be purged. At this interval, the smallest entries fill one within three days. */
    private static final Duration MAX_ENTRY_INTERVAL = Duration.ofSeconds(1);

    private static final Duration REGION_DISCOVERY_INTERVAL = Duration.ofSeconds(5);

    /** Covers the queueing delay that backpressure allows. A stalled log gets no more. */
    private static final int MAX_PENDING_SEAL_COUNT = 4;

    private final Semaphore sealPermits = new Semaphore(MAX_PENDING_SEAL_COUNT);
    private final OriginConfig config;
    private final NodeRuntime runtime;
    private final Closer resources;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final PeriodicTasks tasks = new PeriodicTasks();
    private final LinkProbe linkProbe = new LinkProbe();
    private final ClusterSecret secret;
    private final HttpServer server;
    private final ClusterClock clock;
    private final Replica replica;
    private final VersionPublisher publisher;
    private final ReplicatedState state;
    private final ClusterTime time;
    private final OriginMonitor monitor;
    private final ShardSplitter splitter;
    private final ArchiveTracker archiveTracker = new ArchiveTracker(Ticker.systemTicker());
    private final ArchiveEndpoints archive;

    /** {@code resources} closes in reverse order: the apply thread must stop before the publisher that it feeds. */
    private OriginNode(OriginConfig config, NodeRuntime runtime, Closer resources) throws IOException {
        this.config = config;
        this.runtime = runtime;
        this.resources = resources;
        NodeFiles files = config.getFiles();
        TrustRoot trustRoot = config.decodeTrustRoot();
        secret = ClusterSecret.readFile(files.getClusterSecretFile());
        clock = new ClusterClock(
                runtime.getClock(), () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), RawClock::readMillis);
        server = HttpServer.create(config.server(), files.directory(), runtime, clock::readCorrectedWallClock);
        server.setNodeId(config.id());
        server.useLastResortHandshakeShare();
        replica = new Replica(List.of(trustRoot), () -> Instant.ofEpochMilli(clock.estimateMillis()));
        OriginFeed feed = new OriginFeed(trustRoot.policy().networkId(), config.id(), runtime, server.getMetrics());
        feed.register(server.getRouter());
        publisher = new VersionPublisher(replica, feed, archiveTracker, config.settings());

        OriginStateMachine machine = new OriginStateMachine(files.getStoreDirectory(), secret, new MachineListener());
        resources.register(machine::close);
        resources.register(publisher::close);
        resources.register(tasks::close);
        ReplicatedLog log = ReplicatedLogs.start(config.toLogConfig(), machine);
        resources.register(log::close);
        resources.register(server::close);
        state = new ReplicatedState(machine, log);
        time = new ClusterTime(clock, log);
        splitter = new ShardSplitter(state, time, config.settings().maxShardBytes(), this::findSplitFollowers);
        archive = new ArchiveEndpoints(state, archiveTracker);
        monitor = new OriginMonitor(state, publisher, archive, replica.getForkDetector(), time, runtime.getClock());
    }

    /** Starts a node and returns without waiting for its peers. */
    public static OriginNode start(OriginConfig config, NodeRuntime runtime) throws IOException {
        checkArgument(
                !Files.exists(config.getFiles().getGenesisFile()),
                "node %s has not imported the initial records; run 'finchpost origin import' first",
                config.id());
        Closer resources = Closer.create();
        try {
            OriginNode node = new OriginNode(config, runtime, resources);
            node.startTasks();
            node.startServer();
            return node;
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    public String getUrl() {
        return server.getLocalUrl();
    }

    public OriginStatus getStatus() {
        return monitor.getStatus();
    }

    @VisibleForTesting
    ReplicatedState getState() {
        return state;
    }

    @VisibleForTesting
    ClusterTime getTime() {
        return time;
    }

    /** Completes when the node is closed. It fails if the log stopped for good, after which the process should exit. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Transfers leadership, lets requests in progress finish, then stops. */
    @Override
    public synchronized void close() throws IOException {
        try (resources) {
            transferLeadership();
        }
        termination.complete(null);
    }

    private void transferLeadership() {
        try {
            // Writers would otherwise wait for up to two version intervals.
            proposeSeal().get();
            state.log().transferLeadership();
        } catch (HttpException | ExecutionException _) {
            // Without a majority or cluster time, no successor could seal either.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void startTasks() {
        IsolatedReads isolatedReads = new IsolatedReads(state, publisher);
        tasks.startTask("history", HistoryComparison.INTERVAL, new HistoryComparison(state)::compareWithMembers);
        tasks.startTask("publisher", Duration.ZERO, () -> {
            publisher.publishNext(state.log().isCaughtUp() && !state.machine().isDisputed());
            isolatedReads.publishIfIsolated();
        });
        tasks.startTask("archive", ArchiveEndpoints.PEER_POLL_INTERVAL, archive::pollPeers);
        tasks.startTask("members", MEMBERS_SAVE_INTERVAL, () -> new KnownMembers(config).saveMembers(state.log()));
        tasks.startTask("store", StoreSupervisor.INTERVAL, new StoreSupervisor(state)::superviseStore);
        tasks.startTask("log-format", LogFormatUpgrader.INTERVAL, new LogFormatUpgrader(state)::upgradeIfSupported);
        tasks.startTask("link-probe", LinkProbe.INTERVAL, () -> linkProbe.probeIfDue(state.log()));
        tasks.startTask("clock", ClusterTime.SAMPLE_INTERVAL, time::sampleClocks);
        tasks.startTask("sealer", Duration.ofMillis(config.settings().versionIntervalMillis()), () -> {
            var _ = proposeSeal();
        });
        if (config.settings().versionIntervalMillis() > MAX_ENTRY_INTERVAL.toMillis()) {
            tasks.startTask("barrier", MAX_ENTRY_INTERVAL, () -> {
                if (state.log().isLeader()) {
                    state.awaitCurrentState();
                }
            });
        }
        Duration auditInterval = Duration.ofMillis(config.settings().auditIntervalMillis());
        tasks.startTask(
                "splitter",
                auditInterval.isPositive()
                        ? auditInterval
                        : Duration.ofMillis(OriginSettings.DEFAULT.auditIntervalMillis()),
                splitter::advanceSplit);
        if (auditInterval.isPositive()) {
            MirrorAuditor auditor = new MirrorAuditor(
                    state,
                    replica,
                    time,
                    this::createMirrorTransport,
                    runtime.getEventLoops(),
                    runtime.getExecutor(),
                    auditInterval,
                    server.getMetrics());
            tasks.startTask("auditor", auditInterval.dividedBy(AUDIT_ROUNDS_PER_INTERVAL), auditor::runRound);
            tasks.startTask("weights", auditInterval, new WeightScheduler(state, time, auditInterval)::raiseWeights);
            tasks.startTask("rebalancer", auditInterval, new ShardRebalancer(state, time)::rebalanceShards);
        }
    }

    private HttpTransport createMirrorTransport() {
        return server.createTransport(
                config.caCertificate(), AddressPolicy.of(config.allowPrivateAddresses(), List.of()));
    }

    private List<String> findSplitFollowers(List<String> urls, int shardCount) throws InterruptedException {
        try (HttpTransport transport = createMirrorTransport()) {
            return new FanOutClient(transport, urls).findSplitFollowers(shardCount);
        }
    }

    private void startServer() throws IOException {
        Router router = server.getRouter();
        ExecutorService writeExecutor = Executors.newWorkStealingPool();
        var _ = termination.whenComplete((_, _) -> writeExecutor.shutdown());
        new WriteEndpoint(state, time, publisher.getSignedVersions(), linkProbe, writeExecutor, server.getMetrics())
                .registerRoutes(router);
        new EnrolmentEndpoint(state, config, time).registerRoutes(router, runtime.getExecutor());
        new DelegationEndpoint(
                        () -> {
                            state.requireQuorum();
                            return state.requireControl();
                        },
                        time::requireMillis,
                        publisher::requireTimeSigner,
                        publisher::getLastSealTimestampMillis,
                        state::requestSharedBarrier)
                .registerRoutes(router);
        new AdminEndpoints(state, config, secret, archive::awaitLastSeal).registerRoutes(router, runtime.getExecutor());
        new ShardEndpoints(state, splitter).registerRoutes(router, runtime.getExecutor());
        new RecordEndpoints(state, publisher.getSignedVersions()).registerRoutes(router, runtime.getExecutor());
        NodeCache cache = resources.register(NodeCache.start(
                config.getFiles().getDataDirectory(),
                NodeCache.Limits.ofFile(PAGE_FILE_BYTES),
                replica,
                runtime.getClock()));
        OriginPurge purge = new OriginPurge(state, config.getFiles().getBackupDirectory(), cache.getEntries());
        purge.registerRoutes(server, runtime.getExecutor(), archive::getPurgedVersion);
        tasks.startTask("purge", OriginPurge.INTERVAL, purge::advancePurge);
        ExportEndpoints exports = new ExportEndpoints(state);
        exports.registerRoutes(router, runtime.getExecutor());
        tasks.startTask("export-cleanup", BACKUP_CLEANUP_INTERVAL, exports::releaseIdleExports);
        BackupEndpoints backups = new BackupEndpoints(state, config.getFiles().getBackupDirectory());
        backups.registerRoutes(router, runtime.getExecutor());
        tasks.startTask("backup-cleanup", BACKUP_CLEANUP_INTERVAL, backups::deleteIdleBackups);
        // The operator has configured the witnesses' URLs, so they may be private.
        var checkpoints = new CheckpointPublisher(
                state,
                secret,
                config.settings().witnesses(),
                server.createTransport(config.caCertificate(), AddressPolicy.ALLOW_PRIVATE));
        checkpoints.registerRoutes(server, runtime.getDiskExecutor());
        tasks.startTask(
                "root-log", CheckpointPublisher.computeInterval(config.settings()), checkpoints::publishCheckpoints);
        archive.registerRoutes(router, runtime.getExecutor());
        archive.registerGauges(server.getMetrics(), runtime.getClock());
        ReplicaEndpoints.registerOrigin(
                server,
                runtime,
                replica,
                cache.getEntries(),
                batchRoot -> CompletableFuture.completedFuture(
                        publisher.requireTimeSigner().signTime(time.requireUpperBoundMillis(), batchRoot)));
        monitor.register(server);
        monitor.registerShardGauges(server.getMetrics(), config.settings().maxShardBytes());
        tasks.startTask(
                "region-gauges", REGION_DISCOVERY_INTERVAL, () -> monitor.registerRegionGauges(server.getMetrics()));
        LongAdder failedReadCount = server.getMetrics()
                .registerCounter(
                        "finchpost_origin_corrupt_reads_total",
                        "Reads that found the store damaged; rebuild this node's data.");
        replica.setCorruptionListener((_, _) -> failedReadCount.increment());
        server.start();
    }

    /** Does not wait for earlier seals, so the log's queue delays versions without spreading them out. */
    private CompletableFuture<?> proposeSeal() {
        if (!state.log().isLeader() || state.machine().isDisputed()) {
            return CompletableFuture.allOf();
        }
        byte[] seal = state.machine().createSeal(time.requireMillis()).encode();
        return sealPermits.tryAcquire()
                ? state.log().append(seal).whenComplete((_, _) -> sealPermits.release())
                : CompletableFuture.allOf();
    }

    private final class MachineListener implements OriginStateMachine.Listener {
        @Override
        public void handleSeal(SealedVersion version, StoreSnapshot snapshot) {
            clock.raiseLowerBound(version.root().header().timestampMillis());
            publisher.enqueueVersion(version, snapshot);
        }

        @Override
        public long getArchivedIndex() {
            return archiveTracker.getProgress().copiedIndex();
        }

        @Override
        public byte[] handlePeerRequest(byte[] request) {
            if (ArchiveEndpoints.isPeerRequest(request)) {
                return ArchiveEndpoints.answerPeerRequest(request, archiveTracker);
            }
            return LogFormatUpgrader.isProbe(request) ? request : Json.encode(clock.createReport());
        }

        @Override
        public void handleFatalError(Throwable cause) {
            termination.completeExceptionally(cause);
        }
    }
}
