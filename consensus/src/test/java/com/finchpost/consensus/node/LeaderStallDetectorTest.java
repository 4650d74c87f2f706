package com.finchpost.consensus.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.node.LeaderStallDetector.Indexes;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderStallDetectorTest {
    private static final List<String> MEMBER_IDS = List.of("leader", "1", "2", "3", "4");

    @ParameterizedTest
    @CsvSource({"3, 0, true", "2, 0, false", "0, 0, false", "4, 1, false"})
    void stallNeedsAMajorityAheadAndNoOwnProgress(int aheadCount, int progressPerHundredChecks, boolean expected) {
        LeaderStallDetector detector = new LeaderStallDetector();
        for (int peer = 1; peer < MEMBER_IDS.size(); peer++) {
            long index = peer <= aheadCount ? 1_000 : 0;
            detector.recordPeer(MEMBER_IDS.get(peer), new Indexes(index, index));
        }
        for (int check = 0; check < 1_000; check++) {
            int index = check / 100 * progressPerHundredChecks;
            detector.checkProgress(new Indexes(index, index), MEMBER_IDS);
            assertThat(detector.isStalled()).isEqualTo(expected && check > LeaderStallDetector.MAX_LAGGING_CHECK_COUNT);
        }
    }

    /** Every disk flushes continuously, with the given number of checks per fsync, and an entry is sent at each check. */
    @ParameterizedTest
    @CsvSource({
        "160, 1, 3, true",
        "70, 10, 4, true",
        "160, 1, 2, false",
        "25, 1, 4, false",
        "160, 40, 4, false",
        "29, 29, 4, false",
        "120, 120, 4, false"
    })
    void slowLeaderGivesWayOnlyToAFastMajority(int ownPeriod, int peerPeriod, int peerCount, boolean expected) {
        for (int phase = 0; phase < peerPeriod; phase++) {
            LeaderStallDetector detector = createDetectorWithAllLinks();
            for (int check = 0; check < 1_000; check++) {
                int peerIndex = check - (check + phase) % peerPeriod - peerPeriod;
                MEMBER_IDS.subList(1, 1 + peerCount).forEach(id -> detector.recordPeer(id, new Indexes(peerIndex, 0)));
                detector.checkFlushDuration(check, check - check % ownPeriod - ownPeriod, MEMBER_IDS);
            }
            assertThat(detector.isStalled()).isEqualTo(expected);
            detector.reset();
            assertThat(detector.isStalled()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"leader, false", "leader 2, false", "leader 2 3, true"})
    void slowLeaderStaysUnlessAPeerReachesAMajorityWithoutIt(String reachableIds, boolean expected) {
        LeaderStallDetector detector = new LeaderStallDetector();
        detector.recordPeerLinks("1", Set.of(reachableIds.split(" ")));
        for (int check = 0; check < 1_000; check++) {
            Indexes indexes = new Indexes(check, check);
            MEMBER_IDS.subList(1, 5).forEach(id -> detector.recordPeer(id, indexes));
            detector.checkFlushDuration(check, check - 100, MEMBER_IDS);
        }
        assertThat(detector.isStalled()).isEqualTo(expected);
    }

    @Test
    void occasionalSlowFlushesKeepTheLeader() {
        LeaderStallDetector detector = createDetectorWithAllLinks();
        for (int check = 0; check < 10_000; check++) {
            Indexes indexes = new Indexes(check, check);
            MEMBER_IDS.subList(1, 5).forEach(id -> detector.recordPeer(id, indexes));
            detector.checkFlushDuration(check, check % 200 < 160 ? check - check % 200 : check, MEMBER_IDS);
            assertThat(detector.isStalled()).isFalse();
        }
    }

    private static LeaderStallDetector createDetectorWithAllLinks() {
        LeaderStallDetector detector = new LeaderStallDetector();
        MEMBER_IDS.subList(1, 5).forEach(id -> detector.recordPeerLinks(id, Set.copyOf(MEMBER_IDS)));
        return detector;
    }
}
