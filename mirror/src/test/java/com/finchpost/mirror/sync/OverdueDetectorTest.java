package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Topics;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OverdueDetectorTest {
    private final TestNetwork network = TestNetwork.create();
    private final OverdueDetector detector = new OverdueDetector(
            new VersionChain(new FeedLog(1, 1), null, (_, _) -> {}), Clock.fixed(Instant.EPOCH, ZoneOffset.UTC));

    @Test
    void rootDelayThatTheOriginConfirmsIsNotOverdue() {
        assertThat(isOverdue(10, 2)).isTrue();
        detector.confirmHead();

        assertThat(isOverdue(11, 3)).isFalse();
        assertThat(isOverdue(14, 3)).isTrue();
    }

    @Test
    void confirmedDelayEndsWithAnEarlierRoot() {
        assertThat(isOverdue(60, 1)).isTrue();
        detector.confirmHead();

        assertThat(isOverdue(62, 60)).isFalse();
        assertThat(isOverdue(67, 60)).isTrue();
    }

    private boolean isOverdue(long headVersion, long rootVersion) {
        detector.recordHead(signRoot(headVersion).header(), 0);
        return detector.findOverdueTopics(signRoot(rootVersion), 0).contains(Topics.GLOBAL);
    }

    private SignedRoot signRoot(long version) {
        return network.signRoot(version, version * 1_000, new ReferenceTree(4, Map.of()));
    }
}
