package com.finchpost.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class LeadershipTransferTest {
    private static final List<String> IDS = List.of("first", "second", "third");
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private UnguardedGroup group;
    private RatisServer leader;
    private String leaderId;
    private List<String> followerIds;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        group = new UnguardedGroup(root, IDS.toArray(String[]::new));
        for (String id : IDS) {
            group.startServer(id);
        }
        IDS.forEach(id -> group.appendAndRead("before " + id, id));
        leader = group.awaitLeader();
        leaderId = leader.getDivision().getId().toString();
        followerIds = IDS.stream().filter(id -> !id.equals(leaderId)).toList();
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
    }

    @Test
    void successorOnSlowDisksWinsItsFirstElection() throws Exception {
        // A round of votes needs three fsyncs, of 600 ms each.
        group.voteDelay = Duration.ofMillis(1_800);
        long term = leader.getDivision().getInfo().getCurrentTerm();

        leader.transferLeadership(TIMEOUT);
        group.stopServer(leaderId);

        assertThat(group.appendAndRead("after", followerIds.getFirst())).contains("after");
        assertThat(group.awaitLeader().getDivision().getInfo().getCurrentTerm()).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void followerThatHasJustStoppedIsNotSelected(int stoppedIndex) throws Exception {
        group.stopServer(followerIds.get(stoppedIndex));

        leader.transferLeadership(TIMEOUT);

        assertThat(leader.getLeaderId()).isEqualTo(followerIds.get(1 - stoppedIndex));
    }

    @Test
    void leaderAcceptsProposalsAfterATransferThatFailsAtOnce() throws Exception {
        group.losesElectionStarts = true;

        assertThatThrownBy(() -> leader.transferLeadership(Duration.ofMillis(300)))
                .hasMessage("no follower has begun an election within 300 ms");

        assertThat(leader.isLeader()).isTrue();
        assertThat(leader.submitEntry(UnguardedGroup.encodeEntry("after")).get())
                .isNotNull();
    }
}
