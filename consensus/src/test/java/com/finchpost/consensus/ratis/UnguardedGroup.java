package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static com.finchpost.consensus.TestGroup.readField;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.consensus.ListStateMachine;
import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.checkpoint.ExclusiveState;
import com.finchpost.consensus.peer.RaftSender;
import com.finchpost.consensus.storage.LogDirectory;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;

/** Ratis servers that call each other directly, with no RaftHandler decorator and no gate. */
public final class UnguardedGroup implements RaftSender, AutoCloseable {
    public final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    /** Requests that it rejects are lost. */
    volatile Predicate<AppendEntriesRequestProto> appendFilter = _ -> true;
    /** Vote requests wait for it. */
    volatile CompletableFuture<Void> votesReleased = CompletableFuture.completedFuture(null);

    /** Delays the reply to a vote, as a slow disk does. A pre-vote writes nothing. */
    volatile Duration voteDelay = Duration.ZERO;

    /** Delays the reply to a repeated vote, which writes nothing either. */
    volatile Duration repeatedVoteDelay = Duration.ZERO;

    volatile boolean losesElectionStarts;
    volatile boolean pipelinesAppends;

    private final Set<String> storedVotes = ConcurrentHashMap.newKeySet();
    private final UUID historyId = UUID.randomUUID();
    private final Path root;
    private final List<Member> members;
    private final Map<String, RatisServer> servers = new ConcurrentHashMap<>();
    final Map<String, ListStateMachine> states = new HashMap<>();

    public UnguardedGroup(Path root, String... ids) {
        this.root = root;
        members = Stream.of(ids).map(id -> new Member(id, "127.0.0.1:0")).toList();
    }

    public RatisServer startServer(String id) throws IOException {
        return startServer(id, this);
    }

    RatisServer startServer(String id, RaftSender sender) throws IOException {
        Path disk = root.resolve(id);
        LogConfig config = new LogConfig("test", id, members, "127.0.0.1:0", Map.of(), disk, null, null, 1000);
        ListStateMachine.importInitialState(disk);
        states.put(id, new ListStateMachine(disk));
        try (LogDirectory directory = new LogDirectory(config)) {
            directory.beginRefill(historyId);
            servers.put(
                    id,
                    new RatisServer(
                            config, directory, new ExclusiveState(states.get(id)), sender, fatalError::complete));
        }
        return servers.get(id);
    }

    public void stopServer(String id) throws IOException {
        servers.remove(id).close();
    }

    public Path getSegmentDirectory(String id) {
        return root.resolve(id, "ratis", historyId.toString(), "current");
    }

    /** Also true during a transfer of leadership, in which {@link RatisServer#isLeader} is not. */
    static boolean hasLeaderRole(RatisServer server) {
        return server.getDivision().getInfo().isLeaderReady();
    }

    /** Returns Ratis's LeaderElection once {@code server} is a candidate. */
    static Object awaitElection(RatisServer server) throws Exception {
        var election = (AtomicReference<?>) readField(server.getDivision(), "role", "leaderElection");
        return awaitCondition().until(election::get, Objects::nonNull);
    }

    RatisServer awaitLeader() {
        return awaitCondition()
                .until(
                        () -> servers.values().stream()
                                .filter(UnguardedGroup::hasLeaderRole)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }

    /** Returns the entries of node {@code id} once it has applied {@code entry}. */
    List<String> appendAndRead(String entry, String id) {
        awaitCondition()
                .ignoreExceptions()
                .until(() -> awaitLeader().submitEntry(encodeEntry(entry)).get() != null);
        return awaitCondition().until(states.get(id)::getEntries, entries -> entries.contains(entry));
    }

    static ByteString encodeEntry(String text) {
        return StateMachineAdapter.DATA_PREFIX.concat(ByteString.copyFromUtf8(text));
    }

    /** A request from the node "leader" with one entry of {@code term}. */
    public AppendEntriesRequestProto createAppend(long term, LogPosition previous) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader("leader"))
                .setLeaderTerm(term)
                .setPreviousLog(toProto(previous))
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(previous.index() + 1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())
                                .setLogData(encodeEntry("scripted"))))
                .build();
    }

    /** A request from the node "candidate". */
    RequestVoteRequestProto createVoteRequest(long term, LogPosition last) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader("candidate"))
                .setCandidateTerm(term)
                .setCandidateLastEntry(toProto(last))
                .build();
    }

    private RaftRpcRequestProto createHeader(String senderId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(senderId))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(historyId)))
                .build();
    }

    private static TermIndexProto toProto(LogPosition position) {
        return TermIndex.valueOf(position.term(), position.index()).toProto();
    }

    private RatisServer getReceiver(RaftRpcRequestProto header) throws IOException {
        return Optional.ofNullable(servers.get(header.getReplyId().toStringUtf8()))
                .orElseThrow(() -> new IOException("not running"));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        votesReleased.join();
        RatisServer receiver = getReceiver(request.getServerRequest());
        if (request.getPreVote()) {
            return receiver.requestVote(request);
        }
        boolean isNew = storedVotes.add(receiver.getDivision().getId() + " " + request.getCandidateTerm());
        return receiver.getPreVoteFilter().trackVote(() -> {
            RequestVoteReplyProto reply = receiver.requestVote(request);
            Uninterruptibles.sleepUninterruptibly(isNew ? voteDelay : repeatedVoteDelay);
            return reply;
        });
    }

    @Override
    public CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        checkState(appendFilter.test(request), "request lost");
                        return getReceiver(request.getServerRequest()).appendEntries(request);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    @Override
    public boolean supportsPipelining(String followerId) {
        return pipelinesAppends;
    }

    @Override
    public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        if (losesElectionStarts) {
            throw new IOException("request lost");
        }
        return getReceiver(request.getServerRequest()).startElection(request);
    }

    @Override
    public void offerCheckpoint(String followerId, long term, long firstLogIndex) {}

    @Override
    public void addMembers(List<Member> added) {}

    @Override
    public void close() throws IOException {
        for (String id : servers.keySet()) {
            stopServer(id);
        }
    }
}
