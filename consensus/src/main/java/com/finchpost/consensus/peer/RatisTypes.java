package com.finchpost.consensus.peer;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;

/** Conversions between Ratis's types and this module's. */
public final class RatisTypes {
    private RatisTypes() {}

    public static LogPosition toPosition(TermIndex termIndex) {
        return new LogPosition(termIndex.getTerm(), termIndex.getIndex());
    }

    public static LogPosition toPosition(TermIndexProto termIndex) {
        return new LogPosition(termIndex.getTerm(), termIndex.getIndex());
    }

    public static LogPosition toPosition(LogEntryProto entry) {
        return new LogPosition(entry.getTerm(), entry.getIndex());
    }

    /** Returns the last position that a successful reply to {@code request} acknowledges. */
    public static LogPosition getAcknowledgedPosition(AppendEntriesRequestProto request) {
        return request.getEntriesCount() == 0
                ? toPosition(request.getPreviousLog())
                : toPosition(request.getEntriesList().getLast());
    }

    public static RequestVoteReplyProto createVoteRefusal(RequestVoteRequestProto request, long term) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(request.getServerRequest().getRequestorId())
                        .setReplyId(request.getServerRequest().getReplyId())
                        .setSuccess(false))
                .setTerm(term)
                .build();
    }

    public static List<Member> toMembers(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> new Member(peer.getId().toString(), peer.getAddress()))
                .sorted(Comparator.comparing(Member::id))
                .toList();
    }

    public static List<RaftPeer> toPeers(List<Member> members) {
        return members.stream()
                .map(member -> RaftPeer.newBuilder()
                        .setId(member.id())
                        .setAddress(member.address())
                        .build())
                .toList();
    }
}
