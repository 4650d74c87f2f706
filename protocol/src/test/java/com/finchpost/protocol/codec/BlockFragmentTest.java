package com.finchpost.protocol.codec;

import static com.google.common.primitives.Bytes.concat;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockFragmentTest {
    private final Random random = new Random(1);

    /** Few symbols give RLE blocks and matches at the initial repeat offsets; 300,000 bytes give several blocks. */
    @ParameterizedTest
    @CsvSource({"0, 1", "639, 2", "640, 1", "5000, 2", "5000, 256", "70000, 20", "300000, 1", "300000, 3"})
    void embeddedFragmentDecodesToTheConcatenation(int length, int symbolCount) throws VerificationException {
        byte[] content = createBytes(length, symbolCount);
        BlockFragment fragment = BlockFragment.compress(content);
        assertThat(fragment.encoded().length < length).isEqualTo(length >= 640 && symbolCount < 256);

        for (int affixLength : new int[] {0, 1, 700, 128 * 1024}) {
            byte[] prefix = createBytes(affixLength, 256);
            byte[] suffix = createBytes(affixLength, 256);
            byte[] block = concat(fragment.embedBetween(prefix, suffix).toArray(byte[][]::new));

            assertThat(CompressedBlock.decode(block, 1 << 20)).isEqualTo(concat(prefix, content, suffix));
        }
    }

    private byte[] createBytes(int length, int symbolCount) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) random.nextInt(symbolCount);
        }
        return bytes;
    }
}
