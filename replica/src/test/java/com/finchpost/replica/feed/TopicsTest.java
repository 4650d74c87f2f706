package com.finchpost.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.TreeLayout;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TopicsTest {
    private static final Set<Integer> ALL_TOPICS = ContiguousSet.closed(0, TreeLayout.MAX_SHARD_COUNT);

    @Test
    void everyTopicSurvivesAnAnnouncementAndABatch() throws VerificationException {
        var announcement = new Announcement(1, null, Maps.toMap(ALL_TOPICS, topic -> new VersionRange(topic, 9999)));
        List<Payload> payloads = ALL_TOPICS.stream()
                .map(topic -> new Payload(topic, 7, Bytes.ofUtf8("delta")))
                .toList();
        var batch = new ByteWriter();
        Payload.encodeBatch(payloads).forEach(batch::writeBytes);

        assertThat(Announcement.decode(announcement.encode())).isEqualTo(announcement);
        assertThat(announcement.encode()).hasSizeLessThan(Announcement.MAX_ENCODED_BYTES);
        assertThat(Payload.decodeBatch(batch.toByteArray())).isEqualTo(payloads);
    }

    @Test
    void numbersOf128ShardsKeepTheirOneByte() {
        assertThat(Topics.writeNumber(new ByteWriter(), 129).toByteArray()).containsExactly(129);
    }

    @Test
    void wideNumberOutsideItsRangeIsRejected() {
        for (int number : List.of(254, TreeLayout.MAX_SHARD_COUNT + 2)) {
            byte[] encoded = new ByteWriter().writeU8(0xFF).writeU16(number).toByteArray();

            assertThatThrownBy(() -> Topics.readNumber(new ByteReader(encoded)))
                    .isInstanceOf(VerificationException.class);
        }
    }
}
