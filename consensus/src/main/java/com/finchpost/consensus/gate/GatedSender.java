package com.finchpost.consensus.gate;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.peer.RaftSender;
import com.finchpost.consensus.peer.RatisTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;

/** Applies the {@link VoteGate} to outgoing calls, in which a candidate or leader counts itself. */
public record GatedSender(RaftSender delegate, VoteGate gate) implements RaftSender {
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (!gate.permitsVote(request)) {
            throw new IOException("the candidate is below its watermark " + gate.getWatermark());
        }
        if (!request.getPreVote()) {
            gate.recordParticipation(request.getCandidateTerm(), LogPosition.INITIAL);
        }
        return delegate.requestVote(request);
    }

    /**
     * Records an entry when a follower acknowledges it, which precedes its commit. Recording it when it is sent could
     * leave a watermark that no surviving log reaches.
     */
    @Override
    public CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request) {
        return delegate.appendEntries(request).thenApply(reply -> {
            if (reply.getResult() == AppendResult.SUCCESS) {
                try {
                    gate.recordParticipation(request.getLeaderTerm(), RatisTypes.getAcknowledgedPosition(request));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return reply;
        });
    }

    @Override
    public boolean supportsPipelining(String followerId) {
        return delegate.supportsPipelining(followerId);
    }

    @Override
    public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        return delegate.startElection(request);
    }

    @Override
    public void offerCheckpoint(String followerId, long term, long firstLogIndex) {
        delegate.offerCheckpoint(followerId, term, firstLogIndex);
    }

    @Override
    public void addMembers(List<Member> members) {
        delegate.addMembers(members);
    }
}
