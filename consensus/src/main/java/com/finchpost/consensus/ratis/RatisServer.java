package com.finchpost.consensus.ratis;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.checkpoint.ExclusiveState;
import com.finchpost.consensus.gate.CommitMarker;
import com.finchpost.consensus.gate.GatedHandler;
import com.finchpost.consensus.gate.LogReport;
import com.finchpost.consensus.gate.VoteGate;
import com.finchpost.consensus.gate.Watermark;
import com.finchpost.consensus.peer.Futures;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RaftSender;
import com.finchpost.consensus.peer.RatisTypes;
import com.finchpost.consensus.storage.DirectorySync;
import com.finchpost.consensus.storage.LogDirectory;
import com.finchpost.consensus.storage.LogRecovery;
import com.finchpost.consensus.storage.LogRetention;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server, from loading the log until it is closed. As a {@link RaftHandler} it is unguarded. */
public final class RatisServer implements RaftHandler, AutoCloseable {
    /** About 10 s. Counted in checks, because a pause of the process is no failure. */
    private static final int MAX_UNSTORED_TERM_CHECK_COUNT = 200;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

    private final RaftServer server;
    private final Division division;
    private final DirectorySync directorySync;
    private final CommitMarker commitMarker;
    private final Consumer<Throwable> fatalErrorHandler;
    private final PreVoteFilter preVoteFilter = new PreVoteFilter();
    private final LeadershipTransfer transfer;
    private final ClientId clientId = ClientId.randomId();
    private volatile long leaderContactNanos = System.nanoTime();
    private int unstoredTermCheckCount;

    /** Requires {@code state} to hold a state. */
    public RatisServer(
            LogConfig config,
            LogDirectory directory,
            ExclusiveState state,
            RaftSender sender,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        this.fatalErrorHandler = fatalErrorHandler;
        UUID historyId = Objects.requireNonNull(directory.getHistoryId());
        Path segmentDirectory = directory.getSegmentDirectory(historyId);
        state.makeDurable();
        LogPosition applied = state.getLastApplied().orElseThrow();
        directory.createRatisStorage(historyId);
        LogRecovery.recoverSegments(segmentDirectory, applied);

        directorySync = new DirectorySync(segmentDirectory);
        commitMarker = new CommitMarker(config, historyId);
        RaftGroupId groupId = RaftGroupId.valueOf(historyId);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(config.nodeId()))
                .setGroup(RaftGroup.valueOf(groupId, RatisTypes.toPeers(config.members())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.createProperties(directory.getRatisRoot(), config.retainedEntryCount()))
                .setParameters(
                        new RatisTransport(sender, directorySync, preVoteFilter, fatalErrorHandler).toParameters())
                .setStateMachine(new StateMachineAdapter(
                        state,
                        applied,
                        directorySync,
                        new LogRetention(segmentDirectory, config.retainedEntryCount()),
                        commitMarker,
                        fatalErrorHandler))
                .build();
        try {
            division = server.getDivision(groupId);
            transfer = new LeadershipTransfer(division, sender);
            ElectionBackoff.installBackoff(division);
            server.start();
            restoreCommitIndex(division.getRaftLog(), commitMarker.readPosition());
        } catch (IOException | RuntimeException e) {
            server.close();
            commitMarker.close();
            throw e;
        }
    }

    /** A log that has a committed entry also has the committed entries before it. */
    private static void restoreCommitIndex(RaftLog log, LogPosition committed) {
        if (log.contains(TermIndex.valueOf(committed.term(), committed.index()))) {
            log.updateCommitIndex(committed.index(), committed.term(), false);
        }
    }

    /** Returns the handler to expose to peers. The term is rechecked after the wait for the disk. */
    public RaftHandler createGuardedHandler(VoteGate gate) {
        RaftHandler durable =
                new DurableReplies(new AtomicAppends(this), division, directorySync, preVoteFilter, fatalErrorHandler);
        RaftHandler checked = new VotesAcrossMemberships(new TermRecheck(durable, division), division);
        return new OrderedAppends(new ApplyBackpressure(new GatedHandler(checked, gate), this));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return preVoteFilter.refusesRequest(request)
                ? RatisTypes.createVoteRefusal(request, 0)
                : server.requestVote(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return Futures.awaitResult(startAppend(request));
    }

    /** Checks the request and changes the log on the calling thread. The future completes after the write. */
    CompletableFuture<AppendEntriesReplyProto> startAppend(AppendEntriesRequestProto request) throws IOException {
        return server.appendEntriesAsync(request).thenApply(reply -> {
            if (reply.getResult() != AppendResult.NOT_LEADER) {
                leaderContactNanos = System.nanoTime();
            }
            return reply;
        });
    }

    /** A failure says nothing about the outcome: Ratis reports "not leader" for appended entries too. */
    public CompletableFuture<byte[]> submitEntry(ByteString entry) throws IOException {
        return server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                        .setClientId(clientId)
                        .setServerId(server.getId())
                        .setGroupId(division.getMemberId().getGroupId())
                        .setCallId(CallId.getAndIncrement())
                        .setMessage(Message.valueOf(entry))
                        .setType(RaftClientRequest.writeRequestType())
                        .build())
                .thenApply(RatisServer::getContent);
    }

    public CompletableFuture<byte[]> submitMembers(List<Member> members, @Nullable List<Member> expectedMembers)
            throws IOException {
        var arguments = SetConfigurationRequest.Arguments.newBuilder().setServersInNewConf(RatisTypes.toPeers(members));
        if (expectedMembers != null) {
            arguments
                    .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                    .setServersInCurrentConf(RatisTypes.toPeers(expectedMembers));
        }
        return server.setConfigurationAsync(new SetConfigurationRequest(
                        clientId,
                        server.getId(),
                        division.getMemberId().getGroupId(),
                        CallId.getAndIncrement(),
                        arguments.build()))
                .thenApply(RatisServer::getContent);
    }

    /** See {@link LeadershipTransfer#transferLeadership}. {@link #isLeader} is false meanwhile. */
    public void transferLeadership(Duration timeout) throws IOException, InterruptedException {
        transfer.transferLeadership(timeout);
    }

    private static boolean isResponsive(ServerRpcProto follower) {
        return follower.getLastRpcElapsedTimeMs() < RatisSettings.MAX_ELECTION_TIMEOUT.toMillis();
    }

    /** Needs no guard: the vote requests of the election pass the gate like those after a timeout. */
    public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        return server.startLeaderElection(request);
    }

    private static byte[] getContent(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
        }
        return reply.getMessage() == null
                ? new byte[0]
                : reply.getMessage().getContent().toByteArray();
    }

    @VisibleForTesting
    PreVoteFilter getPreVoteFilter() {
        return preVoteFilter;
    }

    public Division getDivision() {
        return division;
    }

    public boolean isRunningMember() {
        return division.getRaftConf().getPeer(server.getId()) != null
                && division.getInfo().isAlive();
    }

    /** Returns false while the server is still closing and holds its files. */
    public boolean isClosed() {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSED;
    }

    /** Returns whether this node accepts proposals. */
    public boolean isLeader() {
        return division.getInfo().isLeaderReady() && !transfer.isActive();
    }

    @Nullable
    public String getLeaderId() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null ? null : leader.toString();
    }

    public boolean hasQuorum() {
        Duration timeout = RatisSettings.MAX_ELECTION_TIMEOUT;
        if (!division.getInfo().isLeader()) {
            return getLeaderId() != null && System.nanoTime() - leaderContactNanos < timeout.toNanos();
        }
        long responsiveCount = division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .filter(RatisServer::isResponsive)
                .count();
        return responsiveCount >= division.getRaftConf().getCurrentPeers().size() / 2;
    }

    public List<Member> getMembers() {
        return RatisTypes.toMembers(division.getRaftConf().getCurrentPeers());
    }

    public long getCommitIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    public LogPosition getAppliedPosition() {
        return RatisTypes.toPosition(division.getStateMachine().getLastAppliedTermIndex());
    }

    public LogPosition getLastPosition() {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        return last == null ? getAppliedPosition() : RatisTypes.toPosition(last);
    }

    public LogReport createReport(@Nullable Watermark watermark, boolean refilling) {
        synchronized (division) {
            return new LogReport(
                    division.getMemberId().getGroupId().getUuid(),
                    new Watermark(division.getInfo().getCurrentTerm(), getReportedPosition()),
                    watermark,
                    refilling,
                    getMembers(),
                    RatisTypes.toMembers(division.getRaftConf().getPreviousPeers()));
        }
    }

    /** Only a leader can still commit its unflushed entries with acknowledgements that a peer has forgotten. */
    private LogPosition getReportedPosition() {
        LogPosition last = getLastPosition();
        long flushIndex = division.getRaftLog().getFlushIndex();
        if (division.getInfo().isLeader() || flushIndex >= last.index()) {
            return last;
        }
        TermIndex flushed = division.getRaftLog().getTermIndex(flushIndex);
        return flushed == null ? getAppliedPosition() : RatisTypes.toPosition(flushed);
    }

    /** Returns once the log is on disk up to {@code index}. */
    public void awaitFlush(long index, Duration timeout) throws IOException {
        DurableReplies.awaitFlush(division.getRaftLog(), index, timeout);
    }

    /** Detects the failures after which Ratis only logs a message. Call periodically, from one thread. */
    public void checkHealth() throws IOException {
        if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
            throw new IOException("the Raft server has stopped: its log failed, or the node is no longer a member");
        }
        // A candidate stores its term outside the division's lock, so only a lasting difference is a failure.
        long term = division.getInfo().getCurrentTerm();
        if (division.getRaftLog().loadMetadata().getTerm() >= term) {
            unstoredTermCheckCount = 0;
        } else if (++unstoredTermCheckCount > MAX_UNSTORED_TERM_CHECK_COUNT) {
            throw new IOException("term " + term + " could not be stored");
        }
    }

    @Override
    public void close() throws IOException {
        close(CLOSE_TIMEOUT);
    }

    /** Ratis can deadlock while it closes its log (RATIS-2719). A timeout is fatal, since only an exit then frees the files. */
    void close(Duration timeout) throws IOException {
        FutureTask<@Nullable Void> closing = new FutureTask<>(() -> {
            // The server closes its divisions asynchronously, but the files must be free when this method returns.
            division.close();
            server.close();
            return null;
        });
        Thread.ofPlatform().daemon().name(server.getId() + "-close").start(closing);
        try {
            Uninterruptibles.getUninterruptibly(closing, timeout);
        } catch (ExecutionException | TimeoutException e) {
            IOException failure =
                    new IOException("the Raft server has not closed within " + timeout.toMillis() + " ms", e);
            fatalErrorHandler.accept(failure);
            throw failure;
        }
        commitMarker.close();
    }
}
