package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class QuotaPolicyTest {
    private final QuotaPolicy policy = new QuotaPolicy(1_000, 0);

    @Test
    void oneLargeShardDoesNotDisplaceSmallOnesThatFit() {
        long meanShardBytes = QuotaPolicy.computeMeanShardBytes(List.of(600L, 40L, 40L, 40L));

        assertThat(new QuotaPolicy(1000, 0).updateShardLimit(4, meanShardBytes, 0, 800, 0))
                .isGreaterThanOrEqualTo(4);
    }

    @Test
    void firstDownloadedShardLimitsTheOthersBeforeTheQuotaIsReached() {
        assertThat(policy.updateShardLimit(16, 10, 0, 20, 0)).isGreaterThanOrEqualTo(16);
        assertThat(policy.updateShardLimit(16, 120, 0, 130, SECONDS.toNanos(1))).isEqualTo(7);
    }

    @Test
    void otherFilesDisplaceShardsAtOnceAndNoMoreWhileThoseAreErased() {
        assertThat(policy.updateShardLimit(7, 100, 500, 1_300, 0)).isEqualTo(3);
        assertThat(policy.updateShardLimit(3, 100, 500, 1_300, MINUTES.toNanos(5)))
                .isEqualTo(3);
    }

    @Test
    void storeThatStaysFullLosesOneShard() {
        assertThat(policy.updateShardLimit(4, 100, 0, 900, SECONDS.toNanos(100)))
                .isGreaterThanOrEqualTo(4);
        assertThat(policy.updateShardLimit(4, 100, 0, 990, SECONDS.toNanos(120)))
                .isGreaterThanOrEqualTo(4);
        assertThat(policy.updateShardLimit(4, 100, 0, 990, SECONDS.toNanos(130)))
                .isEqualTo(3);
    }

    @Test
    void shardReturnsOnlyWithAmpleSpace() {
        assertThat(policy.updateShardLimit(1, 100, 800, 990, 0)).isZero();
        assertThat(policy.updateShardLimit(0, 0, 660, 760, MINUTES.toNanos(11))).isZero();
        assertThat(policy.updateShardLimit(0, 0, 0, 100, MINUTES.toNanos(12))).isEqualTo(1);
    }
}
