package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuotaPolicyTest {
    private final QuotaPolicy policy = new QuotaPolicy(1_000, 0);

    @Test
    void firstDownloadedShardLimitsTheOthersBeforeTheQuotaIsReached() {
        assertThat(policy.updateShardLimit(16, 10, 20, 0)).isGreaterThanOrEqualTo(16);
        assertThat(policy.updateShardLimit(16, 120, 130, SECONDS.toNanos(1))).isEqualTo(7);
    }

    @Test
    void otherFilesCostOneShardPerDropInterval() {
        assertThat(policy.updateShardLimit(4, 100, 990, 0)).isEqualTo(3);
        assertThat(policy.updateShardLimit(3, 100, 990, SECONDS.toNanos(30))).isEqualTo(3);
        assertThat(policy.updateShardLimit(3, 100, 990, SECONDS.toNanos(61))).isEqualTo(2);
    }

    @Test
    void shardReturnsOnlyWithAmpleRoom() {
        assertThat(policy.updateShardLimit(1, 100, 990, 0)).isZero();
        assertThat(policy.updateShardLimit(0, 0, 760, MINUTES.toNanos(11))).isZero();
        assertThat(policy.updateShardLimit(0, 0, 100, MINUTES.toNanos(12))).isEqualTo(1);
    }
}
