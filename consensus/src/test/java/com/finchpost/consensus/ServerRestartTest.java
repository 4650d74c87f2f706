package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static com.finchpost.consensus.TestGroup.readField;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.TestGroup.Node;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.util.function.CheckedRunnable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis restarts within a running node, as it does after a refused checkpoint. */
@Tag("integration")
class ServerRestartTest {
    @TempDir
    Path root;

    @Test
    void unsealedEntryIsAppliedOnce() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node follower = group.getPeers(group.awaitLeader()).getFirst();
            group.append(ListStateMachine.UNSEALED_ENTRY);
            awaitCondition().until(() -> follower.state.getEntries().contains(ListStateMachine.UNSEALED_ENTRY));

            restartServer(follower, () -> {});
            group.append("last");

            assertThat(group.awaitIdenticalEntries()).contains(ListStateMachine.UNSEALED_ENTRY, "last");
        }
    }

    @Test
    void nodeThatLostItsLogElectsNoPeerThatLacksAnAcknowledgedEntry() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            Node leader = group.awaitLeader();
            Node follower = group.getPeers(leader).getFirst();
            Node lagging = group.getPeers(leader).getLast();
            lagging.stop();
            group.append(ListStateMachine.UNSEALED_ENTRY);
            leader.stop();

            restartServer(follower, () -> {
                for (Path segment : follower.listFiles("log_")) {
                    Files.delete(segment);
                }
            });
            lagging.start();
            awaitCondition()
                    .during(Duration.ofSeconds(5))
                    .until(() -> !lagging.log.isLeader() && !follower.log.isLeader());

            group.startStoppedNodes();
            assertThat(group.awaitIdenticalEntries()).contains(ListStateMachine.UNSEALED_ENTRY);
        }
    }

    private static void restartServer(Node node, CheckedRunnable<Exception> whileStopped) throws Exception {
        Object lifecycle = readField(node.log, "lifecycle");
        Method stopServer = lifecycle.getClass().getDeclaredMethod("stopServer");
        stopServer.setAccessible(true);
        synchronized (lifecycle) {
            stopServer.invoke(lifecycle);
            whileStopped.run();
        }
    }
}
