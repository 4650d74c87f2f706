package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static com.finchpost.consensus.TestGroup.readField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RatisTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class AtomicAppendsTest {
    private static final LogPosition FIRST = new LogPosition(1, 1);
    private static final LogPosition COMMITTED = new LogPosition(3, 2);

    @TempDir
    Path root;

    private final CompletableFuture<Void> votesReleased = new CompletableFuture<>();
    private UnguardedGroup group;
    private RatisServer follower;
    private RaftHandler guarded;

    @BeforeEach
    void startFollower() throws IOException {
        group = new UnguardedGroup(root, "leader", "candidate", "follower");
        group.votesReleased = votesReleased;
        follower = group.startServer("follower");
        guarded = UnguardedRatisTest.createHandler(follower, true);
        guarded.appendEntries(group.createAppend(1, LogPosition.INITIAL));
    }

    @AfterEach
    void stopFollower() throws IOException {
        votesReleased.complete(null);
        group.close();
    }

    @Test
    void appendThatAnotherLeadersCommitOvertookChangesNothing() throws Exception {
        // The state machine's monitor keeps the committed entry unapplied until the late append has ended.
        synchronized (group.states.get("follower")) {
            FutureTask<AppendEntriesReplyProto> lateAppend = overtakeAppend(guarded, () -> {});

            assertThat(lateAppend.get().getResult()).isEqualTo(AppendResult.NOT_LEADER);
            assertThat(follower.getAppliedPosition()).isEqualTo(LogPosition.INITIAL);
        }

        awaitCommittedEntry();
        assertThat(follower.getLastPosition()).isEqualTo(COMMITTED);
        assertThat(group.fatalError).isNotDone();
    }

    /** Only an override of the vote gate can elect such a leader. */
    @Test
    void leaderThatLacksACommittedEntryCannotEvictItBeforeItIsApplied() throws Exception {
        synchronized (group.states.get("follower")) {
            guarded.appendEntries(
                    group.createAppend(3, FIRST).toBuilder().setLeaderCommit(2).build());

            assertThat(guarded.appendEntries(group.createAppend(4, FIRST)).getResult())
                    .isEqualTo(AppendResult.INCONSISTENCY);
            assertThat(follower.getAppliedPosition()).isEqualTo(LogPosition.INITIAL);
        }

        awaitCommittedEntry();
        assertThat(group.fatalError).isNotDone();
    }

    @Test
    void truncationOfACommittedEntryStopsTheNodeAndLeavesItsFiles() throws Exception {
        // Without AtomicAppends, Ratis evicts the entry before the refusal, and would retry an unapplied one forever.
        FutureTask<AppendEntriesReplyProto> lateAppend = overtakeAppend(follower, this::awaitCommittedEntry);

        assertThatThrownBy(lateAppend::get).hasMessageContaining("refusing to truncate the log from index 2");
        assertThat(group.fatalError).isDone();
        group.stopServer("follower");
        assertThat(group.startServer("follower").getLastPosition()).isEqualTo(COMMITTED);
    }

    @Test
    void voteWaitsForAnAppendAndSeesItsEntry() throws Exception {
        FutureTask<AppendEntriesReplyProto> append =
                new FutureTask<>(() -> guarded.appendEntries(group.createAppend(1, FIRST)));
        FutureTask<RequestVoteReplyProto> vote =
                new FutureTask<>(() -> guarded.requestVote(group.createVoteRequest(2, FIRST)));
        // The read lock stops the append after its term check and before it changes the log.
        try (var _ = ((RaftLogBase) follower.getDivision().getRaftLog()).readLock()) {
            awaitMethod(Thread.ofPlatform().start(append), "writeLock");
            Thread voter = Thread.ofPlatform().start(vote);
            awaitCondition().until(() -> vote.isDone() || voter.getState() == Thread.State.BLOCKED);
        }

        assertThat(vote.get().getServerReply().getSuccess()).isFalse();
        assertThat(follower.getLastPosition()).isEqualTo(new LogPosition(1, 2));
    }

    @Test
    void lateCopyOfAnEntryKeepsTheMembershipThatFollowsIt() throws Exception {
        AppendEntriesRequestProto second = group.createAppend(1, FIRST);
        List<Member> members = Stream.of("added", "follower", "leader")
                .map(id -> new Member(id, "127.0.0.1:0"))
                .toList();
        guarded.appendEntries(second.toBuilder()
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(3)
                        .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                                .addAllPeers(RatisTypes.toPeers(members).stream()
                                        .map(RaftPeer::getRaftPeerProto)
                                        .toList())))
                .build());

        assertThat(guarded.appendEntries(second).getResult()).isEqualTo(AppendResult.SUCCESS);
        assertThat(follower.getMembers()).isEqualTo(members);
    }

    /** An append of term 2 waits for the follower's election thread, while the leader of term 3 commits index 2. */
    private FutureTask<AppendEntriesReplyProto> overtakeAppend(RaftHandler handler, Runnable afterCommit)
            throws Exception {
        FutureTask<AppendEntriesReplyProto> lateAppend =
                new FutureTask<>(() -> handler.appendEntries(group.createAppend(2, FIRST)));
        Object election = UnguardedGroup.awaitElection(follower);
        // The election thread takes this monitor before it ends.
        synchronized (readField(election, "server")) {
            awaitMethod((Thread) readField(election, "daemon"), "askForVotes");
            awaitMethod(Thread.ofPlatform().start(lateAppend), "join");
            follower.appendEntries(
                    group.createAppend(3, FIRST).toBuilder().setLeaderCommit(2).build());
            assertThat(follower.getCommitIndex()).isEqualTo(2);
            afterCommit.run();
        }
        return lateAppend;
    }

    private void awaitCommittedEntry() {
        awaitCondition().until(follower::getAppliedPosition, COMMITTED::equals);
    }

    private static void awaitMethod(Thread thread, String methodName) {
        awaitCondition()
                .until(() -> Stream.of(thread.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals(methodName)));
    }
}
