package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.files.DiskUsage;
import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class DamagedCheckpointTest {
    @TempDir
    private Path root;

    @Test
    void laggingFollowerRejectsADamagedCheckpointAndCopiesAnotherPeer() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            Node lagging = stopFollowerUntilCompaction(group);
            Node leader = group.awaitLeader();
            leader.state.damagesCheckpoints = true;

            lagging.start();

            assertThat(group.awaitIdenticalEntries().get(1)).isEqualTo("first entry");
            assertThat(lagging.state.installCount).hasValue(1);
            awaitCondition().until(() -> leader.state.rejectionCount.get() == 1);
        }
    }

    @Test
    void followerKeepsItsStateWhileEveryCheckpointIsDamaged() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            Node lagging = stopFollowerUntilCompaction(group);
            group.getPeers(lagging).forEach(peer -> peer.state.damagesCheckpoints = true);

            lagging.start();

            for (Node peer : group.getPeers(lagging)) {
                lagging.awaitWaitReason(peer.id + ": its checkpoint is damaged");
            }
            assertThat(lagging.state.installCount).hasValue(0);
            assertThat(lagging.state.getEntries()).contains(ListStateMachine.IMPORTED);
            assertThat(lagging.state.fatalError).isNotDone();
        }
    }

    @Test
    void logOnAnotherFileSystemDoesNotPreventAnInstallation() throws Exception {
        Path volume = Files.createTempDirectory(Path.of("/dev/shm"), "finchpost-log");
        try (TestGroup group = new TestGroup(root, 3)) {
            Node follower = group.nodes.getLast();
            Files.createSymbolicLink(Files.createDirectories(follower.disk).resolve("log"), volume);

            group.formatAndStart();

            assertThat(follower.state.installCount).hasValue(1);
        } finally {
            DurableFiles.deleteRecursively(volume);
        }
    }

    private static Node stopFollowerUntilCompaction(TestGroup group) throws IOException {
        group.retainedEntryCount = 10;
        group.formatAndStart();
        // Stopping a node can cancel the release of its first checkpoint, which suspends the source's compaction.
        for (Node node : group.nodes) {
            awaitCondition().until(() -> DiskUsage.measureBytes(node.disk.resolve("log.transfer")) == 0);
        }
        Node lagging = group.getPeers(group.awaitLeader()).getFirst();
        lagging.stop();
        group.append("first entry");
        for (int index = 0; index < 60; index++) {
            group.append(index + "x".repeat(50_000));
        }
        List<Node> peers = group.getPeers(lagging);
        for (Node peer : peers) {
            awaitCondition().until(() -> peer.log.getPurgedIndex() > 10);
        }
        return lagging;
    }
}
