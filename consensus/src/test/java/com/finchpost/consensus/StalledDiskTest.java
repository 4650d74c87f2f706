package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static com.finchpost.consensus.TestGroup.readField;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.consensus.ratis.RatisServer;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class StalledDiskTest {
    @TempDir
    Path root;

    @Test
    void leaderWhoseLogStallsIsReplaced() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            try (var _ = stallLog(leader)) {
                awaitSuccessor(group, leader);
            }
            assertThat(group.awaitIdenticalEntries()).contains("during the stall");
        }
    }

    @Test
    void leaderWhoseFlushesTakeFiveSecondsIsReplaced() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            try (var _ = delayFlushes(
                    leader, () -> new CompletableFuture<Void>().completeOnTimeout(null, 5, TimeUnit.SECONDS))) {
                awaitSuccessor(group, leader);
            }
            assertThat(group.awaitIdenticalEntries()).contains("during the stall");
        }
    }

    @Test
    void leaderWhoseStoreStallsIsReplaced() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            ListStateMachine state = leader.state;
            synchronized (state) {
                awaitSuccessor(group, leader);
            }
            assertThat(group.awaitIdenticalEntries()).contains("during the stall");
        }
    }

    @Test
    void nodeReportsNoEntryBeforeItsFlush() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.formatAndStart();
            Node node = group.awaitLeader();
            try (PeerClient peers = new PeerClient(node.createConfig(), Runnable::run)) {
                try (var _ = stallLog(node)) {
                    awaitCondition().untilAsserted(() -> {
                        var _ = node.log.append("unflushed".getBytes(UTF_8));
                        assertThatThrownBy(() -> requestReport(peers, node)).hasMessageContaining("was not flushed");
                    });
                }
                group.append("flushed");
                assertThat(requestReport(peers, node)).isNotEmpty();
            }
        }
    }

    @Test
    void rebootedFollowerRejoinsWhileTheOtherFollowersLogStalls() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            List<Node> followers = group.getPeers(group.awaitLeader());
            try (var _ = stallLog(followers.getFirst())) {
                group.append("unflushed on one follower");
                followers.getLast().stopAndDeleteMarker();
                followers.getLast().start();
                group.append("during the stall");
            }
            assertThat(group.awaitIdenticalEntries()).contains("unflushed on one follower", "during the stall");
        }
    }

    @Test
    void leaderIsElectedAfterAFollowersRebootAndTheLossOfTheLeadersUnflushedEntry() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.append("acknowledged");
            Node leader = group.awaitLeader();
            Node rebooted = group.getPeers(leader).getFirst();
            try (var _ = stallLog(leader)) {
                group.blockCallsFrom(leader);
                var _ = leader.log.append("unflushed".getBytes(UTF_8));
                rebooted.stopAndDeleteMarker();
                rebooted.start();
                awaitCondition()
                        .until(() -> rebooted.log.getStatus().gateState() != LogStatus.GateState.AWAITING_PEERS);
            }
            leader.stopAndDeleteMarker();
            // A power loss tears the entry.
            for (Path segment : leader.listFiles("log_")) {
                Files.writeString(
                        segment,
                        Files.readString(segment, ISO_8859_1).replace("unflushed", "\0".repeat(9)),
                        ISO_8859_1);
            }
            group.unblockLinks();
            leader.start();

            assertThat(group.awaitIdenticalEntries()).contains("acknowledged").doesNotContain("unflushed");
        }
    }

    private static byte[] requestReport(PeerClient peers, Node node) throws Exception {
        return peers.call(node.id, PeerMethod.REPORT_LOG, new byte[0], Duration.ofSeconds(30))
                .get();
    }

    private static AutoCloseable stallLog(Node node) throws Exception {
        return delayFlushes(node, CompletableFuture::new);
    }

    /** Ratis's log writer calls its state machine before each flush. */
    private static AutoCloseable delayFlushes(Node node, Supplier<CompletableFuture<Void>> delay) throws Exception {
        RatisServer server = (RatisServer) readField(node.log, "lifecycle", "running", "server");
        Object writer = readField(server.getDivision().getRaftLog(), "fileLogWorker");
        Field field = writer.getClass().getDeclaredField("stateMachine");
        field.setAccessible(true);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        field.set(writer, new BaseStateMachine() {
            @Override
            public CompletableFuture<Void> flush(long index) {
                return resumed.applyToEither(delay.get(), _ -> null);
            }
        });
        return () -> resumed.complete(null);
    }

    private static void awaitSuccessor(TestGroup group, Node leader) {
        awaitCondition().pollInterval(Duration.ofMillis(500)).ignoreExceptions().untilAsserted(() -> {
            var _ = leader.log.append("proposed".getBytes(UTF_8));
            Node successor = group.getPeers(leader).stream()
                    .filter(peer -> peer.log.isLeader())
                    .findAny()
                    .orElseThrow();
            assertThat(successor.log.append("during the stall".getBytes(UTF_8)).get())
                    .isNotEmpty();
        });
    }
}
