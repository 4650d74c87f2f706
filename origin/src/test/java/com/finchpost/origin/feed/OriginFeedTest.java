package com.finchpost.origin.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.replica.feed.FeedFixtures;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Topics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginFeedTest {
    @ParameterizedTest
    @CsvSource({"64, 8", "256, 32"})
    void retentionIsAnEighthOfASmallHeap(long heapMebibytes, long expectedMebibytes) {
        FeedLog log = OriginFeed.createLog(heapMebibytes << 20);

        for (int index = 0; index < 40; index++) {
            FeedFixtures.appendPayload(log, Topics.GLOBAL, 1 << 20);
        }

        assertThat(log.getRetainedBytes()).isEqualTo(expectedMebibytes << 20);
    }
}
