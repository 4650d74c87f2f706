package com.finchpost.consensus.ratis;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.gate.Acknowledgements;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class ElectionBackoffTest {
    @Test
    void repeatedVotesThatOutlastTheirLifetimeElectNobody(@TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "first", "second", "lost")) {
            group.voteDelay = Acknowledgements.LIFETIME.plusMillis(200);
            group.repeatedVoteDelay = group.voteDelay;
            List<RatisServer> servers = List.of(group.startServer("first"), group.startServer("second"));

            awaitCondition()
                    .until(() -> servers.stream()
                            .anyMatch(server -> server.isLeader()
                                    || server.getDivision().getInfo().getCurrentTerm() > 4));

            assertThat(servers).noneMatch(RatisServer::isLeader);
        }
    }

    /** The second delay exceeds the lifetime of a vote, and the third the first round. */
    @ParameterizedTest
    @ValueSource(ints = {1_800, 3_200, 6_000})
    void majorityWithSlowDisksElectsALeaderAndEndsTheBackoff(int voteDelayMillis, @TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "first", "second", "lost")) {
            group.voteDelay = Duration.ofMillis(voteDelayMillis);
            RatisServer first = group.startServer("first");
            group.startServer("second");

            assertThat(group.appendAndRead("entry", "first")).contains("entry");

            assertThat(first.getDivision().properties().maxRpcTimeoutMs())
                    .isEqualTo(RatisSettings.MAX_ELECTION_TIMEOUT.toMillis());
        }
    }
}
