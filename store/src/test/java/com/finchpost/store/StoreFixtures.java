package com.finchpost.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.EngineSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Operations that several store tests share. */
public final class StoreFixtures {
    private StoreFixtures() {}

    public static void commitMutations(MerkleStore store, List<? extends Mutation> mutations) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            mutations.forEach(mutation -> transaction.apply(TreeId.DATA, mutation));
            transaction.commit(Durability.BUFFERED);
        }
    }

    public static void commitRecords(MerkleStore store, Map<RecordKey, Bytes> records) {
        commitMutations(
                store,
                records.entrySet().stream()
                        .map(entry -> new Mutation.Put(entry.getKey(), entry.getValue()))
                        .toList());
    }

    public static Map<RecordKey, Bytes> readAllRecords(MerkleStore store) {
        Map<RecordKey, Bytes> records = new TreeMap<>();
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            for (int bucketIndex = 0;
                    bucketIndex < snapshot.getTopTree(TreeId.DATA).getBucketCount();
                    bucketIndex++) {
                records.putAll(snapshot.readRecords(TreeId.DATA, bucketIndex));
            }
        }
        return records;
    }

    public static Bytes createRandomBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Bytes.wrap(bytes);
    }

    /** Asserts that the closed store, with its leaf logs merged, holds exactly the engine entries of a new store with {@code records}. */
    public static void assertCanonicalEntries(Path storeDirectory, int bucketBits, Map<RecordKey, Bytes> records) {
        try (MerkleStore store = MerkleStore.open(storeDirectory, StoreOptions.forMirror(bucketBits));
                StoreSnapshot snapshot = store.openSnapshot()) {
            new StorePurge(store, snapshot.getTree(TreeId.DATA).engine()).mergeLeafLogs();
        }
        Path expectedDirectory = storeDirectory.resolveSibling("expected");
        try (MerkleStore store = MerkleStore.open(expectedDirectory, StoreOptions.forMirror(bucketBits))) {
            commitRecords(store, records);
        }
        assertThat(digestTreeEntries(storeDirectory)).isEqualTo(digestTreeEntries(expectedDirectory));
        MerkleStore.destroy(expectedDirectory);
    }

    static void purgeAllColumns(Engine engine) {
        List.of(Column.values()).forEach(engine::purgeDeletedEntries);
    }

    public static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    private static Map<String, Hash> digestTreeEntries(Path storeDirectory) {
        Map<String, Hash> entries = new TreeMap<>();
        try (Engine engine = Engine.open(storeDirectory, 1 << 20);
                EngineSnapshot snapshot = engine.openSnapshot()) {
            for (Column column : List.of(Column.PAGES, Column.VALUES)) {
                snapshot.scanRange(column, new byte[0], new byte[] {-1}, (key, value) -> {
                    entries.put(HexFormat.of().formatHex(key), Hash.digest(value));
                    return true;
                });
            }
        }
        return entries;
    }
}
