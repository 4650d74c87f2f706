package com.finchpost.consensus.peer;

import com.finchpost.consensus.Member;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;

/** The sending side of Raft. Every call has a timeout. Thread-safe. */
public interface RaftSender {
    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException;

    CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request);

    /** Whether the follower restores the order of concurrent appends. One of release 0.6.0 rejects those that overtake another. */
    default boolean supportsPipelining(String followerId) {
        return false;
    }

    /** Tells a follower to start an election without waiting for its timeout. */
    StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException;

    /** Tells a follower that it needs a checkpoint unless it has committed {@code firstLogIndex}. Best effort. */
    void offerCheckpoint(String followerId, long term, long firstLogIndex);

    /** Learns the addresses of members. */
    void addMembers(List<Member> members);
}
