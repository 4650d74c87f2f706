package com.finchpost.consensus.peer;

import com.finchpost.consensus.Member;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    /** A vote follows two fsyncs. A later one would have expired; see {@code Acknowledgements}. */
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(3);

    public record CheckpointOffer(String leaderId, long term, long firstLogIndex) {}

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        String voterId = request.getServerRequest().getReplyId().toStringUtf8();
        return RequestVoteReplyProto.parseFrom(
                Futures.awaitResult(peers.call(voterId, PeerMethod.REQUEST_VOTE, request.toByteArray(), VOTE_TIMEOUT)));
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
