package com.finchpost.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MerkleStoreTest {
    private static final StoreOptions OPTIONS = StoreOptions.forMirror(4);
    private static final RecordKey KEY = RecordKey.of("shop.example", "score");
    private static final Bytes VALUE = Bytes.ofUtf8("value ".repeat(100));

    @TempDir
    Path directory;

    @Test
    void overlayIsRefusedIfItExceedsMaxHeapBytes() {
        List<Mutation> mutations = List.of(new Mutation.Put(KEY, VALUE));
        try (MerkleStore store = openStore("store");
                StoreSnapshot snapshot = store.openSnapshot()) {
            assertThat(store.createOverlay(snapshot, TreeId.DATA, mutations, 2L * VALUE.length()))
                    .isNotNull();
            assertThat(store.createOverlay(snapshot, TreeId.DATA, mutations, VALUE.length()))
                    .isNull();
        }
    }

    @Test
    void checkpointHoldsBothTreesAndMetadataAsOfItsCreation() {
        Bytes directoryValue = Bytes.ofUtf8("entry ".repeat(100));
        try (MerkleStore store = openStore("store")) {
            try (WriteTransaction transaction = store.beginTransaction()) {
                transaction.apply(TreeId.DATA, new Mutation.Put(KEY, VALUE));
                transaction.apply(TreeId.DIRECTORY, new Mutation.Put(KEY, directoryValue));
                transaction.putMetadata(Bytes.EMPTY, VALUE);
                transaction.commit(Durability.BUFFERED);
            }
            store.createCheckpoint(directory.resolve("checkpoint"));
            try (WriteTransaction transaction = store.beginTransaction()) {
                transaction.clearBuckets(TreeId.DATA, 0, 16);
                transaction.deleteMetadataPrefix(Bytes.EMPTY);
                transaction.commit(Durability.SYNC);
            }
        }
        try (MerkleStore store = openStore("store");
                StoreSnapshot snapshot = store.openSnapshot()) {
            assertThat(snapshot.getValue(TreeId.DATA, KEY)).isNull();
            assertThat(snapshot.readRecords(TreeId.DIRECTORY, 0)).isEqualTo(Map.of(KEY, directoryValue));
            assertThat(snapshot.getMetadata(Bytes.EMPTY)).isNull();
        }
        try (MerkleStore store = openStore("checkpoint");
                StoreSnapshot snapshot = store.openSnapshot()) {
            assertThat(snapshot.getValue(TreeId.DATA, KEY)).isEqualTo(VALUE);
            assertThat(snapshot.getValue(TreeId.DIRECTORY, KEY)).isEqualTo(directoryValue);
            assertThat(snapshot.getMetadata(Bytes.EMPTY)).isEqualTo(VALUE);
        }
    }

    @Test
    void metadataReadsSeeUncommittedChangesLikeASortedMap() {
        Random random = new Random(1);
        Supplier<Bytes> keys = () -> Bytes.wrap(HexFormat.of()
                .parseHex(random.ints(random.nextInt(5), 0, 3)
                        .mapToObj(List.of("00", "61", "ff")::get)
                        .collect(Collectors.joining())));
        NavigableMap<Bytes, Bytes> model = new TreeMap<>();
        try (MerkleStore store = openStore("store")) {
            for (int commitCount = 0; commitCount < 60; commitCount++) {
                try (WriteTransaction transaction = store.beginTransaction()) {
                    for (int index = 0; index < 30; index++) {
                        Bytes key = keys.get();
                        int operation = random.nextInt(30);
                        if (operation == 0) {
                            transaction.deleteMetadataPrefix(key);
                            model.keySet().removeIf(other -> startsWith(other, key));
                        } else if (operation < 8) {
                            transaction.deleteMetadata(key);
                            model.remove(key);
                        } else {
                            model.put(key, StoreFixtures.createRandomBytes(random, 4));
                            transaction.putMetadata(key, model.get(key));
                        }
                        Bytes prefix = keys.get();
                        Bytes fromKey = keys.get();
                        int limit = 1 + random.nextInt(10);
                        assertThat(transaction.getMetadata(fromKey)).isEqualTo(model.get(fromKey));
                        assertThat(List.copyOf(transaction
                                        .scanMetadata(prefix, fromKey, limit)
                                        .entrySet()))
                                .isEqualTo(model.tailMap(fromKey).entrySet().stream()
                                        .filter(entry -> startsWith(entry.getKey(), prefix))
                                        .limit(limit)
                                        .toList());
                    }
                    transaction.commit(Durability.BUFFERED);
                }
            }
        }
    }

    @Test
    void deletingALargePartitionKeepsOnlyRecordsWrittenAfterwards() {
        Mutation.Put otherCompany = new Mutation.Put(RecordKey.of("other.example", "score"), VALUE);
        Mutation.Put rewritten = new Mutation.Put(RecordKey.of("shop.example", "review/7"), VALUE);
        try (MerkleStore store = MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(0))) {
            StoreFixtures.commitMutations(
                    store,
                    IntStream.range(0, 5000)
                            .mapToObj(index -> new Mutation.Put(RecordKey.of("shop.example", "review/" + index), VALUE))
                            .toList());
            StoreFixtures.commitMutations(store, List.of(otherCompany));
            StoreFixtures.commitMutations(
                    store,
                    List.of(
                            new Mutation.Put(KEY, VALUE),
                            new Mutation.DeletePartition(KEY.partitionHash()),
                            rewritten));
        }
        StoreFixtures.assertCanonicalEntries(
                directory.resolve("store"), 0, Map.of(otherCompany.key(), VALUE, rewritten.key(), VALUE));
    }

    @Test
    void concurrentReadersSeeWholeCommitsAndFailCleanlyWhenTheStoreCloses() {
        RecordKey secondKey = RecordKey.of("other.example", "score");
        AtomicLong readCount = new AtomicLong();
        List<Future<?>> readers = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(3);
                MerkleStore store = openStore("store")) {
            for (int index = 0; index < 3; index++) {
                readers.add(executor.submit(() -> {
                    while (true) {
                        try (StoreSnapshot snapshot = store.openSnapshot()) {
                            assertThat(snapshot.getValue(TreeId.DATA, KEY))
                                    .isEqualTo(snapshot.getValue(TreeId.DATA, secondKey));
                            readCount.incrementAndGet();
                        }
                    }
                }));
            }
            for (int index = 0;
                    (index < 2000 || readCount.get() < 2000) && readers.stream().noneMatch(Future::isDone);
                    index++) {
                Bytes value = Bytes.ofUtf8(index + VALUE.toUtf8());
                StoreFixtures.commitMutations(
                        store, List.of(new Mutation.Put(KEY, value), new Mutation.Put(secondKey, value)));
            }
        }
        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.exceptionNow())
                        .isExactlyInstanceOf(StoreException.class)
                        .hasMessageContaining("is closed"));
    }

    @Test
    void snapshotIsReadableUntilItsLastReferenceCloses() {
        try (MerkleStore store = openStore("store")) {
            StoreFixtures.commitMutations(store, List.of(new Mutation.Put(KEY, VALUE)));
            StoreSnapshot snapshot = store.openSnapshot().retain();
            StoreFixtures.commitMutations(store, List.of(new Mutation.Delete(KEY)));

            snapshot.close();
            assertThat(snapshot.getValue(TreeId.DATA, KEY)).isEqualTo(VALUE);
            snapshot.close();
            assertThat(snapshot.tryRetain()).isFalse();
            assertThatThrownBy(() -> snapshot.getValue(TreeId.DATA, KEY)).isExactlyInstanceOf(StoreException.class);
        }
    }

    @Test
    void otherBucketBitsOrFormatAreRefused() {
        openStore("store").close();
        assertThatThrownBy(() -> MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(5)))
                .hasMessageEndingWith("has bucket_bits 4, expected 5");

        try (Engine engine = Engine.open(directory.resolve("store"), 1 << 20)) {
            engine.getWriter()
                    .writeBatch(
                            Durability.SYNC, batch -> batch.put(Column.METADATA, new byte[] {0, 0}, new byte[] {3, 4}));
        }
        assertThatThrownBy(() -> openStore("store")).hasMessageEndingWith("has format 3, expected 1 or 2");
    }

    @Test
    void smallStoresUseFewFileDescriptorsAndLittleDisk() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long descriptorsBefore = system.getOpenFileDescriptorCount();
        List<MerkleStore> stores = IntStream.range(0, 30)
                .mapToObj(index -> openStore("store-" + index))
                .toList();
        try {
            stores.forEach(store -> StoreFixtures.commitMutations(store, List.of(new Mutation.Put(KEY, VALUE))));

            assertThat((system.getOpenFileDescriptorCount() - descriptorsBefore) / stores.size())
                    .isLessThanOrEqualTo(8);
            assertThat(stores)
                    .allSatisfy(store -> assertThat(store.getDiskUsageBytes()).isBetween(1L, 100_000L));
        } finally {
            stores.forEach(MerkleStore::close);
        }
    }

    @Test
    void deepestTrieThatSortKeysCanFormNeedsLittleStack() throws Exception {
        FutureTask<Void> task = new FutureTask<>(this::editAndProveDeepestTrie, null);
        Thread.ofPlatform().stackSize(256 << 10).start(task);
        task.get();
    }

    @Test
    void destroyingALinkedStoreDeletesItsFilesAndNoOthers() throws IOException {
        Path target = Files.createDirectory(directory.resolve("volume"));
        Path unrelatedFile = Files.createFile(target.resolve("notes.txt"));
        Files.createSymbolicLink(directory.resolve("store"), target);
        openStore("store").close();

        MerkleStore.destroy(directory.resolve("store"));

        assertThat(StoreFixtures.listFiles(target)).containsExactly(unrelatedFile);
    }

    private void editAndProveDeepestTrie() {
        List<Mutation.Put> puts = new ArrayList<>();
        for (int length = 1; length <= Limits.MAX_KEY_BYTES; length++) {
            for (int bit = 0; bit <= Byte.SIZE; bit++) {
                Bytes sortKey = Bytes.wrap(new byte[length - 1]).appendByte(1 << bit);
                puts.add(new Mutation.Put(new RecordKey(KEY.partitionHash(), sortKey), VALUE));
            }
        }
        Query query = Query.of(KeyRange.ofPoint(puts.getLast().key()));
        int bucketIndex = KEY.partitionHash().getBucketIndex(OPTIONS.bucketBits());
        try (MerkleStore store = openStore("store")) {
            StoreFixtures.commitMutations(store, puts);
            StoreFixtures.commitMutations(
                    store, List.of(new Mutation.Delete(puts.getLast().key()), puts.getLast()));
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                ProofNode proof = snapshot.prove(TreeId.DATA, bucketIndex, query.ranges());
                assertThat(proof.listItems())
                        .hasSizeGreaterThan(2290)
                        .contains(new ProofNode.ValueLeaf(puts.getLast().key(), VALUE));
                assertThat(proof.computeHash()).isEqualTo(snapshot.getBucketHash(TreeId.DATA, bucketIndex));
            }
            StoreFixtures.commitMutations(store, List.of(new Mutation.DeletePartition(KEY.partitionHash())));
        }
        StoreFixtures.assertCanonicalEntries(directory.resolve("store"), OPTIONS.bucketBits(), Map.of());
    }

    private static boolean startsWith(Bytes key, Bytes prefix) {
        return new String(key.array(), ISO_8859_1).startsWith(new String(prefix.array(), ISO_8859_1));
    }

    private MerkleStore openStore(String name) {
        return MerkleStore.open(directory.resolve(name), OPTIONS);
    }
}
