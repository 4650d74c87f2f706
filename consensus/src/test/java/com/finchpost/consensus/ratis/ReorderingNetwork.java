package com.finchpost.consensus.ratis;

import com.finchpost.consensus.Member;
import com.finchpost.consensus.peer.Futures;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RaftSender;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.util.function.CheckedFunction;

/**
 * Delays, reorders and loses single calls at random; it neither alters nor duplicates one. The calls held for a node arrive
 * together while one of its own is held, because a race needs several calls within milliseconds and a thread that waits.
 */
final class ReorderingNetwork implements RaftSender {
    private static final double ELECTION_HOLD_PROBABILITY = 0.5;
    private static final int MAX_JITTER_MILLIS = 20;
    /** Longer than the interval between writes, so that pipelined appends overtake each other. */
    private static final int MAX_BATCH_DELAY_MILLIS = 80;

    private static final int CALL_TIMEOUT_MILLIS = 2_000;

    /** About the time after which a candidate gives up on a silent voter. */
    private static final int VOTE_TIMEOUT_MILLIS = 1_000;

    private record HeldCall(String receiverId, Runnable delivery) {}

    private final Map<String, RatisServer> servers = new ConcurrentHashMap<>();
    private final Map<String, RaftHandler> handlers = new ConcurrentHashMap<>();
    private final Random random;
    private final List<HeldCall> heldCalls = new ArrayList<>();
    private boolean holding;
    private String isolatedId;
    private int lateCallCount;
    private final AtomicInteger reorderedAppendCount = new AtomicInteger();

    ReorderingNetwork(Random random) {
        this.random = random;
    }

    void addServer(String id, RatisServer server) throws IOException {
        servers.put(id, server);
        handlers.put(id, UnguardedRatisTest.createHandler(server, true));
    }

    synchronized void holdRandomCalls() {
        holding = true;
    }

    /** Also holds every call from and to node {@code id}. */
    synchronized void isolateNode(String id) {
        isolatedId = id;
    }

    synchronized void endFaults() {
        holding = false;
        isolatedId = null;
        handlers.keySet().forEach(this::releaseCalls);
    }

    synchronized int getLateCallCount() {
        return lateCallCount;
    }

    /** Counts the appends that succeeded although they arrived before their predecessor. */
    int getReorderedAppendCount() {
        return reorderedAppendCount.get();
    }

    @Override
    public boolean supportsPipelining(String followerId) {
        return true;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return Futures.awaitResult(sendCall(
                        request.getServerRequest(),
                        ELECTION_HOLD_PROBABILITY,
                        0,
                        0,
                        handler -> handler.requestVote(request))
                .orTimeout(VOTE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    }

    /** Heartbeats are so many that one would otherwise precede every late call. */
    @Override
    public CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request) {
        double lossProbability = request.getEntriesCount() == 0 ? 0.99 : 0.2;
        int maxDelayMillis = request.getEntriesCount() == 0 ? 0 : MAX_BATCH_DELAY_MILLIS;
        return sendCall(request.getServerRequest(), 0.01, lossProbability, maxDelayMillis, handler -> {
            RatisServer receiver =
                    servers.get(request.getServerRequest().getReplyId().toStringUtf8());
            boolean followsGap = request.getPreviousLog().getIndex()
                    > receiver.getLastPosition().index();
            AppendEntriesReplyProto reply = handler.appendEntries(request);
            if (followsGap && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
                reorderedAppendCount.incrementAndGet();
            }
            return reply;
        });
    }

    /** {@code lossProbability} applies to a call that is held, and {@code maxDelayMillis} to one that is not. */
    private synchronized <T> CompletableFuture<T> sendCall(
            RaftRpcRequestProto header,
            double holdProbability,
            double lossProbability,
            int maxDelayMillis,
            CheckedFunction<RaftHandler, T, IOException> call) {
        String senderId = header.getRequestorId().toStringUtf8();
        String receiverId = header.getReplyId().toStringUtf8();
        CompletableFuture<T> reply = new CompletableFuture<>();
        int jitterMillis = random.nextInt(MAX_JITTER_MILLIS);
        Runnable delivery = () -> Thread.ofPlatform().daemon().start(() -> {
            try {
                Thread.sleep(jitterMillis);
                reply.complete(call.apply(handlers.get(receiverId)));
            } catch (Exception e) {
                reply.completeExceptionally(e);
            }
        });
        boolean isIsolated = receiverId.equals(isolatedId) || senderId.equals(isolatedId);
        if (!holding || (!isIsolated && random.nextDouble() >= holdProbability)) {
            CompletableFuture.delayedExecutor(random.nextInt(maxDelayMillis + 1), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(delivery);
        } else if (random.nextDouble() >= lossProbability) {
            heldCalls.add(new HeldCall(receiverId, delivery));
            if (!isIsolated && listHeldCalls(senderId).size() > 1) {
                releaseCalls(senderId);
            }
        }
        return reply.orTimeout(CALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private synchronized List<HeldCall> listHeldCalls(String receiverId) {
        return heldCalls.stream()
                .filter(call -> call.receiverId().equals(receiverId))
                .toList();
    }

    private synchronized void releaseCalls(String receiverId) {
        List<HeldCall> released = listHeldCalls(receiverId);
        heldCalls.removeAll(released);
        lateCallCount += released.size();
        released.forEach(call -> call.delivery().run());
    }

    @Override
    public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        RatisServer receiver =
                servers.get(request.getServerRequest().getReplyId().toStringUtf8());
        return Futures.awaitResult(sendCall(
                request.getServerRequest(), ELECTION_HOLD_PROBABILITY, 0, 0, _ -> receiver.startElection(request)));
    }

    @Override
    public void offerCheckpoint(String followerId, long term, long firstLogIndex) {}

    @Override
    public void addMembers(List<Member> members) {}
}
