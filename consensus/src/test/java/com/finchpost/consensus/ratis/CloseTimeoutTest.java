package com.finchpost.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CloseTimeoutTest {
    @Test
    void serverThatCannotCloseItsLogReportsAFatalError(@TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "follower", "second", "third")) {
            RatisServer server = group.startServer("follower");

            try (var _ = ((RaftLogBase) server.getDivision().getRaftLog()).writeLock()) {
                assertThatThrownBy(() -> server.close(Duration.ofMillis(200)))
                        .hasMessage("the Raft server has not closed within 200 ms");
            }

            assertThat(group.fatalError).isCompleted();
        }
    }
}
