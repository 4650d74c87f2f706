package com.finchpost.consensus.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.consensus.AppendException;
import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.LogStatus;
import com.finchpost.consensus.LogStatus.GateState;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.consensus.StateMachine;
import com.finchpost.consensus.checkpoint.CheckpointExports;
import com.finchpost.consensus.checkpoint.CheckpointExports.ChunkRequest;
import com.finchpost.consensus.checkpoint.ExclusiveState;
import com.finchpost.consensus.gate.LogReport;
import com.finchpost.consensus.gate.Watermark;
import com.finchpost.consensus.peer.Futures;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerCredentials;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.consensus.peer.PeerRaftSender.CheckpointOffer;
import com.finchpost.consensus.peer.PeerServer;
import com.finchpost.consensus.ratis.RatisServer;
import com.finchpost.consensus.ratis.StateMachineAdapter;
import com.finchpost.consensus.storage.LogDirectory;
import com.finchpost.protocol.codec.Json;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a node, dispatches its peers' calls and stops it after a fatal error. */
public final class RaftNode implements ReplicatedLog {
    private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
    /** gRPC reports its start-up on standard error. The field keeps the logger, and so its level, from being collected. */
    private static final java.util.logging.Logger GRPC_LOG =
            java.util.logging.Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

    static {
        GRPC_LOG.setLevel(java.util.logging.Level.WARNING);
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration REPORT_FLUSH_TIMEOUT = Duration.ofSeconds(1);
    /** Each call occupies a thread, for as long as the disk stalls. A leader has at most 48 in flight. */
    private static final int MAX_LOG_CALL_COUNT = 256;

    private static final ImmutableSet<PeerMethod> LOG_METHODS =
            ImmutableSet.of(PeerMethod.REQUEST_VOTE, PeerMethod.APPEND_ENTRIES, PeerMethod.REPORT_LOG);
    private static final byte[] NO_CONTENT = {};

    private interface Task {
        void run() throws IOException;
    }

    private final LogConfig config;
    private final StateMachine stateMachine;
    private final LogDirectory directory;
    /** Platform threads: virtual ones share their carriers with lookups, which block them in storage reads. */
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("raft-call-", 0).factory());

    private final ExclusiveState state;
    private final PeerClient peers;
    private final CheckpointExports exports;
    private final NodeLifecycle lifecycle;
    private final Proposer proposer;
    private final PeerServer peerServer;
    private final Thread lifecycleThread;
    private final Thread monitorThread;
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final PeerMonitor peerMonitor;
    private final Thread peerMonitorThread;
    private final Semaphore logCallPermits = new Semaphore(MAX_LOG_CALL_COUNT);

    private RaftNode(LogConfig config, StateMachine stateMachine, LogDirectory directory) throws IOException {
        this.config = config;
        this.stateMachine = stateMachine;
        this.directory = directory;
        state = new ExclusiveState(stateMachine);
        peers = new PeerClient(config, executor);
        exports = new CheckpointExports(directory, state);
        lifecycle = new NodeLifecycle(config, directory, state, peers, this::handleFatalError);
        proposer = new Proposer(config.nodeId(), peers, executor, this::getServer);
        peerMonitor = new PeerMonitor(config, peers, this::getServer);
        peerServer = new PeerServer(config, executor, this::handleCall);
        lifecycleThread = createPollingThread("lifecycle", () -> lifecycle.advanceState(proposer));
        monitorThread = createPollingThread("monitor", this::monitorServer);
        peerMonitorThread = createPollingThread("peer-monitor", peerMonitor::pollPeers);
    }

    public static RaftNode open(LogConfig config, StateMachine stateMachine) throws IOException {
        PeerCredentials.checkAddresses(config);
        LogDirectory directory = new LogDirectory(config);
        try {
            RaftNode node = new RaftNode(config, stateMachine, directory);
            node.peerServer.start();
            node.lifecycleThread.start();
            node.monitorThread.start();
            node.peerMonitorThread.start();
            return node;
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    private Thread createPollingThread(String name, Task task) {
        return Thread.ofPlatform().daemon().name(config.nodeId() + "-" + name).unstarted(() -> {
            try {
                while (!stopped.get()) {
                    task.run();
                    Thread.sleep(POLL_INTERVAL);
                }
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
                handleFatalError(e);
            }
        });
    }

    private void monitorServer() throws IOException {
        proposer.abandonCallsToFormerLeaders();
        exports.releaseIdleExports();
        Optional<RatisServer> server = getServer();
        try {
            if (server.isPresent()) {
                server.get().checkHealth();
            }
        } catch (IOException e) {
            // The lifecycle withdraws a server before it stops it on purpose.
            if (!lifecycle.needsRestart(server.get()) && server.equals(getServer())) {
                throw e;
            }
        }
    }

    private byte[] handleCall(PeerMethod method, byte[] request) throws IOException, AppendException {
        checkState(!stopped.get(), "node %s has stopped", config.nodeId());
        byte[] reply = LOG_METHODS.contains(method) ? dispatchLogCall(method, request) : dispatchCall(method, request);
        // A concurrent call may have failed to store a term on which this reply depends.
        checkState(!stopped.get(), "node %s has stopped", config.nodeId());
        return reply;
    }

    private byte[] dispatchLogCall(PeerMethod method, byte[] request) throws IOException, AppendException {
        checkState(logCallPermits.tryAcquire(), "%s calls already wait for the log", MAX_LOG_CALL_COUNT);
        try {
            return dispatchCall(method, request);
        } finally {
            logCallPermits.release();
        }
    }

    private byte[] dispatchCall(PeerMethod method, byte[] request) throws IOException, AppendException {
        return switch (method) {
            case PING -> peerMonitor.handlePing(request);
            case REQUEST_VOTE ->
                lifecycle
                        .requireRunning()
                        .handler()
                        .requestVote(RequestVoteRequestProto.parseFrom(request))
                        .toByteArray();
            case APPEND_ENTRIES ->
                lifecycle
                        .requireRunning()
                        .handler()
                        .appendEntries(AppendEntriesRequestProto.parseFrom(request))
                        .toByteArray();
            case START_ELECTION ->
                lifecycle
                        .requireRunning()
                        .server()
                        .startElection(StartLeaderElectionRequestProto.parseFrom(request))
                        .toByteArray();
            case REPORT_LOG -> Json.encode(createDurableReport());
            case PROPOSE_ENTRY, PROPOSE_MEMBERS ->
                Futures.awaitResult(proposer.submitAsLeader(method, request).thenCompose(this::checkReply));
            case OFFER_CHECKPOINT -> {
                lifecycle.acceptOffer(Json.decode(request, CheckpointOffer.class));
                yield NO_CONTENT;
            }
            case OPEN_CHECKPOINT -> {
                lifecycle.requireRunning();
                yield Json.encode(exports.openExport(Json.decode(request, String.class)));
            }
            case READ_CHECKPOINT -> exports.readChunk(Json.decode(request, ChunkRequest.class));
            case RELEASE_CHECKPOINT -> {
                exports.releaseExport(Json.decode(request, UUID.class));
                yield NO_CONTENT;
            }
            case REJECT_CHECKPOINT -> {
                stateMachine.handleRejectedCheckpoint();
                yield NO_CONTENT;
            }
            case CALL_STATE_MACHINE -> stateMachine.handlePeerRequest(request);
        };
    }

    /** A peer's watermark could otherwise name an entry that a power loss removes from every log. */
    private LogReport createDurableReport() throws IOException {
        LogReport report = lifecycle.createReport();
        if (report.historyId() != null) {
            lifecycle
                    .requireRunning()
                    .server()
                    .awaitFlush(report.log().position().index(), REPORT_FLUSH_TIMEOUT);
        }
        return report;
    }

    /**
     * Can be called on any Ratis thread, under its locks, so the node is closed on another thread. The state machine
     * learns of the error first, because that thread may fail to start.
     */
    private void handleFatalError(Throwable cause) {
        if (!stopped.getAndSet(true)) {
            try {
                LOG.error("Node {} stops after a fatal error", config.nodeId(), cause);
                stateMachine.handleFatalError(cause);
            } finally {
                Thread.ofPlatform().name(config.nodeId() + "-shutdown").start(this::close);
            }
        }
    }

    private Optional<RatisServer> getServer() {
        return stopped.get() ? Optional.empty() : lifecycle.getRunning().map(GuardedServer::server);
    }

    @Override
    public CompletableFuture<byte[]> append(byte[] entry) {
        if (entry.length > MAX_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(new AppendException.Refused(
                    "entry of " + entry.length + " bytes exceeds the limit of " + MAX_ENTRY_BYTES));
        }
        return proposer.propose(
                        PeerMethod.PROPOSE_ENTRY,
                        StateMachineAdapter.DATA_PREFIX
                                .concat(UnsafeByteOperations.unsafeWrap(entry))
                                .toByteArray())
                .thenCompose(this::checkReply);
    }

    private CompletableFuture<byte[]> checkReply(byte[] reply) {
        return stateMachine.isDisputed()
                ? CompletableFuture.failedFuture(new AppendException.OutcomeUnknown(
                        "the history of node " + config.nodeId() + " is disputed", null))
                : CompletableFuture.completedFuture(reply);
    }

    @Override
    public void awaitCommittedEntries() throws IOException, InterruptedException {
        long barrierIndex = Longs.fromByteArray(Futures.awaitResult(
                proposer.propose(PeerMethod.PROPOSE_ENTRY, StateMachineAdapter.BARRIER.toByteArray())));
        long deadlineNanos = System.nanoTime() + APPEND_TIMEOUT.toNanos();
        while (getStatus().appliedIndex() < barrierIndex) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("log index " + barrierIndex + " is not applied yet");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Override
    public boolean isLeader() {
        return getServer()
                .filter(server -> server.isLeader() && server.hasQuorum())
                .isPresent();
    }

    @Override
    public boolean hasQuorum() {
        return getServer().filter(RatisServer::hasQuorum).isPresent();
    }

    @Override
    public boolean isCaughtUp() {
        return !stopped.get() && lifecycle.getProgress().gateState() == GateState.OPEN;
    }

    @Override
    public boolean isDiskCurrent() {
        return !stopped.get()
                && lifecycle
                        .getRunning()
                        .filter(running -> {
                            Watermark watermark = running.gate().getWatermark();
                            return watermark != null
                                    && !running.server().getLastPosition().isBefore(watermark.position());
                        })
                        .isPresent();
    }

    @Override
    public LogStatus getStatus() {
        NodeLifecycle.Progress progress = lifecycle.getProgress();
        return getServer()
                .map(server -> new LogStatus(
                        config.nodeId(),
                        server.getDivision().getInfo().getCurrentTerm(),
                        server.getLeaderId(),
                        server.getMembers(),
                        server.getCommitIndex(),
                        server.getAppliedPosition().index(),
                        progress.gateState(),
                        progress.waitReason()))
                .orElseGet(() -> new LogStatus(
                        config.nodeId(), 0, null, config.members(), 0, 0, progress.gateState(), progress.waitReason()));
    }

    @Override
    public @Nullable UUID getHistoryId() {
        return directory.getHistoryId();
    }

    @Override
    public Optional<CommittedEntry> readCommittedEntry(long index) throws IOException {
        return StateMachineAdapter.readCommittedEntry(
                getServer()
                        .orElseThrow(() -> new IOException("the log of node " + config.nodeId() + " is not open"))
                        .getDivision()
                        .getRaftLog(),
                index);
    }

    @Override
    public void requestPurge(long index) {
        state.requestPurge(index);
    }

    @Override
    public long getPurgedIndex() throws IOException {
        return directory.findPurgedIndex();
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(String memberId, byte[] request, Duration timeout) {
        if (memberId.equals(config.nodeId())) {
            return CompletableFuture.supplyAsync(() -> stateMachine.handlePeerRequest(request), executor)
                    .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        return peers.call(memberId, PeerMethod.CALL_STATE_MACHINE, request, timeout);
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<Member> members, @Nullable List<Member> expectedMembers) {
        checkArgument(
                !members.isEmpty()
                        && members.stream().map(Member::id).distinct().count() == members.size(),
                "members %s must be non-empty and have distinct ids",
                members);
        List<Member> current = getStatus().members();
        for (Member member : members) {
            PeerCredentials.checkAddress(config, member.address());
            checkArgument(
                    current.contains(member)
                            || config.members().contains(member)
                            || current.stream().noneMatch(other -> other.id().equals(member.id())),
                    "member %s has another address; change it in every node's config, or use a new id",
                    member.id());
        }
        return proposer.propose(
                        PeerMethod.PROPOSE_MEMBERS, Json.encode(new Proposer.Membership(members, expectedMembers)))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> probeLinks(int byteCount, Duration timeout) {
        return proposer.probeLinks(byteCount, timeout);
    }

    @Override
    public void transferLeadership() {
        Optional<RatisServer> leader = getServer()
                .filter(server -> server.isLeader() && server.getMembers().size() > 1);
        try {
            if (leader.isPresent()) {
                leader.get().transferLeadership(TRANSFER_TIMEOUT);
                LOG.info(
                        "Node {} transferred leadership to {}",
                        config.nodeId(),
                        leader.get().getLeaderId());
            }
        } catch (IOException e) {
            LOG.warn("Node {} could not transfer leadership: {}", config.nodeId(), e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void overrideGate() {
        lifecycle.requestOverride();
    }

    @Override
    public synchronized void close() {
        stopped.set(true);
        lifecycle.awaitSourceRelease();
        peers.close();
        peerServer.close();
        lifecycle.interruptThread(lifecycleThread);
        Uninterruptibles.joinUninterruptibly(lifecycleThread);
        Uninterruptibles.joinUninterruptibly(monitorThread);
        Uninterruptibles.joinUninterruptibly(peerMonitorThread);
        try (directory) {
            lifecycle.close();
            exports.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
