package com.finchpost.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Values are random, so compression leaves them verbatim and a byte search can find them in the store's files. */
@Tag("integration")
class PurgeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedAndOverwrittenValuesLeaveTheDiskOfAnIdleStoreAfterThePurgeInterval(boolean hasQuota)
            throws IOException {
        List<Mutation.Put> removed =
                List.of(createPut("a", 2000), createPut("b", 100), createPut("c", 2000), createPut("d", 2000));
        Mutation.Put kept = createPut("e", 2000);
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forMirror(4))) {
            StoreFixtures.commitMutations(store, removed);
            StoreFixtures.commitMutations(store, List.of(kept));
        }
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forMirror(4))) {
            StoreFixtures.commitMutations(
                    store,
                    List.of(
                            new Mutation.Delete(removed.get(0).key()),
                            new Mutation.Delete(removed.get(1).key()),
                            new Mutation.DeletePartition(removed.get(2).partitionHash()),
                            new Mutation.Put(removed.get(3).key(), Bytes.EMPTY)));
        }
        for (Mutation.Put put : removed) {
            assertThat(isOnDisk(put.value())).isTrue();
        }

        DiskQuota quota = hasQuota ? new DiskQuota(directory, 1 << 30) : null;
        try (MerkleStore _ =
                MerkleStore.open(directory, new StoreOptions(4, 1 << 20, Duration.ofMillis(300), quota, true))) {
            for (Mutation.Put put : removed) {
                waitUntilPurged(put.value());
            }
        }
        assertThat(isOnDisk(kept.value())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestedPurgeWaitsForOlderSnapshotsAndItsVersionSurvivesARestart(boolean hasQuota) throws IOException {
        Mutation.Put removed = createPut("a", 2000);
        var options = new StoreOptions(
                4, 1 << 20, Duration.ofDays(1), hasQuota ? new DiskQuota(directory, 1 << 30) : null, true);
        try (MerkleStore store = MerkleStore.open(directory, options)) {
            StoreFixtures.commitMutations(store, List.of(removed));
            store.recordVersion(1);
            try (StoreSnapshot _ = store.openSnapshot()) {
                try (WriteTransaction transaction = store.beginTransaction()) {
                    transaction.apply(TreeId.DATA, new Mutation.Delete(removed.key()));
                    transaction.apply(TreeId.DIRECTORY, PurgeRequest.createMutation(2));
                    transaction.commit(Durability.SYNC);
                }
                store.recordVersion(2);
                await().during(Duration.ofMillis(500)).until(() -> store.getPurgedVersion() == 0);
                assertThat(isOnDisk(removed.value())).isTrue();
            }

            store.recordVersion(3);

            await().atMost(TIMEOUT).until(() -> store.getPurgedVersion() == 3);
            waitUntilPurged(removed.value());
        }
        try (MerkleStore store = MerkleStore.open(directory, options)) {
            assertThat(store.getPurgedVersion()).isEqualTo(3);
            store.recordVersion(1);
            assertThat(store.getPurgedVersion()).as("after versions went back").isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shortValueThatALoggedLeafReplacedIsErasedBeforeItsVersionCountsAsPurged(boolean hasQuota) throws IOException {
        Mutation.Put replaced = createPut("a", 100);
        Mutation.Put current = createPut("a", 100);
        try (MerkleStore store = MerkleStore.open(
                directory, StoreOptions.forMirror(4, hasQuota ? new DiskQuota(directory, 1 << 30) : null))) {
            StoreFixtures.commitMutations(store, List.of(replaced));
            try (WriteTransaction transaction = store.beginTransaction()) {
                transaction.apply(TreeId.DATA, current);
                transaction.apply(TreeId.DIRECTORY, PurgeRequest.createMutation(2));
                transaction.commit(Durability.BUFFERED);
            }
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                store.recordVersion(2);
                await().during(Duration.ofSeconds(1)).until(() -> store.getPurgedVersion() == 0);
                assertThat(snapshot.getValue(TreeId.DATA, current.key())).isEqualTo(current.value());
            }
            await().atMost(TIMEOUT).until(() -> store.getPurgedVersion() == 2);
            waitUntilPurged(replaced.value());
        }
        assertThat(isOnDisk(current.value())).isTrue();
    }

    /** During an origin outage, a mirror keeps the snapshot of its last version indefinitely. */
    @Test
    void deletedShortValueIsErasedWhileALaterSnapshotStaysOpen() throws IOException {
        Mutation.Put removed = createPut("a", 100);
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forMirror(4))) {
            StoreFixtures.commitMutations(store, List.of(removed, createPut("b", 100)));
        }
        assertThat(isOnDisk(removed.value())).isTrue();
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forMirror(4))) {
            StoreFixtures.commitMutations(store, List.of(new Mutation.Delete(removed.key())));
            try (WriteTransaction transaction = store.beginTransaction()) {
                transaction.apply(TreeId.DATA, createPut("b", 100));
                transaction.apply(TreeId.DIRECTORY, PurgeRequest.createMutation(2));
                transaction.commit(Durability.BUFFERED);
            }
            try (StoreSnapshot _ = store.openSnapshot()) {
                store.recordVersion(2);
                waitUntilPurged(removed.value());
            }
        }
    }

    @Test
    void valueHeldByASnapshotSurvivesPurgesUntilTheSnapshotCloses() {
        Mutation.Put held = createPut("a", 2000);
        Mutation.Put unheld = createPut("b", 2000);
        try (MerkleStore store =
                MerkleStore.open(directory, new StoreOptions(4, 1 << 20, Duration.ofMillis(300), null, true))) {
            StoreFixtures.commitMutations(store, List.of(held));
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                StoreFixtures.commitMutations(store, List.of(unheld, new Mutation.Delete(held.key())));
                StoreFixtures.commitMutations(store, List.of(new Mutation.Delete(unheld.key())));
                waitUntilPurged(unheld.value());
                assertThat(snapshot.getValue(TreeId.DATA, held.key())).isEqualTo(held.value());
            }
            waitUntilPurged(held.value());
        }
    }

    @Test
    void deletedValueInABlobFileOfAnEarlierReleaseIsPurged() throws IOException, RocksDBException {
        Mutation.Put removed = createPut("a", 2000);
        Mutation.Put kept = createPut("b", 2000);
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(4))) {
            StoreFixtures.commitMutations(store, List.of(removed, kept));
        }
        flushValuesToBlobFiles();
        assertThat(StoreFixtures.listFiles(directory))
                .anyMatch(file -> file.toString().endsWith(".blob"));

        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(4))) {
            assertThat(store.estimateDiskBytes(0, 16)).isGreaterThan(4000);
            StoreFixtures.commitMutations(store, List.of(new Mutation.Delete(removed.key())));
            assertThat(isOnDisk(removed.value())).isTrue();
            store.purgeDeletedRecords();
            waitUntilPurged(removed.value());
        }
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(4))) {
            assertThat(StoreFixtures.readAllRecords(store)).isEqualTo(Map.of(kept.key(), kept.value()));
        }
    }

    /** Opening the database flushes its write-ahead log. */
    private void flushValuesToBlobFiles() throws RocksDBException {
        try (Options listOptions = new Options();
                DBOptions databaseOptions = new DBOptions();
                ColumnFamilyOptions columnOptions =
                        new ColumnFamilyOptions().setEnableBlobFiles(true).setMinBlobSize(1000)) {
            List<ColumnFamilyDescriptor> columns =
                    RocksDB.listColumnFamilies(listOptions, directory.toString()).stream()
                            .map(name -> new ColumnFamilyDescriptor(name, columnOptions))
                            .toList();
            RocksDB.open(databaseOptions, directory.toString(), columns, new ArrayList<>())
                    .close();
        }
    }

    @Test
    void clearingAShardFreesItsDiskBeforeThePurgeInterval() {
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forMirror(4))) {
            StoreFixtures.commitMutations(
                    store,
                    IntStream.range(0, 2000)
                            .mapToObj(index -> createPut("company-" + index, 2000))
                            .toList());
            long bytesBefore = store.getDiskUsageBytes();
            // As on a mirror, a snapshot from before the change outlives the purge that the change starts.
            try (StoreSnapshot _ = store.openSnapshot();
                    WriteTransaction transaction = store.beginTransaction()) {
                transaction.clearBuckets(TreeId.DATA, 4, 16);
                transaction.commit(Durability.BUFFERED);
                await().atMost(TIMEOUT)
                        .until(() -> Thread.getAllStackTraces().keySet().stream()
                                .noneMatch(thread -> thread.getName().equals("store-purge")));
            }
            await().atMost(TIMEOUT).until(() -> {
                StoreFixtures.commitMutations(store, List.of(createPut("a", 10)));
                return store.getDiskUsageBytes() < bytesBefore / 2;
            });
        }
    }

    private void waitUntilPurged(Bytes value) {
        await().atMost(TIMEOUT).ignoreException(NoSuchFileException.class).until(() -> !isOnDisk(value));
    }

    private boolean isOnDisk(Bytes value) throws IOException {
        for (Path file : StoreFixtures.listFiles(directory)) {
            if (Files.readString(file, ISO_8859_1).contains(new String(value.array(), 30, 24, ISO_8859_1))) {
                return true;
            }
        }
        return false;
    }

    private Mutation.Put createPut(String company, int valueLength) {
        return new Mutation.Put(
                RecordKey.of(company, "review/1"), StoreFixtures.createRandomBytes(random, valueLength));
    }
}
