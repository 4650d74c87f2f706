package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.TestGroup;
import com.finchpost.consensus.gate.Acknowledgements;
import com.finchpost.consensus.gate.VoteGate;
import com.finchpost.consensus.gate.Watermark;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.storage.DirectorySync;
import com.finchpost.files.DurableFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reproduces each way in which Ratis alone breaks Raft's guarantees, and repeats it with the guard. */
@Tag("integration")
class UnguardedRatisTest {
    private static final String LOG_WRITER_HOOK = "SegmentedRaftLogWorker.runWorker";
    private static final LogPosition FIRST = new LogPosition(1, 1);

    @TempDir
    Path root;

    static RaftHandler createHandler(RatisServer server, boolean guarded) throws IOException {
        VoteGate gate = new VoteGate(null);
        gate.setWatermark(Watermark.INITIAL);
        return guarded ? server.createGuardedHandler(gate) : server;
    }

    /** OldDiskTest runs the same steps with the gate. */
    @Test
    void oldDiskLosesAnAcknowledgedEntry() throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "restored", "holder", "lagging")) {
            for (String id : List.of("restored", "holder", "lagging")) {
                group.startServer(id);
            }
            group.appendAndRead("first", "restored");
            group.stopServer("lagging");
            group.stopServer("restored");
            TestGroup.copyTree(root.resolve("restored"), root.resolve("copy"));
            group.startServer("restored");
            group.appendAndRead("acknowledged", "restored");

            group.stopServer("holder");
            group.stopServer("restored");
            DurableFiles.deleteRecursively(root.resolve("restored"));
            Files.move(root.resolve("copy"), root.resolve("restored"));
            group.startServer("restored");
            group.startServer("lagging");

            assertThat(group.appendAndRead("last", "restored"))
                    .contains("first")
                    .doesNotContain("acknowledged");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, SUCCESS", "true, NOT_LEADER"})
    void entryThatAVoteOvertookIsAcknowledgedOnlyWithoutTheGuard(boolean guarded, AppendResult expected)
            throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "leader", "candidate", "follower")) {
            RatisServer follower = group.startServer("follower");
            // With all guards the vote cannot overtake; see AtomicAppendsTest.
            RaftHandler handler = guarded ? new TermRecheck(follower, follower.getDivision()) : follower;
            handler.appendEntries(group.createAppend(1, LogPosition.INITIAL));

            FutureTask<AppendEntriesReplyProto> append =
                    new FutureTask<>(() -> handler.appendEntries(group.createAppend(1, FIRST)));
            // The read lock stops the append after its term check and before it changes the log.
            try (var _ = ((RaftLogBase) follower.getDivision().getRaftLog()).readLock()) {
                Thread appender = Thread.ofPlatform().start(append);
                awaitCondition()
                        .until(() -> Stream.of(appender.getStackTrace())
                                .anyMatch(frame -> frame.getMethodName().equals("writeLock")));
                assertThat(handler.requestVote(group.createVoteRequest(2, FIRST))
                                .getServerReply()
                                .getSuccess())
                        .isTrue();
            }

            // With SUCCESS, the old leader commits entry 2 and the candidate is elected without it.
            assertThat(append.get().getResult()).isEqualTo(expected);
        }
    }

    @Test
    @ResourceLock(LOG_WRITER_HOOK)
    void resentEntryIsAcknowledgedBeforeItsFlushOnlyWithoutTheGuard() throws Exception {
        CompletableFuture<Boolean> diskResumed = new CompletableFuture<>();
        stallLogWriter(diskResumed);
        try (UnguardedGroup group = new UnguardedGroup(root, "leader", "candidate", "stalled")) {
            RatisServer follower = group.startServer("stalled");
            AppendEntriesRequestProto request = group.createAppend(1, LogPosition.INITIAL);
            Thread firstAppend = Thread.startVirtualThread(new FutureTask<>(() -> follower.appendEntries(request)));
            // Ratis rejects a second append until the first has left RaftLog.append and waits for its flush.
            awaitCondition()
                    .until(() ->
                            follower.getLastPosition().equals(FIRST) && firstAppend.getState() == Thread.State.WAITING);

            assertThat(follower.appendEntries(request).getResult()).isEqualTo(AppendResult.SUCCESS);
            assertThat(follower.getDivision().getRaftLog().getFlushIndex()).isZero();

            FutureTask<AppendEntriesReplyProto> guarded =
                    new FutureTask<>(() -> createHandler(follower, true).appendEntries(request));
            Thread.startVirtualThread(guarded);
            assertThatThrownBy(() -> guarded.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            diskResumed.complete(true);
            assertThat(guarded.get().getResult()).isEqualTo(AppendResult.SUCCESS);
        }
    }

    @Test
    @ResourceLock(LOG_WRITER_HOOK)
    void allGuardsRefuseAnAppendWhoseTermEndedDuringItsFlush() throws Exception {
        CompletableFuture<Boolean> diskResumed = new CompletableFuture<>();
        stallLogWriter(diskResumed);
        try (UnguardedGroup group = new UnguardedGroup(root, "leader", "candidate", "stalled")) {
            RatisServer follower = group.startServer("stalled");
            RaftHandler handler = createHandler(follower, true);
            FutureTask<AppendEntriesReplyProto> append =
                    new FutureTask<>(() -> handler.appendEntries(group.createAppend(1, LogPosition.INITIAL)));
            try {
                Thread.startVirtualThread(append);
                awaitCondition().until(() -> follower.getLastPosition().equals(FIRST));
                handler.requestVote(group.createVoteRequest(2, FIRST));
            } finally {
                diskResumed.complete(true);
            }

            assertThat(append.get().getResult()).isEqualTo(AppendResult.NOT_LEADER);
        }
    }

    /** Blocks the log writer of the node "stalled" until {@code diskResumed} completes. */
    private static void stallLogWriter(CompletableFuture<Boolean> diskResumed) {
        CodeInjectionForTesting.put(
                LOG_WRITER_HOOK, (id, _, _) -> String.valueOf(id).equals("stalled") && diskResumed.join());
    }

    @Test
    void termThatCouldNotBeStoredIsUsedOnlyWithoutTheGuard() throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "leader", "candidate", "follower")) {
            RatisServer follower = group.startServer("follower");
            Files.createDirectories(group.getSegmentDirectory("follower").resolve("raft-meta.tmp/child"));
            AppendEntriesRequestProto request = group.createAppend(1, LogPosition.INITIAL);
            assertThatThrownBy(() -> follower.appendEntries(request)).hasMessageContaining("raft-meta.tmp");

            assertThat(follower.appendEntries(request).getResult()).isEqualTo(AppendResult.SUCCESS);

            assertThatThrownBy(() -> createHandler(follower, true).appendEntries(request))
                    .hasMessage("term 1 is not stored");
            awaitCondition()
                    .untilAsserted(
                            () -> assertThatThrownBy(follower::checkHealth).hasMessage("term 1 could not be stored"));
        }
    }

    @Test
    void nodeThatForgotItsVoteVotesAgainInThatTermOnlyWithoutTheGate() throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "leader", "candidate", "follower");
                VoteGate gate = new VoteGate(null)) {
            RatisServer follower = group.startServer("follower");
            gate.setWatermark(new Watermark(5, LogPosition.INITIAL));
            RaftHandler guarded = follower.createGuardedHandler(gate);
            var sameTerm = group.createVoteRequest(5, LogPosition.INITIAL);
            var nextTerm = group.createVoteRequest(6, LogPosition.INITIAL);

            assertThat(guarded.requestVote(sameTerm).getServerReply().getSuccess())
                    .isFalse();
            assertThat(follower.requestVote(sameTerm).getServerReply().getSuccess())
                    .isTrue();
            assertThat(guarded.requestVote(nextTerm).getServerReply().getSuccess())
                    .isTrue();
        }
    }

    /** A transport that carried no vote sees a real leader as it would see one that a stalled election promoted. */
    @Test
    void leaderWithoutCountedVotesStopsBeforeItSendsEntries() throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "a", "b", "c")) {
            group.startServer("a");
            group.startServer("b");
            RatisServer leader = group.awaitLeader();
            CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
            RatisTransport transport =
                    new RatisTransport(group, new DirectorySync(root), new PreVoteFilter(), fatalError::complete);

            assertThatThrownBy(() -> transport.newLogAppender(leader.getDivision(), null, null))
                    .hasMessageContaining("without a majority of votes");
            assertThat(fatalError).isDone();
        }
    }

    /** The first follower could lose its disk and pass the gate between the two acknowledgements. */
    @Test
    void expiredAcknowledgementDoesNotCompleteAMajority() throws Exception {
        List<String> ids = new ArrayList<>(List.of("a", "b", "c", "d", "e"));
        try (UnguardedGroup group = new UnguardedGroup(root, ids.toArray(String[]::new))) {
            Map<String, RatisServer> servers = new HashMap<>();
            for (String id : ids) {
                servers.put(id, group.startServer(id));
            }
            RatisServer leader = group.awaitLeader();
            ids.remove(leader.getLeaderId());
            long index = leader.getLastPosition().index() + 1;
            Set<String> receivers = ConcurrentHashMap.newKeySet();
            group.appendFilter = request -> request.getEntriesCount() == 0
                    || receivers.contains(
                            request.getServerRequest().getReplyId().toStringUtf8());
            receivers.add(ids.get(0));
            CompletableFuture<byte[]> reply = leader.submitEntry(UnguardedGroup.encodeEntry("entry"));
            awaitCondition()
                    .until(() -> Longs.contains(leader.getDivision().getInfo().getFollowerMatchIndices(), index));
            group.stopServer(ids.get(0));
            Thread.sleep(Acknowledgements.LIFETIME);

            receivers.add(ids.get(1));
            awaitCondition()
                    .until(() -> servers.get(ids.get(1)).getLastPosition().index() == index);
            assertThatThrownBy(() -> reply.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

            receivers.add(ids.get(2));
            assertThat(Longs.fromByteArray(reply.get())).isEqualTo(1);
        }
    }
}
