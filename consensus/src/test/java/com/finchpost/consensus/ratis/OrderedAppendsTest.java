package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.peer.RaftHandler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class OrderedAppendsTest {
    private final List<AppendEntriesRequestProto> forwarded = new CopyOnWriteArrayList<>();

    /** The append of entry 1 waits for it, as for a disk. */
    private final CompletableFuture<Void> firstFlush = new CompletableFuture<>();

    private volatile boolean failsAfterFirst;

    private final OrderedAppends handler = new OrderedAppends(new RaftHandler() {
        @Override
        public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
            forwarded.add(request);
            if (request.getPreviousLog().getIndex() == 0) {
                firstFlush.join();
            } else if (failsAfterFirst) {
                throw new IOException("the disk is full");
            }
            return AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendResult.SUCCESS)
                    .build();
        }
    });

    /** All entries have term 1. The commit index is {@code lastIndex - 1}. */
    private static AppendEntriesRequestProto createAppend(long leaderTerm, long firstIndex, long lastIndex) {
        return AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(leaderTerm)
                .setLeaderCommit(lastIndex - 1)
                .setPreviousLog(TermIndex.valueOf(1, firstIndex - 1).toProto())
                .addAllEntries(LongStream.rangeClosed(firstIndex, lastIndex)
                        .mapToObj(index -> LogEntryProto.newBuilder()
                                .setTerm(1)
                                .setIndex(index)
                                .build())
                        .toList())
                .build();
    }

    private FutureTask<AppendEntriesReplyProto> startWaitingAppend(AppendEntriesRequestProto request) {
        FutureTask<AppendEntriesReplyProto> append = new FutureTask<>(() -> handler.appendEntries(request));
        Thread thread = Thread.ofPlatform().daemon().start(append);
        awaitCondition()
                .until(() -> List.of(thread.getStackTrace()).stream()
                        .anyMatch(frame -> frame.getMethodName().matches("join|waitForUninterruptibly")));
        return append;
    }

    @Test
    void appendsThatArriveInReverseOrderAreForwardedAsOneRequest() throws Exception {
        var first = startWaitingAppend(createAppend(1, 1, 1));
        var appends = List.of(
                startWaitingAppend(createAppend(1, 5, 6)),
                startWaitingAppend(createAppend(1, 3, 4)),
                startWaitingAppend(createAppend(1, 2, 2)));
        firstFlush.complete(null);

        first.get();
        for (var append : appends) {
            assertThat(append.get().getResult()).isEqualTo(AppendResult.SUCCESS);
        }
        assertThat(forwarded).containsExactly(createAppend(1, 1, 1), createAppend(1, 2, 6));
    }

    @Test
    void appendsOfDifferentLeadersAreNotMerged() throws Exception {
        var appends = List.of(
                startWaitingAppend(createAppend(1, 1, 1)),
                startWaitingAppend(createAppend(1, 2, 2)),
                startWaitingAppend(createAppend(2, 3, 3)),
                startWaitingAppend(createAppend(1, 4, 4)));
        firstFlush.complete(null);

        for (var append : appends) {
            append.get();
        }
        assertThat(forwarded)
                .containsExactlyInAnyOrder(
                        createAppend(1, 1, 1), createAppend(1, 2, 2), createAppend(2, 3, 3), createAppend(1, 4, 4));
    }

    @Test
    void failureOfAMergedRequestFailsEveryPart() {
        failsAfterFirst = true;
        var _ = startWaitingAppend(createAppend(1, 1, 1));
        var parts = List.of(startWaitingAppend(createAppend(1, 2, 2)), startWaitingAppend(createAppend(1, 3, 3)));
        firstFlush.complete(null);

        parts.forEach(part -> assertThatThrownBy(part::get).hasMessageContaining("the disk is full"));
    }

    @Test
    void appendWhosePredecessorIsLostIsForwardedUnchanged() throws Exception {
        firstFlush.complete(null);
        handler.appendEntries(createAppend(1, 1, 1));

        handler.appendEntries(createAppend(1, 3, 3));

        assertThat(forwarded).containsExactly(createAppend(1, 1, 1), createAppend(1, 3, 3));
    }
}
