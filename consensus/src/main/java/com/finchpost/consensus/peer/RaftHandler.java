package com.finchpost.consensus.peer;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/** The receiving side of Raft's two calls. Each guard is a decorator of this interface. Thread-safe. */
public interface RaftHandler {
    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException;

    AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException;
}
