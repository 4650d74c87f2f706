package com.finchpost.replica.cache;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.files.DiskUsage;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.replica.cache.WriteBudget.Priority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryCacheTest extends CacheTestBase {
    @Test
    void entrySurvivesARestartAndNeedsItsNameAndHash() throws IOException {
        putEntries(0, 100);
        reopenCache(0);

        assertThat(cache.getReadCount(createKey(1).id())).isOne();
        assertThat(countEntries(0, 100)).isEqualTo(100);
        assertThat(cache.findEntry(createKey(1), createHash(1))).isNotNull();
        assertThat(cache.findEntry(createKey(1), createHash(2))).isNull();
        var collidingKey = new CacheKey(createKey(1).id(), createKey(2).name());
        assertThat(cache.findEntry(collidingKey, createHash(1))).isNull();
        assertThat(cache.loadEntry(collidingKey, createHash(1), SERVED)).isNull();
    }

    @Test
    void editsAreWrittenAsDifferencesAndRecentStatesStayReadable() throws IOException {
        byte[] content = createContent(0);
        List<byte[]> blocks = new ArrayList<>();
        for (int version = 0; version < 100; version++) {
            content[version * 97]++;
            blocks.add(CompressedBlock.encode(content));
            assertThat(cache.putBlock(createKey(0), new CacheEntry(createHash(version), blocks.getLast()), SERVED))
                    .isTrue();
            if (version == 50) {
                reopenCache(0);
            }
            for (int recent = Math.max(0, version - 3); recent <= version; recent++) {
                assertThat(cache.loadEntry(createKey(0), createHash(recent), SERVED)
                                .body())
                        .isEqualTo(blocks.get(recent));
            }
        }

        assertThat(cache.getWrittenBytes()).as("49 edits").isLessThan(4 * CONTENT_BYTES);
    }

    @Test
    void rebuiltStateEndsWithItsBase() {
        byte[] content = createContent(0);
        for (int version = 0; version < 3; version++) {
            content[version]++;
            cache.putBlock(createKey(0), new CacheEntry(createHash(version), CompressedBlock.encode(content)), SERVED);
            // Starts another segment after the base.
            nowMillis += HOURS.toMillis(version == 0 ? 12 : 0);
            cache.endSecond(FILE_BYTES, 0);
        }
        assertThat(cache.loadChain(createKey(0).id()).differenceCount()).isEqualTo(2);

        nowMillis += HOURS.toMillis(12);
        cache.endSecond(FILE_BYTES, 0);

        assertThat(cache.getFileBytes()).isPositive();
        assertThat(cache.loadChain(createKey(0).id())).isNull();
    }

    @Test
    void keysThatChangeInEveryVersionStayCurrentWithoutAWriteBudget() throws IOException {
        reopenCache(1 << 20);
        putEntries(0, 10);
        exhaustWriteBudget();
        long writtenBytes = cache.getWrittenBytes();

        for (int version = 1; version <= 40; version++) {
            for (int index = 0; index < 10; index++) {
                assertThat(cache.putBlock(createKey(index), createEntry(100 * version + index), SERVED))
                        .isTrue();
                for (int recent = Math.max(0, version - 4); recent <= version; recent++) {
                    assertThat(loadContent(index, 100 * recent + index)).isEqualTo(createContent(100 * recent + index));
                }
            }
        }

        assertThat(cache.getWrittenBytes()).isEqualTo(writtenBytes);
    }

    @Test
    void deferredUpdatesAreBoundedAndAnEvictedKeyIsWrittenOnceUnlessItIsOutdated() throws IOException {
        reopenCache(5 * CONTENT_BYTES);
        putEntries(0, 20);
        exhaustWriteBudget();

        for (int index = 0; index < 20; index++) {
            boolean isServed = index != 1;
            cache.putBlock(createKey(index), createEntry(100 + index), SERVED);
            cache.putBlock(createKey(index), createEntry(200 + index), () -> isServed);
            assertThat(cache.getBufferBytes()).isLessThanOrEqualTo(2 * 5 * CONTENT_BYTES);
        }

        assertThat(isOnDisk(100)).isFalse();
        assertThat(isOnDisk(200)).isTrue();
        assertThat(isOnDisk(201)).isFalse();
        assertThat(isOnDisk(219)).isFalse();
        assertThat(loadContent(0, 200)).isEqualTo(createContent(200));
        assertThat(loadContent(19, 219)).isEqualTo(createContent(219));
    }

    /** Writes until updates are deferred, and gives the file space for that. */
    private void exhaustWriteBudget() {
        cache.endSecond(8L * FILE_BYTES, 0);
        putEntries(10_000, 10_000 + (int) (WriteBudget.RESERVE_BYTES / CONTENT_BYTES));
    }

    private byte[] loadContent(int keyIndex, int seed) {
        byte[] block =
                cache.loadBase(createKey(keyIndex), createHash(seed)::equals).body();
        return Arrays.copyOfRange(block, block.length - CONTENT_BYTES, block.length);
    }

    @Test
    void rebuiltOrUnwrittenEntryIsServedFromTheBuffer() throws IOException {
        reopenCache(1 << 20);
        putEntries(0, 1);
        cache.putBlock(
                createKey(0), new CacheEntry(createHash(1), createEntry(0).body()), SERVED);
        assertThat(cache.findEntry(createKey(0), createHash(1))).isNull();
        assertThat(cache.loadEntry(createKey(0), createHash(1), SERVED)).isNotNull();
        assertThat(cache.findEntry(createKey(0), createHash(1))).isNotNull();

        cache.endSecond(0, 0);
        putEntries(2, 3);

        assertThat(listFiles()).isEmpty();
        assertThat(cache.findEntry(createKey(2), createHash(2))).isNotNull();
        assertThat(cache.findEntry(createKey(2), createHash(3))).isNull();
    }

    @Test
    void fullFileAdmitsOnlyRepeatedlyReadKeysAndKeepsThoseThatAreRead() {
        putEntries(0, 400);
        assertThat(countEntries(0, 150)).isEqualTo(150);
        assertThat(countEntries(250, 400)).isLessThan(10);

        for (int index = 400; index < 700; index++) {
            for (int count = 0; count < 2 * EntryCache.MIN_ADMITTED_READ_COUNT; count++) {
                cache.recordRead(createKey(index));
            }
            assertThat(cache.loadEntry(createKey(20), createHash(20), SERVED)).isNotNull();
            assertThat(cache.putBlock(createKey(index), createEntry(index), SERVED))
                    .isTrue();
        }

        assertThat(countEntries(0, 400)).isOne();
        assertThat(DiskUsage.measureBytes(directory))
                .isEqualTo(cache.getFileBytes())
                .isLessThanOrEqualTo(FILE_BYTES);
    }

    @Test
    void fullFileAdmitsASmallBlockAtItsFirstRead() {
        putEntries(0, 400);
        var smallEntry = new CacheEntry(createHash(0), CompressedBlock.encode(new byte[300]));
        cache.recordRead(createKey(1000));
        cache.recordRead(createKey(1001));

        assertThat(cache.putBlock(createKey(1000), smallEntry, SERVED)).isTrue();
        assertThat(cache.putBlock(createKey(1001), createEntry(0), SERVED)).isFalse();
    }

    @Test
    void readCountsOrderKeysThatAreReadThousandsOfTimes() {
        var sketch = new FrequencySketch(1 << 20);
        for (int count = 0; count < 50_000; count++) {
            sketch.recordRead(1);
            if (count % 100 == 0) {
                sketch.recordRead(2);
            }
        }

        // The expected counts are 117 and 64, each with a deviation below 3.
        assertThat(sketch.getReadCount(1)).isGreaterThan(sketch.getReadCount(2));
    }

    @Test
    void lowerCapacityDeletesTheOldestEntries() {
        putEntries(0, 150);
        cache.endSecond(FILE_BYTES / 2, 0);

        assertThat(DiskUsage.measureBytes(directory)).isLessThanOrEqualTo(FILE_BYTES / 2);
        assertThat(countEntries(0, 30)).isZero();
        assertThat(countEntries(100, 150)).isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 24})
    void listedIdsAreThoseOfOneBucket(int bucketBits) {
        putEntries(0, 100);
        cache.putEntry(cache.createKey(createHash(0)), createEntry(0), SERVED);
        int bucketIndex = createHash(0).getBucketIndex(bucketBits);

        assertThat(cache.listIds(bucketIndex, bucketBits).toArray())
                .containsExactlyInAnyOrder(IntStream.range(0, 100)
                        .filter(index -> createHash(index).getBucketIndex(bucketBits) == bucketIndex)
                        .mapToLong(index -> createKey(index).id())
                        .toArray());
    }

    @Test
    void replacedValueLeavesTheDiskWithinADayWhileItsKeyIsRead() throws IOException {
        putEntries(0, 1);
        cache.putBlock(createKey(0), createEntry(1), SERVED);
        assertThat(isOnDisk(0)).isTrue();

        for (int hour = 1; hour <= 23; hour++) {
            nowMillis += HOURS.toMillis(1);
            reopenCache(0);
            assertThat(cache.loadEntry(createKey(0), createHash(1), SERVED)).isNotNull();
        }

        assertThat(isOnDisk(0)).isFalse();
    }

    /** Expected failure: journal/contradictory-pages.md. */
    @Test
    void knownIssueCurrentEntryThatIsReadLeavesTheDiskWithin23Hours() throws IOException {
        putEntries(0, 2);

        for (int hour = 1; hour <= 23; hour++) {
            assertThat(cache.loadEntry(createKey(0), createHash(0), SERVED)).isNotNull();
            nowMillis += HOURS.toMillis(1);
            reopenCache(0);
        }

        assertThat(isOnDisk(1)).as("entry that was not read").isFalse();
        assertThrows(AssertionError.class, () -> assertThat(isOnDisk(0)).isFalse());
    }

    @Test
    void clockThatIsSetBackDoesNotExtendASegmentsLifetime() throws IOException {
        putEntries(0, 1);
        nowMillis -= HOURS.toMillis(1);
        reopenCache(0);

        assertThat(listFiles()).isEmpty();
    }

    @Test
    void purgedVersionRisesOnlyOnceEarlierEntriesAreErased() throws IOException {
        putEntries(0, 1);
        cache.endSecond(FILE_BYTES, 20);
        reopenCache(0);
        assertThat(cache.getPurgedVersion()).isEqualTo(10);
        assertThat(isOnDisk(0)).isTrue();

        oldestVersion = 20;
        cache.endSecond(FILE_BYTES, 20);
        cache.putEntry(createKey(0), createEntry(0), () -> false);
        putEntries(1, 2);
        cache.endSecond(FILE_BYTES, 20);

        assertThat(cache.getPurgedVersion()).isEqualTo(20);
        assertThat(isOnDisk(0)).as("entry of a load that ended after the purge").isFalse();
        assertThat(countEntries(1, 2)).isOne();
    }

    @Test
    void entriesOfAVoidedHistoryAreErased() throws IOException {
        putEntries(0, 1);
        oldestVersion = 9;
        cache.endSecond(FILE_BYTES, 0);

        assertThat(listFiles()).isEmpty();
    }

    @Test
    void sustainedWritesAtPeakStayNear20GigabytesADayAndUpdatesComeFirst() {
        var budget = new WriteBudget(0);
        long writtenBytes = 0;
        for (int second = 0; second < 8640; second++) {
            IntStream.range(0, 300).forEach(_ -> budget.recordRequest());
            budget.endSecond();
            while (budget.tryAcquire(10_000, Priority.REMOTE)) {
                writtenBytes += 10_000;
            }
            assertThat(budget.tryAcquire(100_000, Priority.UPDATE)).isTrue();
            writtenBytes += 100_000;
        }

        assertThat(writtenBytes * 10 / 1e9).isBetween(19.0, 21.0);
    }
}
