package com.finchpost.replica.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.replica.testing.TestOrigin;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitKeysTest {
    private static final KeyInterval INTERVAL = createInterval(10, 90);

    @Test
    void partsCoverTheIntervalWithoutAGap() throws VerificationException {
        assertThat(readParts()).containsExactly(INTERVAL);
        assertThat(readParts(11, 89))
                .containsExactly(createInterval(10, 11), createInterval(11, 89), createInterval(89, 90));
    }

    @Test
    void keysThatDoNotAscendWithinTheIntervalOrAreTooManyAreRejected() {
        for (int[] keyIndexes : new int[][] {
            {9}, {10}, {90}, {91}, {30, 30}, {30, 20}, IntStream.range(20, 36).toArray()
        }) {
            assertThatThrownBy(() -> readParts(keyIndexes)).isInstanceOf(VerificationException.class);
        }
    }

    private static List<KeyInterval> readParts(int... keyIndexes) throws VerificationException {
        ByteWriter response = new ByteWriter();
        for (int index : keyIndexes) {
            TestOrigin.createKey(0, index).write(response);
        }
        return SplitKeys.readParts(new ByteReader(response.toByteArray()), INTERVAL);
    }

    private static KeyInterval createInterval(int afterIndex, int throughIndex) {
        return new KeyInterval(TestOrigin.createKey(0, afterIndex), TestOrigin.createKey(0, throughIndex));
    }
}
