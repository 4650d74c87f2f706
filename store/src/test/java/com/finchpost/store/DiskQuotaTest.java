package com.finchpost.store;

import static com.finchpost.store.StoreFixtures.commitRecords;
import static com.finchpost.store.StoreFixtures.createRandomBytes;
import static com.finchpost.store.StoreFixtures.readAllRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.DiskUsage;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.EngineSnapshot;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class DiskQuotaTest {
    private static final int BUCKET_BITS = 12;
    private static final long QUOTA_BYTES = 40_000_000;
    private static final int VALUE_BYTES = 8_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Random random = new Random(1);
    private final Map<RecordKey, Bytes> committed = new HashMap<>();

    @TempDir
    private Path directory;

    @Test
    void fullStoreStaysWithinItsQuotaDuringPurgesAndAcceptsRecordsAfterAShardIsDropped() {
        LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
        try (var sampler = Executors.newSingleThreadScheduledExecutor();
                MerkleStore store = openContinuouslyPurgedStore()) {
            var _ = sampler.scheduleWithFixedDelay(
                    () -> peakBytes.accumulate(DiskUsage.measureBytes(directory)), 0, 1, TimeUnit.MILLISECONDS);
            fillStore(store);
            assertThat(readAllRecords(store)).isEqualTo(committed);

            dropFirstHalf(store);
            fillStore(store);
            assertThat(readAllRecords(store)).isEqualTo(committed);
        }

        assertThat(peakBytes.get()).isBetween(QUOTA_BYTES * 3 / 4, QUOTA_BYTES);
    }

    @Test
    void purgeStaysWithinTheQuotaWhileAnIteratorReferencesReplacedFiles() {
        try (MerkleStore store = openStore()) {
            fillStore(store);
        }
        StoreOptions options = createOptions();
        List<CompletableFuture<Void>> purges = new ArrayList<>();
        try (Engine engine = Engine.open(directory.resolve("store"), options);
                EngineSnapshot snapshot = engine.openSnapshot()) {
            snapshot.scanRange(Column.VALUES, new byte[0], new byte[] {-1}, (_, _) -> {
                purges.add(CompletableFuture.runAsync(() -> StoreFixtures.purgeAllColumns(engine)));
                assertUsageStaysWithinQuota();
                return false;
            });
            assertThat(purges.getFirst()).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void droppedShardThatASnapshotHoldsIsNotCopiedAndIsErasedAfterwards() {
        try (MerkleStore store = openStore()) {
            fillStore(store);
            try (StoreSnapshot _ = store.openSnapshot()) {
                dropFirstHalf(store);
                assertUsageStaysWithinQuota();
            }
            await().atMost(TIMEOUT).until(() -> DiskUsage.measureBytes(directory) < 0.55 * QUOTA_BYTES);
            assertThat(readAllRecords(store)).isEqualTo(committed);
        }
    }

    @Test
    void otherFilesBlockRecordsButNeitherTheDirectoryNorClearing() throws IOException {
        try (var otherFile =
                new RandomAccessFile(directory.resolve("mirror.log").toFile(), "rw")) {
            otherFile.setLength(QUOTA_BYTES);
        }
        try (MerkleStore store = openStore()) {
            assertThatThrownBy(() -> commitRecords(store, createRecords()))
                    .isInstanceOf(DiskQuota.ExceededException.class)
                    .hasMessageContaining("its disk quota is " + QUOTA_BYTES);

            Map<RecordKey, Bytes> entries = createRecords();
            try (WriteTransaction transaction = store.beginTransaction()) {
                transaction.clearBuckets(TreeId.DATA, 0, 1);
                entries.forEach((key, value) -> transaction.apply(TreeId.DIRECTORY, new Mutation.Put(key, value)));
                transaction.commit(Durability.BUFFERED);
            }
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                assertThat(snapshot.readRecords(TreeId.DIRECTORY, 0)).isEqualTo(entries);
            }
            assertThat(readAllRecords(store)).isEmpty();
        }
    }

    @Test
    void overwrittenValuesAreReclaimedOnceNoSnapshotHoldsThem() {
        try (MerkleStore store = openStore()) {
            Map<RecordKey, Bytes> records = createRecords();
            commitRecords(store, records);
            assertThat(store.tryReclaimSpace()).as("without overwrites").isFalse();

            try (StoreSnapshot _ = store.openSnapshot()) {
                records.replaceAll((_, _) -> createRandomBytes(random, VALUE_BYTES));
                commitRecords(store, records);
                await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(store::tryReclaimSpace);
                assertThat(store.isPurgePending()).isTrue();
            }

            assertOneCopyAfterReclaiming(store, records);
        }
    }

    @Test
    void valuesOverwrittenBeforeARestartAreReclaimed() {
        Map<RecordKey, Bytes> records = createRecords();
        for (int writeCount = 0; writeCount < 2; writeCount++) {
            try (MerkleStore store = openStore()) {
                records.replaceAll((_, _) -> createRandomBytes(random, VALUE_BYTES));
                commitRecords(store, records);
            }
        }
        try (MerkleStore store = openStore()) {
            assertOneCopyAfterReclaiming(store, records);
        }
    }

    private void assertOneCopyAfterReclaiming(MerkleStore store, Map<RecordKey, Bytes> records) {
        await().atMost(TIMEOUT).until(() -> !store.tryReclaimSpace());
        assertThat(store.getFinishedPurgeCount()).isPositive();
        assertThat(store.estimateDiskBytes(0, 1 << BUCKET_BITS)).isLessThan(3L * records.size() * VALUE_BYTES / 2);
        assertThat(readAllRecords(store)).isEqualTo(records);
    }

    private void dropFirstHalf(MerkleStore store) {
        int clearedBucketCount = 1 << (BUCKET_BITS - 1);
        try (WriteTransaction transaction = store.beginTransaction()) {
            transaction.clearBuckets(TreeId.DATA, 0, clearedBucketCount);
            transaction.commit(Durability.BUFFERED);
        }
        committed.keySet().removeIf(key -> key.partitionHash().getBucketIndex(BUCKET_BITS) < clearedBucketCount);
    }

    private void assertUsageStaysWithinQuota() {
        for (int sample = 0; sample < 800; sample++) {
            assertThat(DiskUsage.measureBytes(directory)).isLessThanOrEqualTo(QUOTA_BYTES);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3));
        }
    }

    private MerkleStore openStore() {
        return MerkleStore.open(directory.resolve("store"), createOptions());
    }

    private MerkleStore openContinuouslyPurgedStore() {
        StoreOptions options = createOptions();
        return MerkleStore.open(
                directory.resolve("store"),
                new StoreOptions(
                        BUCKET_BITS, options.writeBufferBytes(), Duration.ofMillis(100), options.quota(), true));
    }

    private StoreOptions createOptions() {
        return StoreOptions.forMirror(BUCKET_BITS, new DiskQuota(directory, QUOTA_BYTES));
    }

    /** A backlog of compactions causes early refusals, so this continues until values fill 70% of the quota. */
    private void fillStore(MerkleStore store) {
        await().pollInSameThread().atMost(TIMEOUT).until(() -> {
            assertThatThrownBy(() -> commitUpToTheQuota(store)).isInstanceOf(DiskQuota.ExceededException.class);
            return (long) committed.size() * VALUE_BYTES > 0.7 * QUOTA_BYTES;
        });
    }

    private void commitUpToTheQuota(MerkleStore store) {
        while ((long) committed.size() * VALUE_BYTES < QUOTA_BYTES) {
            Map<RecordKey, Bytes> records = createRecords();
            commitRecords(store, records);
            committed.putAll(records);
        }
    }

    private Map<RecordKey, Bytes> createRecords() {
        Map<RecordKey, Bytes> records = new HashMap<>();
        while (records.size() < 20) {
            records.put(
                    new RecordKey(
                            Hash.read(createRandomBytes(random, Hash.BYTES).array(), 0), Bytes.EMPTY),
                    createRandomBytes(random, VALUE_BYTES));
        }
        return records;
    }
}
