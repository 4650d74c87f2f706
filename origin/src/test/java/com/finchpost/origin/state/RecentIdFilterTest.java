package com.finchpost.origin.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentIdFilterTest {
    private static final int IDS_PER_VERSION = 300;

    @Test
    void idsOfLaterVersionsAreAlwaysSelectedAndUnusedOnesRarely() {
        RecentIdFilter filter = new RecentIdFilter(2, 1_000);
        for (int latest = 3; latest < 20; latest++) {
            filter.addVersion(latest, createIds(latest, latest));

            for (int version = -1; version < latest; version++) {
                List<Bytes> usedIds = createIds(version + 1, latest);
                assertThat(filter.selectIdsPossiblyUsedAfter(version, usedIds)).isEqualTo(usedIds);
            }
            assertThat(filter.selectIdsPossiblyUsedAfter(Math.max(2, latest - 3), createIds(100, 103)))
                    .hasSizeLessThan(10);
        }
    }

    private static List<Bytes> createIds(int firstVersion, int lastVersion) {
        return IntStream.range(firstVersion * IDS_PER_VERSION, (lastVersion + 1) * IDS_PER_VERSION)
                .mapToObj(index -> Bytes.ofUtf8("id-" + index))
                .toList();
    }
}
