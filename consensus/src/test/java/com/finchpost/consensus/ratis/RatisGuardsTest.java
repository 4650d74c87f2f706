package com.finchpost.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.Member;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RatisTypes;
import com.finchpost.consensus.storage.DirectorySync;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guards that no fault schedule exposes, on a stub of Ratis in the state that each one must detect. */
class RatisGuardsTest {
    private static final long TERM = 7;

    private final List<Throwable> fatalErrors = new ArrayList<>();

    @Test
    void appendThatRatisConfirmsBeforeItsFlushIsAcknowledgedOnlyAfterIt(@TempDir Path directory) throws IOException {
        AtomicLong flushIndex = new AtomicLong();
        RaftLog log = createStub(
                RaftLog.class,
                Map.of(
                        "getFlushIndex", flushIndex::incrementAndGet,
                        "isOpened", () -> true,
                        "loadMetadata", () -> RaftStorageMetadata.valueOf(TERM, null)));
        var success = AppendEntriesReplyProto.newBuilder()
                .setResult(AppendResult.SUCCESS)
                .build();
        var replies = new DurableReplies(
                createStub(RaftHandler.class, Map.of("appendEntries", () -> success)),
                createStub(Division.class, Map.of("getRaftLog", () -> log)),
                new DirectorySync(directory),
                null,
                fatalErrors::add);

        AppendEntriesReplyProto reply = replies.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(TERM)
                .addEntries(LogEntryProto.newBuilder().setTerm(TERM).setIndex(20))
                .build());

        assertThat(reply).isEqualTo(success);
        assertThat(flushIndex).hasValue(20);
    }

    @Test
    void leaderOfATermInWhichItGotNoVoteStopsBeforeItReplicates() {
        List<Member> members = Stream.of("a", "b", "c")
                .map(id -> new Member(id, "127.0.0.1:1"))
                .toList();
        DivisionInfo info = createStub(DivisionInfo.class, Map.of("getCurrentTerm", () -> TERM));
        RaftConfiguration configuration =
                createStub(RaftConfiguration.class, Map.of("getCurrentPeers", () -> RatisTypes.toPeers(members)));
        Division division =
                createStub(Division.class, Map.of("getInfo", () -> info, "getRaftConf", () -> configuration));
        var transport = new RatisTransport(null, null, null, fatalErrors::add);

        assertThatThrownBy(() -> transport.newLogAppender(division, null, null))
                .hasMessage("became leader of term 7 without a majority of votes");
        assertThat(fatalErrors).hasSize(1);
    }

    private static <T> T createStub(Class<T> type, Map<String, Supplier<?>> resultsByMethod) {
        return Reflection.newProxy(
                type, (_, method, _) -> resultsByMethod.get(method.getName()).get());
    }
}
