package com.finchpost.consensus.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.node.LeaderStallDetector.Indexes;
import java.util.List;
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
}
