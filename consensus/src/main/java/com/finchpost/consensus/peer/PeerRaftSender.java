package com.finchpost.consensus.peer;

import com.finchpost.consensus.Member;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** Sends Raft's calls through a {@link PeerClient}. */
public record PeerRaftSender(String nodeId, PeerClient peers) implements RaftSender {
    public static final Duration BATCH_TIMEOUT = Duration.ofSeconds(20);
    /** A batch can wait for the fsyncs of its predecessor, and then for its own. */
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    /** Limits a call that needs no disk during an election. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** Above the longest round of votes. */
    private static final Duration VOTE_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

    public record CheckpointOffer(String leaderId, long term, long firstLogIndex) {}

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        String voterId = request.getServerRequest().getReplyId().toStringUtf8();
        return RequestVoteReplyProto.parseFrom(
                request.getPreVote()
                        ? Futures.awaitResult(
                                peers.call(voterId, PeerMethod.REQUEST_VOTE, request.toByteArray(), PROBE_TIMEOUT))
                        : callWhileReachable(voterId, PeerMethod.REQUEST_VOTE, request.toByteArray()));
    }

    /** Waits for a peer that stores its vote for as long as it answers pings, and so not for a silent one. */
    private byte[] callWhileReachable(String peerId, PeerMethod method, byte[] request) throws IOException {
        CompletableFuture<byte[]> reply = peers.call(peerId, method, request, VOTE_TIMEOUT);
        while (true) {
            Futures.awaitResult(
                    reply.copy().completeOnTimeout(new byte[0], PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
            if (reply.isDone()) {
                return Futures.awaitResult(reply);
            }
            Futures.awaitResult(
                    CompletableFuture.anyOf(reply, peers.call(peerId, PeerMethod.PING, new byte[0], PROBE_TIMEOUT)));
        }
    }

    @Override
    public CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request) {
        String followerId = request.getServerRequest().getReplyId().toStringUtf8();
        if (request.getEntriesCount() > 0) {
            peers.recordSentIndex(request.getEntriesList().getLast().getIndex());
        }
        byte[] message = request.toByteArray();
        Duration timeout =
                FLUSH_TIMEOUT.plus(BATCH_TIMEOUT.multipliedBy(message.length).dividedBy(PeerMethod.MAX_MESSAGE_BYTES));
        CompletableFuture<byte[]> call = request.getEntriesCount() == 0
                ? peers.callInline(followerId, PeerMethod.APPEND_ENTRIES, message, CALL_TIMEOUT)
                : peers.call(followerId, PeerMethod.APPEND_ENTRIES, message, timeout);
        return call.thenApply(reply -> {
            try {
                return AppendEntriesReplyProto.parseFrom(reply);
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public boolean supportsPipelining(String followerId) {
        return peers.supportsPipelining(followerId);
    }

    @Override
    public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        String followerId = request.getServerRequest().getReplyId().toStringUtf8();
        return StartLeaderElectionReplyProto.parseFrom(Futures.awaitResult(
                peers.call(followerId, PeerMethod.START_ELECTION, request.toByteArray(), CALL_TIMEOUT)));
    }

    @Override
    public void offerCheckpoint(String followerId, long term, long firstLogIndex) {
        var _ = peers.call(
                followerId,
                PeerMethod.OFFER_CHECKPOINT,
                Json.encode(new CheckpointOffer(nodeId, term, firstLogIndex)),
                CALL_TIMEOUT);
    }

    @Override
    public void addMembers(List<Member> members) {
        peers.addMembers(members);
    }
}
