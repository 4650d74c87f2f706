package com.finchpost.replica.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TieredCacheTest {
    private static final Hash SOURCE_HASH = new Hash(1, 2, 3, 4);
    private static final long TIER_BYTES = 16L << 20;
    private static final int ENTRY_BYTES = 2000;

    /** More than one tier holds, and fewer than two do. */
    private static final int ENTRY_COUNT = 10_000;

    private Path path;
    private long budgetBytes = TIER_BYTES;
    private FileCache file;
    private TieredCache cache;

    @BeforeEach
    void createCache(@TempDir Path directory) throws IOException {
        path = Files.writeString(directory.resolve("section-cache"), "written before a crash");
        file = new FileCache(path, () -> budgetBytes, Runnable::run);
        cache = new TieredCache(TIER_BYTES, file);
    }

    @AfterEach
    void closeCache() throws IOException {
        file.close();
        assertThat(path).doesNotExist();
    }

    @Test
    void entryOfAnotherSourceHashIsNotReturned() {
        putEntries(0, 1, ENTRY_BYTES);

        assertThat(cache.findEntry(createKey(0), new Hash(4, 3, 2, 1)::equals)).isNull();
        assertThat(countEntries(0, 1, ENTRY_BYTES)).isEqualTo(1);
    }

    @Test
    void entryIsCachedOnlyIfItFitsInASegment() {
        int segmentBytes = SegmentLayout.MAX_SEGMENT_BYTES;
        putEntries(0, 1, segmentBytes - 100);
        putEntries(1, 1, segmentBytes);

        assertThat(countEntries(0, 1, segmentBytes - 100)).isEqualTo(1);
        assertThat(countEntries(1, 1, segmentBytes)).isZero();
    }

    @Test
    void cacheOfZeroBytesHoldsNothing() {
        cache = new TieredCache(0, null);
        putEntries(0, 1, 0);

        assertThat(countEntries(0, 1, 0)).isZero();
    }

    @Test
    void entriesThatAreReadSurviveAScanOfOtherKeys() {
        putEntries(0, 100, ENTRY_BYTES);
        for (int round = 1; round <= 10; round++) {
            putEntries(round * ENTRY_COUNT, ENTRY_COUNT / 2, ENTRY_BYTES);

            assertThat(countEntries(0, 100, ENTRY_BYTES)).isEqualTo(100);
        }
    }

    @Test
    void fullFileAdmitsOnlyEntriesThatWereRead() {
        startHeavyLoad();
        putEntries(2, 2 * ENTRY_COUNT, ENTRY_BYTES);

        offerEntry(0, System.nanoTime(), false);
        offerEntry(1, System.nanoTime(), true);

        assertThat(countEntries(0, 1, ENTRY_BYTES)).isZero();
        assertThat(countEntries(1, 1, ENTRY_BYTES)).isEqualTo(1);
    }

    @Test
    void everyKeyIsAdmittedUntilBothTiersAreFull() {
        startHeavyLoad();
        putEntries(0, ENTRY_COUNT, ENTRY_BYTES);
        assertThat(Stream.generate(cache::tryAdmitKey).limit(1000)).containsOnly(true);

        putEntries(ENTRY_COUNT, ENTRY_COUNT, ENTRY_BYTES);
        assertThat(Stream.generate(cache::tryAdmitKey).limit(1000)).contains(true, false);
    }

    @Test
    void lightLoadCreatesNoFile() {
        putEntries(0, ENTRY_COUNT, ENTRY_BYTES);
        file.endSecond(0);

        assertThat(path).doesNotExist();
        assertThat(countEntries(0, ENTRY_COUNT, ENTRY_BYTES)).isLessThan(TIER_BYTES / ENTRY_BYTES);
    }

    @Test
    void entriesEvictedUnderHeavyLoadAreReadFromTheFile() {
        startHeavyLoad();
        putEntries(0, ENTRY_COUNT, ENTRY_BYTES);

        // One index set in a million overflows, and the hash function is random.
        assertThat(countEntries(0, ENTRY_COUNT, ENTRY_BYTES)).isGreaterThanOrEqualTo(ENTRY_COUNT - 10);
    }

    @Test
    void damagedFileCausesOnlyMisses() throws IOException {
        startHeavyLoad();
        putEntries(0, ENTRY_COUNT, ENTRY_BYTES);
        byte[] content = Files.readAllBytes(path);
        for (int offset = 0; offset < content.length; offset += ENTRY_BYTES) {
            content[offset] ^= 1;
        }
        Files.write(path, content);

        assertThat(countEntries(0, ENTRY_COUNT, ENTRY_BYTES)).isLessThan(TIER_BYTES / ENTRY_BYTES);
    }

    @Test
    void fileIsDeletedAtItsMaximumAge() {
        startHeavyLoad();
        putEntries(0, ENTRY_COUNT, ENTRY_BYTES);
        file.endSecond(FileCache.MAX_AGE_NANOS - 1);
        assertThat(path).isNotEmptyFile();

        file.endSecond(FileCache.MAX_AGE_NANOS);

        assertThat(path).isEmptyFile();
    }

    @Test
    void entryAboveTheMaximumAgeIsNotWritten() {
        startHeavyLoad();

        offerEntry(0, System.nanoTime() - FileCache.MAX_AGE_NANOS, true);

        assertThat(path).isEmptyFile();
    }

    @Test
    void fileShrinksAndGrowsWithItsBudget() throws IOException {
        startHeavyLoad();
        putEntries(0, 2 * ENTRY_COUNT, ENTRY_BYTES);

        budgetBytes = TIER_BYTES / 2;
        file.endSecond(0);

        assertThat(Files.size(path)).isBetween(TIER_BYTES / 4, budgetBytes);
        assertThat(countEntries(0, 2 * ENTRY_COUNT, ENTRY_BYTES))
                .isBetween(TIER_BYTES * 5 / 4 / ENTRY_BYTES, TIER_BYTES * 3 / 2 / ENTRY_BYTES);

        budgetBytes = 2 * TIER_BYTES;
        file.endSecond(0);
        IntStream.range(0, 3 * ENTRY_COUNT).forEach(index -> offerEntry(index, System.nanoTime(), true));

        assertThat(Files.size(path)).isBetween(TIER_BYTES * 3 / 2, budgetBytes);
    }

    @Test
    void fullFileUsesARaisedBudgetBeforeItEvicts() {
        startHeavyLoad();
        IntStream.range(0, ENTRY_COUNT).forEach(index -> offerEntry(index, System.nanoTime(), true));
        long cachedCount = countEntries(0, ENTRY_COUNT, ENTRY_BYTES);

        budgetBytes = 2 * TIER_BYTES;
        file.endSecond(0);
        IntStream.range(ENTRY_COUNT, ENTRY_COUNT + 5000).forEach(index -> offerEntry(index, System.nanoTime(), false));

        assertThat(countEntries(0, ENTRY_COUNT + 5000, ENTRY_BYTES)).isGreaterThan(cachedCount + 4990);
    }

    @Test
    void fileIsDeletedWhenItsBudgetIsWithdrawn() {
        startHeavyLoad();
        budgetBytes = 0;

        file.endSecond(0);

        assertThat(path).doesNotExist();
    }

    @Test
    void fullCacheAdaptsToAnotherEntrySize() {
        putEntries(0, ENTRY_COUNT, ENTRY_BYTES);
        for (int round = 0; round < 5; round++) {
            putEntries(ENTRY_COUNT, 500, 20_000);
        }

        assertThat(countEntries(ENTRY_COUNT, 500, 20_000)).isEqualTo(500);
    }

    @Test
    void concurrentReplacementReturnsNoForeignBytesAndKeepsTheBudget() throws IOException {
        startHeavyLoad();

        long hitCount = new SplittableRandom(1)
                .ints(20_000, 0, 4000)
                .parallel()
                .mapToLong(index -> {
                    long count = countEntries(index, 1, 8 * index);
                    putEntries(index, 1, 8 * index);
                    return count;
                })
                .sum();

        assertThat(hitCount).isPositive();
        assertThat(Files.size(path)).isBetween(TIER_BYTES / 2, TIER_BYTES);
    }

    private void startHeavyLoad() {
        for (int count = 0; count < FileCache.LOAD_WINDOW_SECONDS * FileCache.MIN_EVICTIONS_PER_SECOND; count++) {
            offerEntry(0, 0, false);
        }
        file.endSecond(0);
        assertThat(path).exists();
    }

    private void putEntries(int firstIndex, int count, int length) {
        for (int index = firstIndex; index < firstIndex + count; index++) {
            cache.putEntry(createKey(index), createEntry(index, length));
        }
    }

    private void offerEntry(int index, long createdNanos, boolean wasRead) {
        byte[] encoded = EntryCodec.encodeEntry(createKey(index), createEntry(index, ENTRY_BYTES), createdNanos);
        file.offerEntry(encoded, 0, encoded.length, wasRead);
    }

    /** Returns how many of the entries are cached, and checks their contents. */
    private long countEntries(int firstIndex, int count, int length) {
        long foundCount = 0;
        for (int index = firstIndex; index < firstIndex + count; index++) {
            CacheEntry entry = cache.findEntry(createKey(index), SOURCE_HASH::equals);
            if (entry != null) {
                assertThat(Arrays.mismatch(entry.body(), createBytes(index, length)))
                        .isNegative();
                assertThat(entry.header()).isEqualTo(createBytes(~index, index % 8));
                foundCount++;
            }
        }
        return foundCount;
    }

    private static Hash createKey(int index) {
        return Hash.digest(Ints.toByteArray(index));
    }

    private static CacheEntry createEntry(int index, int length) {
        return new CacheEntry(SOURCE_HASH, createBytes(~index, index % 8), createBytes(index, length));
    }

    private static byte[] createBytes(int index, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(index).nextBytes(bytes);
        return bytes;
    }
}
