package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected failures for the README's known issues. Each test passes only while its last assertion fails. */
class KnownIssuesTest {
    @Test
    void majorityWhoseVotesOutlastTheirLifetimeElectsALeader(@TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "first", "second", "lost")) {
            group.voteDelay = Duration.ofMillis(3_200);
            List<RatisServer> servers = List.of(group.startServer("first"), group.startServer("second"));

            awaitCondition()
                    .until(() -> servers.stream()
                            .anyMatch(server -> server.isLeader()
                                    || server.getDivision().getInfo().getCurrentTerm() > 7));

            assertThrows(AssertionError.class, () -> assertThat(servers).anyMatch(RatisServer::isLeader));
        }
    }
}
