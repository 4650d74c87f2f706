package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.VersionHeader;
import java.util.List;
import org.junit.jupiter.api.Test;

class RootDeadlineTest {
    private static final long MAX_TIMEOUT_MILLIS = RootDeadline.MIN_TIMEOUT_MILLIS + RootDeadline.MAX_JITTER_MILLIS;

    private final RootDeadline deadline = new RootDeadline();

    @Test
    void constantLagBelowTheTimeoutNeverExpires() {
        for (int version = 15; version < 200; version++) {
            assertThat(deadline.checkExpired(
                            List.of(createHeader(version)), createHeader(version - 14), version * 1_000L))
                    .isFalse();
        }
    }

    @Test
    void expiryOutlastsTheSubscriptionAndEndsWithTheRoot() {
        assertThat(deadline.checkExpired(List.of(createHeader(50)), createHeader(1), 0))
                .isFalse();

        assertThat(deadline.checkExpired(List.of(), createHeader(49), MAX_TIMEOUT_MILLIS))
                .isTrue();
        assertThat(deadline.checkExpired(List.of(createHeader(70)), createHeader(50), MAX_TIMEOUT_MILLIS))
                .isFalse();
    }

    private static VersionHeader createHeader(long version) {
        return new VersionHeader(
                TestNetwork.NETWORK_ID,
                1,
                version,
                version * 1_000,
                4,
                TreeHashes.EMPTY_BUCKET,
                TreeHashes.EMPTY_BUCKET);
    }
}
