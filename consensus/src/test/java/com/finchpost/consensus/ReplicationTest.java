package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.consensus.checkpoint.CheckpointDownload;
import com.finchpost.consensus.gate.LogReport;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.protocol.codec.Json;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class ReplicationTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyNodeAppendsAndAppliesOnTopOfTheImportedState(int nodeCount) throws Exception {
        try (TestGroup group = new TestGroup(root, nodeCount)) {
            group.formatAndStart();
            for (Node node : group.nodes) {
                byte[] reply = awaitCondition()
                        .ignoreExceptions()
                        .until(() -> node.log.append(node.id.getBytes(UTF_8)).get(), Objects::nonNull);
                assertThat(group.awaitIdenticalEntries())
                        .startsWith(ListStateMachine.IMPORTED)
                        .element((int) Longs.fromByteArray(reply))
                        .isEqualTo(node.id);
                assertThat(group.nodes
                                .getFirst()
                                .log
                                .sendRequest(node.id, "?".getBytes(UTF_8), Duration.ofSeconds(30))
                                .get())
                        .asString(UTF_8)
                        .endsWith(node.id + "/state.json?");
            }
            List<String> expected = group.awaitIdenticalEntries();

            for (Node node : group.nodes) {
                node.stopAndDeleteMarker();
            }
            group.startStoppedNodes();

            assertThat(group.awaitIdenticalEntries()).containsSequence(expected);
        }
    }

    @Test
    void followerThatAwaitsCommittedEntriesHasAppliedThem() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            // The followers learn of each commit this much later than the leader.
            group.oneWayDelay = Duration.ofMillis(75);
            group.formatAndStart();
            for (Node node : group.nodes) {
                awaitCondition()
                        .ignoreExceptions()
                        .until(
                                () -> group.awaitLeader()
                                        .log
                                        .append(node.id.getBytes(UTF_8))
                                        .get(),
                                Objects::nonNull);
                awaitCondition()
                        .pollDelay(Duration.ZERO)
                        .ignoreExceptions()
                        .untilAsserted(node.log::awaitCommittedEntries);
                assertThat(node.state.getEntries()).contains(node.id);
            }
        }
    }

    @Test
    void wideAreaGroupReplicatesTheLargestEntryAndSurvivesAOneWayPartition() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.oneWayDelay = Duration.ofMillis(75);
            group.formatAndStart();
            group.append("x".repeat(ReplicatedLog.MAX_ENTRY_BYTES));
            Node leader = group.awaitLeader();
            assertThatThrownBy(leader.log.append(new byte[ReplicatedLog.MAX_ENTRY_BYTES + 1])::get)
                    .hasCauseInstanceOf(AppendException.Refused.class);

            group.blockCallsFrom(leader);
            group.append("during the partition");
            group.unblockLinks();

            List<String> entries = group.awaitIdenticalEntries();
            assertThat(entries.get(1).length()).isEqualTo(ReplicatedLog.MAX_ENTRY_BYTES);
            assertThat(entries.contains("during the partition")).isTrue();
        }
    }

    @Test
    void largeEntryCommitsOnLinksThatAreTooSlowForItsFirstTimeout() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.limitLinks(150_000);
            byte[] entry = new byte[4 << 20];
            new Random(1).nextBytes(entry);
            awaitCondition()
                    .ignoreExceptions()
                    .untilAsserted(
                            () -> assertThatThrownBy(group.awaitLeader().log.append(entry)::get)
                                    .hasCauseInstanceOf(AppendException.OutcomeUnknown.class));

            group.append("after");

            group.limitLinks(Long.MAX_VALUE);
            assertThat(group.awaitIdenticalEntries().contains("after")).isTrue();
        }
    }

    @Test
    void linkProbeTimesOutOnlyOnSlowLinks() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            awaitCondition()
                    .until(() -> leader.log
                            .probeLinks(1 << 20, Duration.ofMinutes(1))
                            .get());
            group.limitLinks(50_000);

            assertThatThrownBy(() -> leader.log
                            .probeLinks(1 << 20, Duration.ofSeconds(1))
                            .get())
                    .hasCauseInstanceOf(TimeoutException.class);
        }
    }

    @Test
    void smallEntriesCommitDuringTheTransferOfALargeOne() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            group.limitLinks(400_000);
            String largeEntry = createRandomText(12 << 20);

            CompletableFuture<byte[]> largeAppend = leader.log.append(largeEntry.getBytes(UTF_8));
            for (int index = 0; index < 3; index++) {
                leader.log.append(("small " + index).getBytes(UTF_8)).get();
            }
            group.limitLinks(Long.MAX_VALUE);
            largeAppend.get();

            assertThat(group.awaitIdenticalEntries().stream().map(entry -> entry.equals(largeEntry) ? "large" : entry))
                    .containsSubsequence("small 0", "small 1", "small 2", "large");
        }
    }

    @Test
    void entryThatIsPaddedToEndItsSegmentCommitsAtOnceOnSlowLinks() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.limitLinks(375_000);

            // Unless it is compressed, each attempt takes over twice the timeout of an append.
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> group.awaitLeader()
                                    .log
                                    .append(new byte[ReplicatedLog.MAX_SEGMENT_BYTES])
                                    .get()
                            != null);
        }
    }

    @Test
    void leaderTransfersLeadershipToARunningFollowerAndKeepsEveryEntry() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.getPeers(group.awaitLeader()).getFirst().stop();
            group.append("before");
            Node leader = group.awaitLeader();

            leader.log.transferLeadership();

            // The former leader still runs, so no election timeout can cause this change.
            awaitCondition().until(() -> !group.awaitLeader().equals(leader));
            group.append("after");
            assertThat(group.awaitIdenticalEntries()).containsSubsequence("before", "after");
        }
    }

    @Test
    void isolatedLeaderRefusesAndTheRefusedEntryNeverAppears() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            group.isolateNode(leader);
            awaitCondition().until(() -> !leader.log.hasQuorum());

            assertThat(leader.log.append("refused".getBytes(UTF_8)).exceptionNow())
                    .isInstanceOf(AppendException.Refused.class);
            assertThat(leader.log.isCaughtUp()).isTrue();

            group.unblockLinks();
            assertThat(group.awaitIdenticalEntries()).doesNotContain("refused");
        }
    }

    @Test
    void compactionRemovesOldBytesAndALaggingFollowerGetsACheckpoint() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.retainedEntryCount = 10;
            group.formatAndStart();
            Node leader = group.awaitLeader();
            Node lagging = group.getPeers(leader).getFirst();
            lagging.stop();
            group.append("first entry");
            for (int i = 0; i < 60; i++) {
                group.append(i + "x".repeat(50_000));
            }
            awaitCondition().ignoreExceptions().untilAsserted(() -> {
                for (Path segment : leader.listFiles("log_")) {
                    assertThat(Files.readString(segment, StandardCharsets.ISO_8859_1)
                                    .contains("first entry"))
                            .isFalse();
                }
            });

            lagging.start();

            assertThat(group.awaitIdenticalEntries().get(1)).isEqualTo("first entry");
            assertThat(lagging.state.installCount).hasValue(1);
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> leader.listFiles("export-").isEmpty());
        }
    }

    @Test
    void leaderThatCannotOpenConnectionsReplicatesALargeEntry() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            // Closes the connections that carried the first checkpoints.
            for (Node node : group.nodes) {
                node.stop();
            }
            group.startStoppedNodes();
            group.awaitIdenticalEntries();
            group.refuseConnectionsFrom(group.awaitLeader());

            String entry = createRandomText(600_000);
            group.append(entry);

            assertThat(group.awaitIdenticalEntries().contains(entry)).isTrue();
        }
    }

    @Test
    void leaderWhoseLargePacketsAreLostIsReplaced() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.awaitIdenticalEntries();
            group.limitPacketsFrom(group.awaitLeader(), 9_000);

            String entry = createRandomText(600_000);
            group.append(entry);

            awaitCondition()
                    .until(() -> group.nodes.stream()
                            .allMatch(node -> node.state.getEntries().contains(entry)));
        }
    }

    /** An earlier packet loss must not multiply the timeout after which the path probe starts. */
    @Test
    void repeatedLossOfLargePacketsStartsThePathProbeWithoutExtraDelay() throws Exception {
        try (TestGroup group = new TestGroup(root, 2)) {
            group.formatAndStart();
            Node source = group.awaitLeader();
            String targetId = group.getPeers(source).getFirst().id;
            byte[] largeRequest = createRandomText(600_000).getBytes(UTF_8);
            byte[] pathProbe = createPing(source, PeerClient.PATH_PROBE_BYTES);
            Duration timeout = Duration.ofMillis(300);
            try (PeerClient peers = new PeerClient(source.createConfig(), Runnable::run)) {
                for (int index = 0; index < 4; index++) {
                    group.limitPacketsFrom(source, Integer.MAX_VALUE);
                    awaitCondition().ignoreExceptions().until(() -> {
                        peers.callInline(targetId, PeerMethod.PING, pathProbe, Duration.ofSeconds(2))
                                .get();
                        return !peers.needsPathProbe(targetId);
                    });

                    group.limitPacketsFrom(source, 9_000);
                    assertThatThrownBy(peers.call(targetId, PeerMethod.CALL_STATE_MACHINE, largeRequest, timeout)::get)
                            .hasMessageContaining("no progress for 300 ms");
                    assertThat(peers.needsPathProbe(targetId)).isTrue();
                }
            }
        }
    }

    /** Requests are compressed, which would reduce a repeated character to one packet. */
    private static String createRandomText(int randomByteCount) {
        byte[] bytes = new byte[randomByteCount];
        new Random(1).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static byte[] createPing(Node source, int paddingBytes) {
        return (new String(Json.encode(source.toMember()), UTF_8) + " ".repeat(paddingBytes)).getBytes(UTF_8);
    }

    @Test
    void followerWhoseLargePacketsAreLostForwardsSmallEntries() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.awaitIdenticalEntries();
            Node follower = group.getPeers(group.awaitLeader()).getFirst();
            group.limitPacketsFrom(follower, 9_000);

            assertThatThrownBy(() -> follower.log
                            .append(createRandomText(600_000).getBytes(StandardCharsets.UTF_8))
                            .get())
                    .hasCauseInstanceOf(AppendException.class);
            // Longer than the interval between pings.
            Thread.sleep(Duration.ofMillis(1_500));

            for (int index = 0; index < 3; index++) {
                assertThat(follower.log.append(("small-" + index).getBytes(StandardCharsets.UTF_8)))
                        .succeedsWithin(Duration.ofSeconds(30));
            }
        }
    }

    @Test
    void checkpointCopyResumesAfterAnOutageThatFailsItsCalls() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.formatAndStart();
            Node source = group.awaitLeader();
            source.state.checkpointPaddingBytes = 40 << 20;
            try (PeerClient peers = new PeerClient(source.createConfig(), Thread::startVirtualThread)) {
                AtomicBoolean wasCut = new AtomicBoolean();
                new CheckpointDownload(peers, "receiver", source.id).copyFiles(root.resolve("copy"), _ -> {
                    if (!wasCut.getAndSet(true)) {
                        group.isolateNode(source);
                        CompletableFuture.delayedExecutor(12, TimeUnit.SECONDS).execute(group::unblockLinks);
                    }
                });

                assertThat(wasCut).isTrue();
                assertThat(root.resolve("copy/padding")).hasSize(40 << 20);
            }
        }
    }

    @Test
    void changeFromAnOutdatedMembershipFails() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            List<Member> outdated =
                    List.of(leader.toMember(), group.getPeers(leader).getFirst().toMember());

            assertThatThrownBy(() -> leader.log
                            .changeMembers(List.of(leader.toMember()), outdated)
                            .get())
                    .hasCauseInstanceOf(AppendException.class);

            assertThat(leader.log.getStatus().members()).hasSize(3);
        }
    }

    @Test
    void deadMemberIsReplacedByANewOneThatVotes() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.append("before");
            Node dead = group.awaitLeader();
            dead.stop();
            group.members.remove(dead);
            group.addNode().start();

            List<Member> members = group.members.stream().map(Node::toMember).toList();
            awaitCondition()
                    .ignoreExceptions()
                    .untilAsserted(() ->
                            group.members.getFirst().log.changeMembers(members).get());
            group.awaitCaughtUp();
            group.members.getFirst().stop();

            assertThat(group.awaitIdenticalEntries()).contains("before");
            assertThat(group.awaitLeader().log.getStatus().members()).isEqualTo(members);
        }
    }

    /** A leader that removes itself can commit the change and stop before the new member has received any entry. */
    @Test
    void joiningNodeSurvivesAnElectionTimeoutBeforeItsMembershipEntry() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            Node joining = group.addNode();
            joining.start();
            joining.awaitWaitReason("waiting for a leader");

            sendHeartbeat(leader, joining);
            awaitCondition().until(() -> joining.log.getStatus().leaderId() == null);

            List<Member> members = group.members.stream().map(Node::toMember).toList();
            var change = leader.log.changeMembers(members);
            awaitCondition().until(() -> change.isDone() || joining.state.fatalError.isDone());
            assertThat(joining.state.fatalError).isNotDone();
            group.append("after");
            assertThat(group.awaitIdenticalEntries()).contains("after");
        }
    }

    private static void sendHeartbeat(Node leader, Node follower) throws Exception {
        try (PeerClient peers = new PeerClient(leader.createConfig(), Runnable::run)) {
            Duration timeout = Duration.ofSeconds(30);
            LogReport report = Json.decode(
                    peers.call(follower.id, PeerMethod.REPORT_LOG, new byte[0], timeout)
                            .get(),
                    LogReport.class);
            var heartbeat = AppendEntriesRequestProto.newBuilder()
                    .setLeaderTerm(leader.log.getStatus().term())
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(RaftPeerId.valueOf(leader.id).toByteString())
                            .setReplyId(RaftPeerId.valueOf(follower.id).toByteString())
                            .setRaftGroupId(
                                    ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(report.historyId()))))
                    .build();
            peers.call(follower.id, PeerMethod.APPEND_ENTRIES, heartbeat.toByteArray(), timeout)
                    .get();
        }
    }
}
