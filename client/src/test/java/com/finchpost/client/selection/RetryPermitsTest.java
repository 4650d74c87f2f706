package com.finchpost.client.selection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryPermitsTest {
    @Test
    void permitsAlternateBetweenNewestAndLongestWaitingSearch() {
        List<Integer> grantedIds = new ArrayList<>();
        var permits = new RetryPermits(grantedIds::add);
        for (int id = 0; id < 37; id++) {
            assertThat(permits.requestPermit(id)).isEqualTo(id < 32);
        }
        permits.releasePermit(36);
        IntStream.range(0, 5).forEach(permits::releasePermit);
        assertThat(grantedIds).containsExactly(35, 32, 34, 33);
        assertThat(permits.requestPermit(37)).isTrue();
    }
}
