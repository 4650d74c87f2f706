package com.finchpost.consensus.node;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.LogStatus.GateState;
import com.finchpost.consensus.checkpoint.CheckpointDownload;
import com.finchpost.consensus.checkpoint.CheckpointExports;
import com.finchpost.consensus.checkpoint.CheckpointFetcher;
import com.finchpost.consensus.checkpoint.ExclusiveState;
import com.finchpost.consensus.gate.GatedSender;
import com.finchpost.consensus.gate.LogReport;
import com.finchpost.consensus.gate.ReportCollector;
import com.finchpost.consensus.gate.ReportQuorum;
import com.finchpost.consensus.gate.RestartMarker;
import com.finchpost.consensus.gate.VoteGate;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.consensus.peer.PeerRaftSender;
import com.finchpost.consensus.peer.PeerRaftSender.CheckpointOffer;
import com.finchpost.consensus.ratis.RatisServer;
import com.finchpost.consensus.ratis.StateMachineAdapter;
import com.finchpost.consensus.storage.LogDirectory;
import com.finchpost.files.DurableFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node from any disk to full membership: fetch a checkpoint if it has no state, start Ratis, find the gate's
 * watermark, catch up. {@link #advanceState} runs on one thread; the other methods are thread-safe.
 *
 * <p>A checkpoint is installed while Ratis is stopped. That reuses the crash recovery path, and avoids Ratis's own
 * installation, which drops queued writes (RATIS-2902).
 */
final class NodeLifecycle {
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(NodeLifecycle.class);

    record Progress(GateState gateState, @Nullable String waitReason) {}

    private final LogConfig config;
    private final LogDirectory directory;
    private final ExclusiveState state;
    private final PeerClient peers;
    private final ReportCollector reportCollector;
    private final CheckpointFetcher checkpointFetcher;
    private final Consumer<Throwable> fatalErrorHandler;
    private final long startNanos = System.nanoTime();

    private volatile @Nullable GuardedServer running;
    private volatile boolean empty;
    private volatile boolean overrideRequested;
    private volatile boolean joined;
    private volatile @Nullable CheckpointOffer offer;
    private volatile Progress progress = new Progress(GateState.AWAITING_PEERS, "starting");

    private @Nullable VoteGate gate;
    private @Nullable CheckpointDownload installedDownload;
    private volatile CompletableFuture<?> sourceRelease = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<byte[]> barrier;

    NodeLifecycle(
            LogConfig config,
            LogDirectory directory,
            ExclusiveState state,
            PeerClient peers,
            Consumer<Throwable> fatalErrorHandler) {
        this.config = config;
        this.directory = directory;
        this.state = state;
        this.peers = peers;
        this.fatalErrorHandler = fatalErrorHandler;
        reportCollector = new ReportCollector(config, peers);
        checkpointFetcher = new CheckpointFetcher(
                config.nodeId(), peers, state, text -> progress = new Progress(GateState.AWAITING_CHECKPOINT, text));
        empty = directory.getHistoryId() == null || state.getLastApplied().isEmpty();
    }

    /** Takes the next step. An exception is fatal to the node. */
    void advanceState(Proposer proposer) throws IOException {
        GuardedServer current = running;
        CheckpointOffer offered = offer;
        offer = null;
        if (!joined && current != null) {
            joined = current.server().isRunningMember();
        }
        if (empty) {
            fetchFirstCheckpoint();
        } else if (current == null) {
            startServer();
        } else if (needsRestart(current.server())) {
            if (current.server().isClosed()) {
                LOG.info("Node {} lost its leader before it became a member; reloading its log", config.nodeId());
                stopServer();
            }
        } else if (current.gate().getWatermark() == null || overrideRequested) {
            collectWatermark(current);
        } else if (offered != null && current.server().getCommitIndex() < offered.firstLogIndex()) {
            fetchOfferedCheckpoint(offered);
        } else if (progress.gateState() != GateState.OPEN) {
            checkCatchUp(current, proposer);
        }
    }

    /** Ratis closes a server whose election timer expires before its log has the entry that makes it a member. */
    boolean needsRestart(RatisServer server) {
        return !joined && !server.getDivision().getInfo().isAlive();
    }

    private void fetchFirstCheckpoint() throws IOException {
        List<String> candidateIds = listCheckpointSources(0);
        if (candidateIds.isEmpty()) {
            setProgress(
                    GateState.AWAITING_CHECKPOINT,
                    "this node is empty and no reachable peer has data; a new cluster needs one formatted node");
        } else {
            fetchCheckpoint(candidateIds);
        }
    }

    /** Prefers the leader, because only the source suspends its log compaction during the copy. */
    private void fetchOfferedCheckpoint(CheckpointOffer offered) throws IOException {
        List<String> candidateIds = new ArrayList<>(List.of(offered.leaderId()));
        if (checkpointFetcher.hasFailed(offered.leaderId())) {
            candidateIds.addAll(listCheckpointSources(offered.firstLogIndex()));
        }
        if (!fetchCheckpoint(candidateIds) && offer == null) {
            offer = offered;
        }
    }

    /** Returns the reachable peers whose logs reach {@code minIndex}, the most recent log first. */
    private List<String> listCheckpointSources(long minIndex) throws IOException {
        return reportCollector.collectReports(LogReport.EMPTY, directory.getHistoryId()).entrySet().stream()
                .filter(report -> report.getValue().historyId() != null
                        && report.getValue().log().position().index() >= minIndex)
                .sorted(Comparator.comparing(report -> report.getValue().log().position(), Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether it installed the checkpoint of one of {@code candidateIds}. */
    private boolean fetchCheckpoint(List<String> candidateIds) throws IOException {
        barrier = null;
        Optional<String> sourceId = checkpointFetcher.selectSource(candidateIds);
        if (sourceId.isEmpty()) {
            setProgress(GateState.AWAITING_CHECKPOINT, checkpointFetcher.describeFailures());
            return false;
        }
        setProgress(GateState.AWAITING_CHECKPOINT, "copying a checkpoint from " + sourceId.get());
        Path root = directory.getTransferDirectory().resolve("download");
        Optional<CheckpointDownload> download =
                checkpointFetcher.fetchCheckpoint(sourceId.get(), root, this::stopServer);
        if (download.isEmpty()) {
            return false;
        }
        installCheckpoint(download.get().getManifest(), root);
        DurableFiles.deleteRecursively(root);
        releaseCheckpointSource();
        installedDownload = download.get();
        return true;
    }

    /** After a crash at any point the node has either its previous state or the checkpoint, and a usable membership. */
    private synchronized void installCheckpoint(CheckpointExports.Manifest manifest, Path root) throws IOException {
        UUID historyId = manifest.historyId();
        UUID ownHistoryId = directory.getHistoryId();
        if (ownHistoryId != null && !ownHistoryId.equals(historyId)) {
            throw new IOException("the checkpoint belongs to history " + historyId + ", expected " + ownHistoryId);
        }
        stopServer();
        if (ownHistoryId == null) {
            DurableFiles.deleteRecursively(directory.getRatisRoot());
        } else if (empty) {
            directory.beginRefill(historyId);
        }
        directory.createRatisStorage(historyId);
        if (manifest.membership() != null) {
            DurableFiles.writeFile(
                    directory.getMembershipFile(historyId), Base64.getDecoder().decode(manifest.membership()));
        }
        state.installCheckpoint(root);
        if (ownHistoryId == null) {
            // Last, so that a state of unknown origin is never taken for part of this history.
            directory.beginRefill(historyId);
        }
        empty = false;
    }

    private synchronized void startServer() throws IOException {
        if (gate == null) {
            gate = new VoteGate(
                    RestartMarker.open(config, Objects.requireNonNull(directory.getHistoryId()), "marker-v1"));
        }
        gate.raiseWatermark();
        RatisServer server = new RatisServer(
                config,
                directory,
                state,
                new GatedSender(new PeerRaftSender(config.nodeId(), peers), gate),
                fatalErrorHandler);
        running = new GuardedServer(server, gate, server.createGuardedHandler(gate));
    }

    private synchronized void stopServer() throws IOException {
        GuardedServer current = running;
        running = null;
        if (current != null) {
            current.server().close();
        }
    }

    private void collectWatermark(GuardedServer current) throws IOException {
        Duration uptime = Duration.ofNanos(System.nanoTime() - startNanos);
        ReportQuorum quorum = new ReportQuorum(
                config.nodeId(), reportCollector.collectReports(createReport(), directory.getHistoryId()));
        String waitReason = quorum.findWaitReason(uptime);
        if (overrideRequested) {
            overrideRequested = false;
            LOG.warn(
                    "An operator overrode the vote gate: trusting the logs of {}",
                    quorum.reports().keySet());
            current.gate().setWatermark(quorum.computeReachableWatermark());
        } else if (waitReason == null) {
            current.gate().setWatermark(quorum.computeWatermark());
        } else {
            setProgress(GateState.AWAITING_PEERS, waitReason);
        }
    }

    /** A barrier entry proposed after the start follows everything that was committed before it. */
    private void checkCatchUp(GuardedServer current, Proposer proposer) throws IOException {
        LogPosition watermark = current.gate().requireWatermark().position();
        if (current.server().getLastPosition().isBefore(watermark)) {
            setProgress(GateState.CATCHING_UP, "waiting for a leader to send the entries up to " + watermark);
            return;
        }
        if (barrier == null || barrier.isCompletedExceptionally()) {
            setProgress(GateState.CATCHING_UP, "waiting for a leader with a majority, then applying its log");
            barrier = proposer.propose(PeerMethod.PROPOSE_ENTRY, StateMachineAdapter.BARRIER.toByteArray());
        } else if (barrier.state() == Future.State.SUCCESS
                && current.server().getAppliedPosition().index() >= Longs.fromByteArray(barrier.resultNow())) {
            directory.endRefill();
            releaseCheckpointSource();
            setProgress(GateState.OPEN, null);
        }
    }

    private void releaseCheckpointSource() {
        if (installedDownload != null) {
            sourceRelease = installedDownload.releaseSource();
            installedDownload = null;
        }
    }

    /** Call before the connections close. A source that misses the release compacts no log until its export expires. */
    void awaitSourceRelease() {
        sourceRelease
                .handle((_, _) -> true)
                .completeOnTimeout(false, RELEASE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private void setProgress(GateState gateState, @Nullable String waitReason) {
        Progress updated = new Progress(gateState, waitReason);
        if (!updated.equals(progress)) {
            LOG.info("Node {}: {}", config.nodeId(), waitReason == null ? "caught up" : waitReason);
            progress = updated;
        }
    }

    Progress getProgress() {
        return progress;
    }

    Optional<GuardedServer> getRunning() {
        return Optional.ofNullable(running);
    }

    GuardedServer requireRunning() throws IOException {
        return getRunning().orElseThrow(() -> new IOException("node " + config.nodeId() + " has not loaded its log"));
    }

    LogReport createReport() throws IOException {
        if (empty) {
            return LogReport.EMPTY;
        }
        GuardedServer current = requireRunning();
        return current.server().createReport(current.gate().getWatermark(), directory.isRefilling());
    }

    /** Gated like an append. */
    void acceptOffer(CheckpointOffer offered) throws IOException {
        if (offered.term() >= requireRunning().gate().requireWatermark().term()) {
            offer = offered;
        }
    }

    void requestOverride() {
        GateState gateState = progress.gateState();
        // The request would otherwise apply to a round of reports that can be hours later.
        checkState(
                !empty && gateState != GateState.AWAITING_CHECKPOINT,
                "node %s needs a peer's checkpoint, which an override cannot replace",
                config.nodeId());
        overrideRequested = gateState != GateState.OPEN;
    }

    /** Interrupts the thread that calls {@link #advanceState}, but not while it starts Ratis or installs a checkpoint. */
    synchronized void interruptThread(Thread thread) {
        thread.interrupt();
    }

    /** Call after the last {@link #advanceState} has returned. */
    synchronized void close() throws IOException {
        stopServer();
        if (gate != null) {
            gate.close();
        }
    }
}
