package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.consensus.setup.ReplicatedLogs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** n2 is stopped while n3 replaces n0. */
@Tag("integration")
class MissedReplacementTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeElectsTheAddedMemberAndCatchesUpFromIt(boolean compacted) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.retainedEntryCount = compacted ? 10 : 10_000;
            group.formatAndStart();
            Node absent = group.nodes.get(2);
            LogConfig oldConfig = absent.createConfig();
            absent.stop();
            replaceFirstNode(group);
            for (int i = 0; i < 60; i++) {
                group.append(i + "x".repeat(5_000));
            }
            group.append("acknowledged");
            group.nodes.get(1).stop();

            startNode(absent, oldConfig);

            assertThat(group.awaitIdenticalEntries()).contains("acknowledged");
            assertThat(absent.state.installCount).hasValue(compacted ? 1 : 0);
        }
    }

    @Test
    void diskFromBeforeTheReplacementElectsNoAddedMemberThatLacksAnAcknowledgedEntry() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node restored = group.nodes.get(2);
            LogConfig oldConfig = restored.createConfig();
            Path oldDisk = restored.copyDisk();
            Node added = replaceFirstNode(group);
            added.stop();
            group.append("acknowledged");
            group.nodes.get(1).stop();
            restored.stop();
            restored.restoreDisk(oldDisk);

            startNode(restored, oldConfig);
            added.start();
            awaitCondition().during(Duration.ofSeconds(5)).until(() -> !added.log.isLeader());

            group.startStoppedNodes();
            assertThat(group.awaitIdenticalEntries()).contains("acknowledged");
        }
    }

    private static Node replaceFirstNode(TestGroup group) throws Exception {
        Node replaced = group.members.removeFirst();
        Node added = group.addNode();
        added.start();
        List<Member> members = group.members.stream().map(Node::toMember).toList();
        awaitCondition()
                .ignoreExceptions()
                .untilAsserted(() ->
                        group.members.getFirst().log.changeMembers(members).get());
        // A removed node may report a fatal error, which Node.stop would count as a failure.
        replaced.log.close();
        replaced.log = null;
        group.awaitCaughtUp();
        return added;
    }

    private static void startNode(Node node, LogConfig config) throws Exception {
        node.state = new ListStateMachine(node.disk);
        node.log = ReplicatedLogs.start(config, node.state);
    }
}
