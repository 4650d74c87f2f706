package com.finchpost.replica.cache;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.files.DurableFiles;
import com.finchpost.fuzz.Seeds;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class PageFileFuzzTest {
    private static final int STATE_COUNT = 3;
    private static final int FILE_BYTES = 1 << 20;
    private static final String SEGMENT_NAME = "00000001.segment";

    @TempDir
    private static Path directory;

    /** Returns a segment with a whole record and its differences. */
    static Stream<byte[]> listSegments() throws IOException {
        Path seedDirectory = directory.resolve("seed");
        DurableFiles.deleteRecursively(seedDirectory);
        int length;
        try (EntryCache cache = openCache(seedDirectory)) {
            for (int state = 0; state < STATE_COUNT; state++) {
                assertTrue(cache.putBlock(createKey(cache), createEntry(state), () -> true));
            }
            length = SegmentHeader.BYTES + (int) cache.getWrittenBytes();
        }
        byte[] segment = Arrays.copyOf(Files.readAllBytes(seedDirectory.resolve(SEGMENT_NAME)), length);
        assertEquals(STATE_COUNT, countIntactStates(segment));
        return Stream.of(segment);
    }

    static Stream<byte[]> listDifferences() {
        return Stream.of(BlockDifference.computeDifference(
                createEntry(0).body(), createEntry(1).body()));
    }

    /** Any file opens, and yields only the entries that were written. */
    @MethodSource("listSegments")
    @FuzzTest
    void fuzzSegment(byte[] input) throws IOException {
        var _ = countIntactStates(input);
    }

    @MethodSource("listDifferences")
    @FuzzTest
    void fuzzBlockDifference(byte[] input) throws Exception {
        byte[] block = BlockDifference.applyDifferences(createEntry(0).body(), List.of(input, input));
        if (block != null) {
            assertArrayEquals(block, CompressedBlock.encodeUncompressed(CompressedBlock.decode(block, 128 * 1024)));
        }
    }

    private static int countIntactStates(byte[] segment) throws IOException {
        Path pages = Files.createDirectories(directory.resolve("pages"));
        Files.write(pages.resolve(SEGMENT_NAME), segment);
        int count = 0;
        try (EntryCache cache = openCache(pages)) {
            for (int state = 0; state < STATE_COUNT; state++) {
                CacheEntry expected = createEntry(state);
                CacheEntry found = cache.findEntry(createKey(cache), expected.sourceHash());
                CacheEntry entry =
                        found != null ? found : cache.loadEntry(createKey(cache), expected.sourceHash(), () -> false);
                if (entry != null) {
                    assertArrayEquals(expected.body(), entry.body());
                    count++;
                }
            }
        }
        return count;
    }

    private static EntryCache openCache(Path pages) {
        var cache = new EntryCache(pages, FILE_BYTES, 0, () -> Instant.EPOCH, () -> 1);
        cache.endSecond(FILE_BYTES, 0);
        cache.loadIndex();
        return cache;
    }

    private static CacheKey createKey(EntryCache cache) {
        return cache.createListedKey(Seeds.HASH, new byte[40]);
    }

    private static CacheEntry createEntry(int state) {
        byte[] content = new byte[1100];
        new Random(1).nextBytes(content);
        content[100 * state]++;
        return new CacheEntry(Hash.digest(content), CompressedBlock.encode(content));
    }
}
