package com.finchpost.replica.feed;

import static com.finchpost.replica.feed.FeedFixtures.appendPayload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.finchpost.protocol.VerificationException;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedLogTest {
    @ParameterizedTest
    @CsvSource({"8, 1000000, 13", "100, 2000, 11", "100, 1, 17"})
    void retentionIsBoundedByVersionsAndBytesButKeepsFourVersions(int maxVersions, long maxBytes, long expectedFirst) {
        FeedLog log = createLog(maxVersions, maxBytes);

        assertThat(log.getRanges().values()).containsOnly(new VersionRange(expectedFirst, 20));
        assertThat(log.getRetainedBytes()).isEqualTo((21 - expectedFirst) * 200);
        assertThat(log.readBatch(Map.of(0, expectedFirst - 1), Payload.MAX_BATCH_BYTES))
                .isEmpty();
    }

    @Test
    void batchIsOrderedByVersionAndEndsAtItsLimit() throws VerificationException {
        List<Payload> batch = createLog(100, 1_000_000).readBatch(Map.of(0, 5L, 1, 4L, 9, 1L), 400);

        assertThat(batch)
                .extracting(Payload::topic, Payload::version)
                .containsExactly(tuple(1, 4L), tuple(0, 5L), tuple(1, 5L));
        assertThat(Payload.decodeBatch(
                        Response.ofBinary(Payload.encodeBatch(batch)).getBody()))
                .isEqualTo(batch);
    }

    @Test
    void payloadAboveTheBatchLimitIsSentAlone() {
        assertThat(createLog(100, 1_000_000).readBatch(Map.of(0, 5L), 10)).hasSize(1);
    }

    @Test
    void announcementDecodesOnlyAtItsExactLength() throws VerificationException {
        var announcement = new Announcement(2, null, Map.of(0, new VersionRange(3, 9), 4, new VersionRange(10, 9)));
        byte[] encoded = announcement.encode();

        assertThat(Announcement.decode(encoded)).isEqualTo(announcement);
        for (int length = 0; length <= encoded.length + 1; length++) {
            byte[] resized = Arrays.copyOf(encoded, length);
            if (length != encoded.length) {
                assertThatThrownBy(() -> Announcement.decode(resized)).isInstanceOf(VerificationException.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "0:x", "0:1,0:2", "0:1:2", "0:99999999999999999999"})
    void malformedQueryNamesItsParameter(String from) {
        Request request = Request.of("GET", PayloadQuery.PATH + "?from=" + from, new byte[0]);

        assertThatThrownBy(() -> PayloadQuery.parseRequest(request))
                .isInstanceOf(HttpException.class)
                .hasMessageContaining("from");
    }

    @ParameterizedTest
    @CsvSource({"250, 9", "1, 10"})
    void onlyTheNewestVersionIsRetainedBeyondTheHardLimit(long hardLimitBytes, long expectedFirst) {
        FeedLog log = new FeedLog(100, 1, hardLimitBytes);

        for (int index = 0; index < 10; index++) {
            appendPayload(log, 0, 100);
        }

        assertThat(log.getRange(0)).isEqualTo(new VersionRange(expectedFirst, 10));
    }

    private static FeedLog createLog(int maxVersions, long maxBytes) {
        FeedLog log = new FeedLog(maxVersions, maxBytes);
        for (int index = 0; index < 20; index++) {
            appendPayload(log, 0, 100);
            appendPayload(log, 1, 100);
        }
        return log;
    }
}
