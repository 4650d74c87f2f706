package com.finchpost.consensus.ratis;

import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RatisTypes;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Lets a node that missed a membership change vote for an added member, as Raft requires. Ratis refuses a candidate
 * that it does not know, so the request reaches it with the id of a known peer. The stored vote then no longer names
 * its candidate, so in a term that has one, only the request that this instance granted gets it again.
 */
final class VotesAcrossMemberships implements RaftHandler {
    private final RaftHandler delegate;
    private final Division division;
    private RequestVoteReplyProto lastGrant = RequestVoteReplyProto.getDefaultInstance();

    VotesAcrossMemberships(RaftHandler delegate, Division division) {
        this.delegate = delegate;
        this.division = division;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (request.getPreVote()) {
            return requestVoteAsKnownPeer(request);
        }
        synchronized (this) {
            RaftStorageMetadata stored = division.getRaftLog().loadMetadata();
            if (stored.getTerm() == request.getCandidateTerm()
                    && !stored.getVotedFor().toByteString().isEmpty()) {
                boolean isRepeat = lastGrant.getTerm() == stored.getTerm()
                        && lastGrant
                                .getServerReply()
                                .getRequestorId()
                                .equals(request.getServerRequest().getRequestorId());
                return isRepeat ? lastGrant : RatisTypes.createVoteRefusal(request, stored.getTerm());
            }
            RequestVoteReplyProto reply = requestVoteAsKnownPeer(request);
            if (reply.getServerReply().getSuccess()) {
                lastGrant = reply;
            }
            return reply;
        }
    }

    private RequestVoteReplyProto requestVoteAsKnownPeer(RequestVoteRequestProto request) throws IOException {
        ByteString candidateId = request.getServerRequest().getRequestorId();
        RequestVoteRequestProto.Builder renamed = request.toBuilder();
        renamed.getServerRequestBuilder()
                .setRequestorId(selectKnownId(RaftPeerId.valueOf(candidateId)).toByteString());
        RequestVoteReplyProto.Builder reply = delegate.requestVote(renamed.build()).toBuilder();
        reply.getServerReplyBuilder().setRequestorId(candidateId);
        return reply.build();
    }

    /** A node that has a leader gets the membership from it, and Ratis keeps removed nodes from deposing that leader. */
    private RaftPeerId selectKnownId(RaftPeerId candidateId) {
        if (division.getRaftConf().getPeer(candidateId) != null
                || division.getInfo().getLeaderId() != null) {
            return candidateId;
        }
        return division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(division.getId()))
                .findFirst()
                .orElse(candidateId);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return delegate.appendEntries(request);
    }
}
