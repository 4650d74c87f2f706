package com.finchpost.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private long nowNanos;
    private final TokenBucket bucket = new TokenBucket(8, 4, () -> nowNanos);

    @Test
    void timeAndAdditionsRefillUpToTheCapacity() {
        assertThat(bucket.tryAcquire(8)).isTrue();
        assertThat(bucket.tryAcquire(1)).isFalse();
        nowNanos += MILLISECONDS.toNanos(500);
        assertThat(bucket.addTokens(100)).isEqualTo(6);
        nowNanos += MILLISECONDS.toNanos(500);
        assertThat(bucket.getBalance()).isEqualTo(8);
    }

    @Test
    void reserveIsKeptAndDebtIsRepaidAtTheRate() {
        assertThat(bucket.tryAcquire(5, 4)).isFalse();
        assertThat(bucket.tryAcquire(4, 4)).isTrue();
        assertThat(bucket.forceAcquire(4)).isZero();
        assertThat(bucket.forceAcquire(2)).isEqualTo(MILLISECONDS.toNanos(500));
        bucket.setRate(8);
        nowNanos += MILLISECONDS.toNanos(250);
        assertThat(bucket.getBalance()).isZero();
    }
}
