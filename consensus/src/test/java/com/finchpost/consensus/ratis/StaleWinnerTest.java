package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.peer.RaftSender;
import com.google.common.reflect.Reflection;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Ratis server whose election thread stalls between its count of the votes and its promotion. */
@Tag("integration")
class StaleWinnerTest {
    private final CompletableFuture<Void> firstVotesReleased = new CompletableFuture<>();
    private final CompletableFuture<Void> laterVotesReleased = new CompletableFuture<>();
    private final CompletableFuture<Void> promotionReached = new CompletableFuture<>();
    private final CompletableFuture<Void> promotionReleased = new CompletableFuture<>();
    private final List<AppendEntriesRequestProto> sentAppends = new CopyOnWriteArrayList<>();

    @Test
    void winnerOfAnEarlierTermStopsInsteadOfLeadingTheCurrentOne(@TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "winner", "candidate", "voter")) {
            try {
                RatisServer winner = group.startServer("winner", createSender());
                DivisionInfo info = winner.getDivision().getInfo();
                stallPromotion(UnguardedGroup.awaitElection(winner));
                firstVotesReleased.complete(null);
                awaitCondition().until(promotionReached::isDone);
                // This call returns only after the stalled thread has ended.
                Thread.startVirtualThread(
                        new FutureTask<>(() -> winner.requestVote(group.createVoteRequest(2, LogPosition.INITIAL))));
                awaitCondition().until(() -> info.getCurrentTerm() == 2);
                awaitCondition().until(info::isCandidate);

                promotionReleased.complete(null);

                awaitCondition().until(() -> group.fatalError.isDone() || !sentAppends.isEmpty());
                assertThat(sentAppends).isEmpty();
                assertThat(group.fatalError.get()).hasMessage("became leader of term 2 without a majority of votes");
            } finally {
                List.of(firstVotesReleased, laterVotesReleased, promotionReleased)
                        .forEach(release -> release.complete(null));
            }
        }
    }

    /** The peers grant the votes up to term 1, and answer no other request. */
    private RaftSender createSender() {
        return Reflection.newProxy(RaftSender.class, (_, method, arguments) -> switch (arguments[0]) {
            case RequestVoteRequestProto request -> {
                (request.getCandidateTerm() <= 1 ? firstVotesReleased : laterVotesReleased).get();
                yield RequestVoteReplyProto.newBuilder()
                        .setServerReply(RaftRpcReplyProto.newBuilder()
                                .setReplyId(request.getServerRequest().getReplyId())
                                .setSuccess(request.getCandidateTerm() <= 1))
                        .setTerm(request.getCandidateTerm())
                        .build();
            }
            case AppendEntriesRequestProto request -> {
                sentAppends.add(request);
                yield new CompletableFuture<>();
            }
            default -> method.getReturnType() == boolean.class ? false : null;
        });
    }

    private void stallPromotion(Object election) throws ReflectiveOperationException {
        Field serverField = election.getClass().getDeclaredField("server");
        serverField.setAccessible(true);
        Object server = serverField.get(election);
        serverField.set(election, Reflection.newProxy(serverField.getType(), (_, method, arguments) -> {
            if (method.getName().equals("changeToLeader")) {
                promotionReached.complete(null);
                promotionReleased.join();
            }
            method.setAccessible(true);
            return method.invoke(server, arguments);
        }));
    }
}
