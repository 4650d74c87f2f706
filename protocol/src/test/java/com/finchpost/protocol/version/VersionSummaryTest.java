package com.finchpost.protocol.version;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionSummaryTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, VersionSummary.MAX_PART_BUCKETS, 2 * VersionSummary.MAX_PART_BUCKETS + 1})
    void partsAreBoundedAndCoverEveryBucket(int bucketCount) throws VerificationException {
        Map<Integer, Hash> expected = IntStream.range(0, bucketCount)
                .boxed()
                .collect(Collectors.toMap(index -> 3 * index, index -> new Hash(index, 0, 0, 0)));
        Map<Integer, Hash> decoded = new HashMap<>();

        VersionSummary.decodeInParts(new VersionSummary(expected, List.of()).encode(), part -> {
            assertThat(part).hasSizeBetween(1, VersionSummary.MAX_PART_BUCKETS);
            decoded.putAll(part);
        });

        assertThat(decoded).isEqualTo(expected);
    }
}
