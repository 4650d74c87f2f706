package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected failures for the README's known issues. Each test passes only while its last assertion fails. */
@Tag("integration")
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

    @Test
    void writesContinueAfterATransferOfLeadershipOnSlowDisks(@TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "first", "second", "third")) {
            List<String> ids = List.of("first", "second", "third");
            for (String id : ids) {
                group.startServer(id);
            }
            ids.forEach(id -> group.appendAndRead("before " + id, id));
            RatisServer leader = group.awaitLeader();
            String leaderId = leader.getDivision().getId().toString();
            String followerId = ids.get((ids.indexOf(leaderId) + 1) % ids.size());
            // A round of votes needs three fsyncs, of 600 ms each.
            group.voteDelay = Duration.ofMillis(1_800);

            // As at SIGTERM, the leader stops after the transfer has succeeded or timed out.
            Duration transferTimeout = Duration.ofSeconds(2);
            Stopwatch stopwatch = Stopwatch.createStarted();
            var transfer = leader.transferLeadership(transferTimeout);
            awaitCondition().until(transfer::isDone);
            group.stopServer(leaderId);
            assertThat(group.appendAndRead("after", followerId)).contains("after");
            Duration writePause = stopwatch.elapsed();

            assertThrows(AssertionError.class, () -> assertThat(writePause).isLessThan(transferTimeout));
        }
    }
}
