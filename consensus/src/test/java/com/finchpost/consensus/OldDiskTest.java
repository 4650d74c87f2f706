package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.consensus.gate.ReportQuorum;
import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** UnguardedRatisTest shows the loss that these tests rule out. */
@Tag("integration")
class OldDiskTest {
    @TempDir
    Path root;

    /** The entry is on a bare majority; one of its members has lost it, and the rest of it is stopped. */
    private record Scenario(Node restored, List<Node> holders) {}

    private static Scenario restoreOldDisk(TestGroup group, boolean markerSurvives) throws IOException {
        group.formatAndStart();
        Node restored = group.nodes.getFirst();
        Path oldCopy = restored.copyDisk();
        group.awaitCaughtUp();
        int majority = group.nodes.size() / 2 + 1;
        List<Node> holders = group.nodes.subList(1, majority);
        List<Node> lagging = group.nodes.subList(majority, group.nodes.size());
        lagging.forEach(Node::stop);
        group.append("acknowledged");
        holders.forEach(Node::stop);
        if (markerSurvives) {
            restored.stop();
        } else {
            restored.stopAndDeleteMarker();
        }
        restored.restoreDisk(oldCopy);
        restored.start();
        for (Node node : lagging) {
            node.start();
        }
        restored.awaitWaitReason(markerSurvives ? "entries up to" : "cannot prove its disk current");
        return new Scenario(restored, holders);
    }

    private static void assertNoLeaderFor(TestGroup group, Duration duration) {
        long deadline = System.nanoTime() + duration.toNanos();
        awaitCondition().until(() -> {
            assertThat(group.getRunningNodes()).noneMatch(node -> node.log.isLeader());
            return System.nanoTime() > deadline;
        });
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void oldDiskDoesNotCompleteAMajorityThatLacksAnEntry(int nodeCount, boolean markerSurvives) throws Exception {
        try (TestGroup group = new TestGroup(root, nodeCount)) {
            Scenario scenario = restoreOldDisk(group, markerSurvives);
            assertNoLeaderFor(group, ReportQuorum.ABSENT_PEER_DELAY.plusSeconds(2));

            scenario.holders().getFirst().start();

            assertThat(group.awaitIdenticalEntries()).contains("acknowledged");
        }
    }

    /** Of the entry's three holders, n0 gets an old disk, n1 an old or an empty one, and n2 starts late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebootWithTwoDamagedDisksWaitsForTheLastCopy(boolean secondDiskIsEmpty) throws Exception {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.formatAndStart();
            List<Node> damaged = group.nodes.subList(0, 2);
            Node lastHolder = group.nodes.get(2);
            List<Path> oldCopies =
                    List.of(damaged.get(0).copyDisk(), damaged.get(1).copyDisk());
            group.awaitCaughtUp();
            group.nodes.subList(3, 5).forEach(Node::stop);
            group.append("acknowledged");
            for (Node node : group.nodes) {
                node.stopAndDeleteMarker();
            }
            damaged.get(0).restoreDisk(oldCopies.get(0));
            damaged.get(1).restoreDisk(oldCopies.get(1));
            if (secondDiskIsEmpty) {
                DurableFiles.deleteRecursively(damaged.get(1).disk);
            }

            for (Node node : group.getPeers(lastHolder)) {
                node.start();
            }
            assertNoLeaderFor(group, ReportQuorum.ABSENT_PEER_DELAY.plusSeconds(4));
            lastHolder.start();

            assertThat(group.awaitIdenticalEntries()).contains("acknowledged");
        }
    }

    @Test
    void rebootOfOneNodeOfFiveDoesNotWaitForAnAbsentPeer() throws Exception {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.formatAndStart();
            group.append("acknowledged");
            group.nodes.get(0).stop();
            group.nodes.get(1).stopAndDeleteMarker();

            group.nodes.get(1).start();

            assertThat(group.awaitIdenticalEntries()).contains("acknowledged");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overrideResumesWritesAtTheCostOfTheEntry(boolean markerSurvives) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            restoreOldDisk(group, markerSurvives).restored().log.overrideGate();

            assertThat(group.awaitIdenticalEntries()).doesNotContain("acknowledged");
        }
    }

    @Test
    void processRestartDoesNotWaitForAnAbsentPeer() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.append("acknowledged");
            group.nodes.forEach(Node::stop);

            group.nodes.get(0).start();
            group.nodes.get(1).start();

            assertThat(group.awaitIdenticalEntries()).contains("acknowledged");
        }
    }

    @Test
    void followerWithAnOldOrEmptyDiskIsRepaired() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node follower = group.getPeers(group.awaitLeader()).getFirst();
            Path oldCopy = follower.copyDisk();
            List<String> expected = group.awaitIdenticalEntries();

            follower.stopAndDeleteMarker();
            follower.restoreDisk(oldCopy);
            follower.start();
            assertThat(group.awaitIdenticalEntries()).containsSequence(expected);
            assertThat(follower.state.installCount).hasValue(0);

            follower.stopAndDeleteMarker();
            DurableFiles.deleteRecursively(follower.disk);
            follower.start();
            assertThat(group.awaitIdenticalEntries()).containsSequence(expected);
            assertThat(follower.state.installCount).hasValue(1);
        }
    }

    @Test
    void twoEmptyDisksNeitherFoundAHistoryNorTrustEachOther() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.nodes.forEach(Node::stop);
            List<Node> wiped = group.nodes.subList(0, 2);
            for (Node node : wiped) {
                node.stopAndDeleteMarker();
                DurableFiles.deleteRecursively(node.disk);
                node.start();
                node.awaitWaitReason("no reachable peer has data");
            }

            group.startStoppedNodes();

            wiped.getFirst().awaitWaitReason("with empty disks: [n1]");
            assertNoLeaderFor(group, Duration.ofSeconds(3));
        }
    }
}
