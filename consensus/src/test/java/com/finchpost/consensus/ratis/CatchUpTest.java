package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static com.finchpost.consensus.TestGroup.readField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.peer.RaftHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

@Tag("integration")
class CatchUpTest {
    private static final int ENTRY_BYTES = 4 << 20;

    @TempDir
    Path root;

    @Test
    void followerTakesNoEntriesWhileTooManyCommittedOnesAreUnapplied() throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "leader", "candidate", "follower")) {
            RatisServer follower = group.startServer("follower");
            RaftHandler handler = UnguardedRatisTest.createHandler(follower, true);
            AppendEntriesRequestProto next;
            synchronized (group.states.get("follower")) {
                for (long bytes = 0; bytes <= ApplyBackpressure.MAX_BACKLOG_BYTES + ENTRY_BYTES; bytes += ENTRY_BYTES) {
                    assertThat(handler.appendEntries(createLargeAppend(group, follower))
                                    .getResult())
                            .as("uncommitted")
                            .isEqualTo(AppendResult.SUCCESS);
                }
                next = createLargeAppend(group, follower);
                var heartbeat = next.toBuilder()
                        .clearEntries()
                        .setLeaderCommit(follower.getLastPosition().index())
                        .build();
                handler.appendEntries(heartbeat);

                assertThatThrownBy(() -> handler.appendEntries(next)).hasMessageContaining("not applied yet");
                assertThat(handler.appendEntries(heartbeat).getResult()).isEqualTo(AppendResult.SUCCESS);
            }
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> handler.appendEntries(next).getResult() == AppendResult.SUCCESS);
        }
    }

    @Test
    void leaderSurvivesTheCompactionOfASegmentThatItIsAboutToSend() throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "a", "b", "lagging")) {
            group.startServer("a");
            group.startServer("b");
            for (int i = 0; i < 5; i++) {
                group.appendAndRead(i + "x".repeat(50_000), "a");
            }
            RatisServer leader = group.awaitLeader();
            RaftLog log = leader.getDivision().getRaftLog();
            Object segment = ((List<?>) readField(log, "cache", "closedSegments", "segments")).getFirst();
            // Loading the segment from its file takes this monitor.
            synchronized (segment) {
                ReflectionSupport.invokeMethod(segment.getClass().getDeclaredMethod("evictCache"), segment);
                group.startServer("lagging");
                awaitCondition()
                        .until(() -> Thread.getAllStackTraces().entrySet().stream()
                                .filter(thread -> thread.getKey().getState() == Thread.State.BLOCKED)
                                .flatMap(thread -> Stream.of(thread.getValue()))
                                .anyMatch(frame -> frame.getMethodName().equals("loadCache")));
                log.purge(leader.getAppliedPosition().index() - 1).get();
            }

            awaitCondition().during(Duration.ofSeconds(1)).until(() -> !group.fatalError.isDone());
        }
    }

    @Test
    void laggingFollowerGetsSmallBatches() throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "a", "b", "lagging")) {
            group.startServer("a");
            group.startServer("b");
            for (int i = 0; i < 20; i++) {
                group.appendAndRead(i + "x".repeat(100_000), "a");
            }
            group.pipelinesAppends = true;
            Queue<Integer> batchSizes = new ConcurrentLinkedQueue<>();
            group.appendFilter = request -> batchSizes.add(request.getSerializedSize());

            group.startServer("lagging");

            assertThat(group.appendAndRead("last", "lagging")).hasSizeGreaterThan(20);
            assertThat(Collections.max(batchSizes)).isBetween(200_000, FollowerReplicator.MAX_PIPELINED_BATCH_BYTES);
        }
    }

    private static AppendEntriesRequestProto createLargeAppend(UnguardedGroup group, RatisServer follower) {
        var request = group.createAppend(1, follower.getLastPosition()).toBuilder();
        request.getEntriesBuilder(0)
                .getStateMachineLogEntryBuilder()
                .setLogData(UnguardedGroup.encodeEntry("x".repeat(ENTRY_BYTES)));
        return request.build();
    }
}
