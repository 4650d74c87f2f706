package com.finchpost.replica.lookup;

import static com.finchpost.replica.lookup.HeavyLoadDetector.MAX_LIGHT_PROOFS_PER_SECOND;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeavyLoadDetectorTest {
    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void heavyLoadEndsAfterOneSecondBelowTheLimit(int laterSecond, boolean expectedHeavy) {
        HeavyLoadDetector detector = new HeavyLoadDetector();
        for (int count = 0; count < MAX_LIGHT_PROOFS_PER_SECOND; count++) {
            assertThat(detector.recordProof(0)).isFalse();
        }

        assertThat(detector.recordProof(0)).isTrue();
        assertThat(detector.recordProof(SECONDS.toNanos(laterSecond))).isEqualTo(expectedHeavy);
        assertThat(detector.recordProof(SECONDS.toNanos(laterSecond + 1))).isFalse();
    }
}
