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
 * Acknowledges an append only if its term is still the current one after the wait for the disk. Ratis's reply has the
 * term from before the write (RATIS-2644), and its election thread raises the term outside the division's lock.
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
