package com.finchpost.replica.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.files.DurableFiles;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedFileTest extends CacheTestBase {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void damageCausesOnlyMissesBeforeAndAfterARestart(int seed) throws IOException {
        Random random = new Random(seed);
        putEntries(0, 60);
        assertThat(countEntries(0, 60)).isEqualTo(60);
        for (Path file : listFiles().subList(0, 4)) {
            byte[] bytes = Files.readAllBytes(file);
            int offset = random.nextInt(random.nextBoolean() ? 150 : 100_000);
            bytes[offset] ^= (byte) random.nextInt(1, 256);
            Files.write(file, random.nextBoolean() ? bytes : Arrays.copyOf(bytes, offset));
        }

        assertThat(countEntries(0, 60)).isBetween(12, 59);
        reopenCache(0);
        assertThat(countEntries(0, 60)).isBetween(12, 59);
        putEntries(0, 60);
        assertThat(countEntries(0, 60)).isEqualTo(60);
    }

    /** The reads before each truncation mark the pages as resident, and get the copy compiled. */
    @Test
    void busErrorInCompiledCodeIsAMiss() throws IOException {
        try (var file = new RandomAccessFile(directory.resolveSibling("mapped").toFile(), "rw")) {
            var mapping = new FileMapping(file.getChannel(), 8192);
            for (int round = 0; round < 300; round++) {
                file.seek(0);
                file.write(new byte[8192]);
                int hitCount = 0;
                for (int count = 0; count < 20_000; count++) {
                    if (count == 19_990) {
                        file.setLength(0);
                    }
                    hitCount += mapping.readResidentBytes(4000, 1 + round) == null ? 0 : 1;
                }
                assertThat(hitCount).isEqualTo(19_990);
            }
            mapping.unmapFile();
            assertThat(mapping.readResidentBytes(0, 1)).isNull();
        }
    }

    @Test
    void foreignFilesAndOtherFormatsAreDeleted() throws IOException {
        putEntries(0, 1);
        Path segment = listFiles().getFirst();
        byte[] bytes = Files.readAllBytes(segment);
        Files.write(directory.resolve("00000009.segment"), bytes);
        // An intact header of format 1, whose entries may hold a peer's zstd frames.
        bytes[7] = 1;
        int checksumOffset = SegmentHeader.BYTES - Integer.BYTES;
        ByteBuffer.wrap(bytes)
                .putInt(
                        checksumOffset,
                        Hashing.crc32c().hashBytes(bytes, 0, checksumOffset).asInt());
        Files.write(segment, bytes);
        Files.writeString(Files.createDirectory(directory.resolve("other")).resolve("notes.txt"), "text");

        reopenCache(0);

        assertThat(listFiles()).isEmpty();
    }

    @Test
    void segmentOfAnotherPageFileIsNotRead() throws IOException {
        putEntries(0, 1);
        byte[] foreignBytes = Files.readAllBytes(listFiles().getFirst());
        DurableFiles.deleteRecursively(directory);
        reopenCache(0);
        putEntries(0, 1);

        Files.write(listFiles().getFirst(), foreignBytes);

        assertThat(countEntries(0, 1)).isZero();
    }

    @Test
    void failedWritesUseTheBufferAndResume() throws IOException {
        DurableFiles.deleteRecursively(directory);
        Files.createFile(directory);
        reopenCache(1 << 20);
        putEntries(0, 3);
        assertThat(countEntries(0, 3)).isEqualTo(3);
        assertThat(cache.getPurgedVersion())
                .as("the directory could not be listed")
                .isZero();

        Files.delete(directory);
        cache.endSecond(FILE_BYTES, 0);
        putEntries(3, 4);

        assertThat(isOnDisk(3)).isTrue();
    }
}
