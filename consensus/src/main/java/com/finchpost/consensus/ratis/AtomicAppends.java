package com.finchpost.consensus.ratis;

import com.finchpost.consensus.peer.Futures;
import com.finchpost.consensus.peer.RaftHandler;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Checks an append and changes the log in one critical section. Ratis releases the division's lock in between, and
 * then writes whatever has happened meanwhile: a vote, another leader's commit, or this node's own election. All of
 * those take that lock.
 */
record AtomicAppends(RatisServer server) implements RaftHandler {
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return server.requestVote(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0) {
            return server.appendEntries(request);
        }
        while (true) {
            Optional<CompletableFuture<AppendEntriesReplyProto>> append = startAppendAsFollower(request);
            if (append.isPresent()) {
                return Futures.awaitResult(append.get());
            }
            // A heartbeat ends the other role. Ratis then waits for that role's thread, which may need the lock.
            AppendEntriesReplyProto reply = server.appendEntries(
                    request.toBuilder().clearEntries().clearPreviousLog().build());
            if (reply.getResult() != AppendResult.SUCCESS) {
                return reply;
            }
        }
    }

    private Optional<CompletableFuture<AppendEntriesReplyProto>> startAppendAsFollower(
            AppendEntriesRequestProto request) throws IOException {
        Division division = server.getDivision();
        synchronized (division) {
            if (!division.getInfo().isFollower()) {
                return Optional.empty();
            }
            // For a late copy of stored entries, Ratis would forget the membership changes that follow them in the log.
            TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
            return Optional.of(server.startAppend(
                    division.getRaftLog().contains(last)
                            ? request.toBuilder()
                                    .clearEntries()
                                    .setPreviousLog(last.toProto())
                                    .build()
                            : request));
        }
    }
}
