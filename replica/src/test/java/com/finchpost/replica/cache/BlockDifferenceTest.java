package com.finchpost.replica.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockDifferenceTest {
    private static final int MAX_CONTENT_BYTES = 128 * 1024;

    private final Random random = new Random(1);

    /** A small alphabet gives repeated windows, and compressed blocks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 256})
    void chainOfRandomEditsRebuildsEachState(int alphabetSize) {
        for (int initialBytes : new int[] {0, 15, 16, 100, 30_000}) {
            byte[] content = createBytes(initialBytes, alphabetSize);
            byte[] base = CompressedBlock.encode(content);
            List<byte[]> differences = new ArrayList<>();
            for (int count = 0; count < 40; count++) {
                byte[] edited = replaceRandomRange(content, random.nextInt(count % 8 == 0 ? 10_000 : 40), alphabetSize);
                differences.add(BlockDifference.computeDifference(
                        CompressedBlock.encode(content), CompressedBlock.encode(edited)));
                content = edited;

                assertThat(BlockDifference.applyDifferences(base, differences))
                        .isEqualTo(CompressedBlock.encodeUncompressed(content));
            }
        }
    }

    @Test
    void newReviewCostsLittleMoreThanItsOwnBytes() {
        byte[] page = createBytes(30_000, 256);
        byte[] edited = Bytes.concat(createBytes(1000, 256), Arrays.copyOf(page, 28_500));

        assertThat(BlockDifference.computeDifference(CompressedBlock.encode(page), CompressedBlock.encode(edited)))
                .hasSizeLessThan(1020);
    }

    @Test
    void contentIsLimited() {
        byte[] empty = CompressedBlock.encode(new byte[0]);
        byte[] largest = CompressedBlock.encode(createBytes(MAX_CONTENT_BYTES, 256));

        assertThat(BlockDifference.applyDifferences(empty, List.of(BlockDifference.computeDifference(empty, largest))))
                .isEqualTo(largest);
        assertThat(BlockDifference.computeDifference(empty, CompressedBlock.encode(new byte[MAX_CONTENT_BYTES + 1])))
                .isNull();
    }

    @Test
    void damagedDifferenceYieldsNullOrAWellFormedBlock() throws VerificationException {
        byte[] content = createBytes(200, 256);
        byte[] base = CompressedBlock.encode(content);
        byte[] difference =
                BlockDifference.computeDifference(base, CompressedBlock.encode(replaceRandomRange(content, 20, 256)));
        for (int bit = 0; bit < Byte.SIZE * difference.length; bit++) {
            byte[] damaged = difference.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            byte[] result = BlockDifference.applyDifferences(base, List.of(damaged));
            if (result != null) {
                assertThat(CompressedBlock.encodeUncompressed(CompressedBlock.decode(result, MAX_CONTENT_BYTES)))
                        .isEqualTo(result);
            }
        }
    }

    @Test
    void zstdFrameOfAnEarlierReleaseIsAMiss() {
        byte[] content = createBytes(2000, 2);

        assertThat(BlockDifference.applyDifferences(CompressedBlock.encode(content), List.of(Zstd.compress(content))))
                .isNull();
    }

    private byte[] replaceRandomRange(byte[] content, int newBytes, int alphabetSize) {
        int start = random.nextInt(content.length + 1);
        int end = Math.min(content.length, start + random.nextInt(2 * newBytes + 1));
        return Bytes.concat(
                Arrays.copyOf(content, start),
                createBytes(newBytes, alphabetSize),
                Arrays.copyOfRange(content, end, content.length));
    }

    private byte[] createBytes(int length, int alphabetSize) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) random.nextInt(alphabetSize);
        }
        return bytes;
    }
}
