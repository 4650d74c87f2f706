package com.finchpost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.KeySpace;
import com.finchpost.store.engine.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("integration")
class CorruptionTest {
    private static final int BUCKET_BITS = 6;
    private static final StoreOptions OPTIONS = StoreOptions.forMirror(BUCKET_BITS);

    @TempDir
    Path directory;

    private final NavigableMap<RecordKey, Bytes> records = createRecords();

    @ParameterizedTest
    @EnumSource(
            value = Column.class,
            names = {"PAGES", "VALUES"})
    void flippedBitIsDetectedAndTheStoreIsRepairable(Column column) throws IOException {
        writeRecords(records);
        flipBit(compactAndListFiles(column).getFirst());

        Map<RecordKey, Bytes> survivors = discardAndRepair();

        assertThat(survivors.size()).isLessThan(records.size());
        if (column == Column.VALUES) {
            assertThat(survivors.size()).as("records in the other value file").isGreaterThan(records.size() / 5);
        }
    }

    @Test
    void flippedBitInALevelZeroFileEmptiesTheStore() throws IOException {
        writeRecords(records.entrySet().stream()
                .limit(100)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        try (Engine engine = Engine.openWithoutCompaction(getStoreDirectory(), OPTIONS.writeBufferBytes())) {
            flipBit(listFiles(engine, Column.VALUES).getFirst());
        }

        assertThat(discardAndRepair()).isEmpty();
    }

    @Test
    void wrongValueWithAValidChecksumCostsOnlyItsBucket() {
        writeRecords(records);
        try (Engine engine = Engine.open(getStoreDirectory(), OPTIONS.writeBufferBytes())) {
            engine.getWriter()
                    .writeBatch(
                            Durability.SYNC,
                            batch -> batch.put(
                                    Column.VALUES,
                                    KeySpace.encodeValueKey(TreeId.DATA, records.lastKey()),
                                    new byte[9000]));
        }
        int corruptBucket = records.lastKey().partitionHash().getBucketIndex(BUCKET_BITS);

        assertThat(List.copyOf(discardAndRepair().keySet()))
                .isEqualTo(records.keySet().stream()
                        .filter(key -> key.partitionHash().getBucketIndex(BUCKET_BITS) != corruptBucket)
                        .toList());
    }

    @Test
    void corruptionFoundByAPurgeFailsCommitsUntilItIsDiscarded() throws IOException {
        writeRecords(records);
        flipBit(compactAndListFiles(Column.VALUES).getFirst());
        List<Mutation> edit = List.of(new Mutation.Put(records.firstKey(), Bytes.EMPTY));

        try (MerkleStore store = MerkleStore.open(
                getStoreDirectory(), new StoreOptions(BUCKET_BITS, 1 << 20, Duration.ofMillis(1), null, true))) {
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThatThrownBy(() -> StoreFixtures.commitMutations(
                                    store,
                                    List.of(new Mutation.Put(
                                            records.firstKey(), Bytes.ofUtf8("" + System.nanoTime())))))
                            .isInstanceOf(StoreCorruptionException.class));
            store.discardCorruptData();
            StoreFixtures.commitMutations(store, edit);
            assertThat(StoreFixtures.readAllRecords(store).get(records.firstKey()))
                    .isEqualTo(Bytes.EMPTY);
        }
    }

    @Test
    void anyMissingOrDamagedFileIsHarmlessOrReportedAsCorruption() throws IOException {
        Map<RecordKey, Bytes> expected = Map.ofEntries(records.firstEntry());
        writeRecords(expected);
        compactAndListFiles(Column.VALUES);
        for (Path file : StoreFixtures.listFiles(getStoreDirectory())) {
            assertHarmlessOrCorrupt(file, null, expected);
            byte[] content = Files.readAllBytes(file);
            for (int offset = 0; offset < content.length; offset += Math.ceilDiv(content.length, 4)) {
                content[offset] ^= 8;
                assertHarmlessOrCorrupt(file, content, expected);
                content[offset] ^= 8;
            }
        }
    }

    @Test
    void reopenedStoreSharesItsTopTreeWithEarlierSnapshots() {
        writeRecords(records);
        try (MerkleStore store = MerkleStore.open(getStoreDirectory(), OPTIONS);
                StoreSnapshot before = store.openSnapshot()) {
            before.getTree(TreeId.DATA).engine().close();

            store.beginTransaction().close();

            try (StoreSnapshot after = store.openSnapshot()) {
                assertThat(after).isNotSameAs(before);
                assertThat(TopTree.measureUnsharedBytes(
                                List.of(before.getTopTree(TreeId.DATA), after.getTopTree(TreeId.DATA))))
                        .containsOnly(0);
            }
        }
    }

    /** Opens a copy of the store in which {@code damagedFile} has {@code content}, or is missing if that is null. */
    private void assertHarmlessOrCorrupt(Path damagedFile, byte[] content, Map<RecordKey, Bytes> expected)
            throws IOException {
        Path copy = Files.createDirectory(directory.resolve("copy"));
        for (Path file : StoreFixtures.listFiles(getStoreDirectory())) {
            if (!file.equals(damagedFile)) {
                Files.copy(file, copy.resolve(file.getFileName()));
            } else if (content != null) {
                Files.write(copy.resolve(file.getFileName()), content);
            }
        }
        try (MerkleStore store = MerkleStore.open(copy, OPTIONS)) {
            assertThat(StoreFixtures.readAllRecords(store))
                    .as(damagedFile.toString())
                    .isEqualTo(expected);
        } catch (StoreException e) {
            assertThat(e).as(damagedFile.toString()).isInstanceOf(StoreCorruptionException.class);
        }
        MerkleStore.destroy(copy);
    }

    /** Returns the records that survived discarding, after checking that the rest can be written back and compacted. */
    private Map<RecordKey, Bytes> discardAndRepair() {
        Map<RecordKey, Bytes> survivors;
        try (MerkleStore store = MerkleStore.open(getStoreDirectory(), OPTIONS)) {
            assertThatThrownBy(() -> StoreFixtures.readAllRecords(store)).isInstanceOf(StoreCorruptionException.class);
            store.discardCorruptData();
            survivors = StoreFixtures.readAllRecords(store);
            Map<RecordKey, Bytes> missing = new TreeMap<>(records);
            missing.keySet().removeAll(survivors.keySet());
            StoreFixtures.commitRecords(store, missing);
        }
        compactAndListFiles(Column.VALUES);
        StoreFixtures.assertCanonicalEntries(getStoreDirectory(), BUCKET_BITS, records);
        return survivors;
    }

    private void writeRecords(Map<RecordKey, Bytes> newRecords) {
        try (MerkleStore store = MerkleStore.open(getStoreDirectory(), OPTIONS)) {
            StoreFixtures.commitRecords(store, newRecords);
        }
    }

    private List<Path> compactAndListFiles(Column column) {
        try (Engine engine = Engine.open(getStoreDirectory(), OPTIONS.writeBufferBytes())) {
            StoreFixtures.purgeAllColumns(engine);
            return listFiles(engine, column);
        }
    }

    private static List<Path> listFiles(Engine engine, Column column) {
        return TableFile.listFiles(engine).stream()
                .filter(file -> file.getColumn() == column)
                .map(TableFile::getPath)
                .sorted()
                .toList();
    }

    private static void flipBit(Path path) throws IOException {
        byte[] content = Files.readAllBytes(path);
        content[content.length / 2] ^= 1;
        Files.write(path, content);
    }

    private Path getStoreDirectory() {
        return directory.resolve("store");
    }

    /** 27 MB of incompressible values: two table files. */
    private static NavigableMap<RecordKey, Bytes> createRecords() {
        Random random = new Random(1);
        NavigableMap<RecordKey, Bytes> records = new TreeMap<>();
        for (int index = 0; index < 3000; index++) {
            records.put(
                    RecordKey.of("company-" + index / 5, "review/" + index),
                    StoreFixtures.createRandomBytes(random, 9000));
        }
        return records;
    }
}
