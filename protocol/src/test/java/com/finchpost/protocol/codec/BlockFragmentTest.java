package com.finchpost.protocol.codec;

import static com.google.common.primitives.Bytes.concat;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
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

    /** A fragment that starts with a run of one symbol would use the initial repeat offset 1 if zstd were allowed to. */
    @ParameterizedTest
    @CsvSource({"700, 1", "2000, 2", "2000, 20", "2000, 256", "300000, 3", "300000, 256", "2500000, 4"})
    void joinedFragmentsDecodeToTheConcatenationInAnyOrder(int maxLength, int symbolCount)
            throws VerificationException {
        List<byte[]> contents = Stream.generate(
                        () -> concat(new byte[random.nextInt(20)], createBytes(random.nextInt(maxLength), symbolCount)))
                .limit(6)
                .toList();
        List<BlockFragment> fragments =
                contents.stream().map(JoinableFragments::compress).toList();
        for (int fragmentCount = 0; fragmentCount < 8; fragmentCount++) {
            List<Integer> order =
                    random.ints(fragmentCount, 0, contents.size()).boxed().toList();
            byte[] expected = concat(order.stream().map(contents::get).toArray(byte[][]::new));
            byte[] block = BlockFragment.joinFragments(Lists.transform(order, fragments::get));
            assertThat(Arrays.mismatch(CompressedBlock.decode(block, expected.length), expected))
                    .isEqualTo(-1);
            if (fragmentCount > 0 && maxLength > 2000 && symbolCount < 256) {
                assertThat(block.length).isLessThan(expected.length / 2);
            }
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
