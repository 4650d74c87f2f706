package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AuditRetryTest {
    private final AuditRetry retry = new AuditRetry(2, 1_800_000_000_123L);

    @Test
    void onlyAFormattedRetryIsParsed() {
        assertThat(AuditRetry.parseReason(retry.formatReason())).contains(retry);
        assertThat(AuditRetry.parseReason("unreachable: " + retry.formatReason()))
                .isEmpty();
    }

    @Test
    void retryOutlastsAnElectionButNotAnOriginOutage() {
        assertThat(retry.isExpired(retry.dueMillis() + 10_000)).isFalse();
        assertThat(retry.isExpired(retry.dueMillis() + 45_000)).isTrue();
    }
}
