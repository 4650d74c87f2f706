package com.finchpost.consensus.ratis;

import com.finchpost.consensus.peer.RaftHandler;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer.Division;

/**
 * Closes the vote/append race (RATIS-2644). Ratis checks the leader's term under its lock but appends outside it, so a
 * follower can vote for a candidate that lacks an entry and then acknowledge that entry to the old leader.
 */
record TermRecheck(RaftHandler delegate, Division division) implements RaftHandler {
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return delegate.requestVote(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = delegate.appendEntries(request);
        long term;
        // Votes hold this lock: an earlier vote has raised the term, and a later one sees the entries.
        synchronized (division) {
            term = division.getInfo().getCurrentTerm();
        }
        if (reply.getResult() == AppendResult.SUCCESS && term != request.getLeaderTerm()) {
            return reply.toBuilder()
                    .setResult(AppendResult.NOT_LEADER)
                    .setTerm(term)
                    .build();
        }
        return reply;
    }
}
