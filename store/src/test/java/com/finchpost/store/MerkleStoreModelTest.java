package com.finchpost.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded random histories, compared with a sorted map, the reference tree and the protocol's verifier. */
@Tag("integration")
class MerkleStoreModelTest {
    private static final byte[] KEY_ALPHABET = {0, 1, 'a', 'b', (byte) 0x80, (byte) 0xFF};
    private static final int[] VALUE_LENGTHS = {0, 40, 160, 161, 700, 9000};

    private record Version(StoreSnapshot snapshot, ReferenceTree expected) {}

    @TempDir
    Path directory;

    private Random random;
    private int partitionCount;
    private int maxKeyLength;

    @ParameterizedTest(name = "seed {0}, bucket_bits {1}, {2} partitions, keys up to {3} bytes, batches up to {4}")
    @CsvSource({
        "1, 0, 1, 1, 4",
        "2, 0, 3, 2, 20",
        "3, 2, 6, 3, 100",
        "4, 0, 2, 4, 300",
        "5, 1, 2, 7, 1200",
        "6, 4, 200, 2, 200",
        "7, 9, 40, 3, 150",
        "8, 0, 1, 3, 60",
        "9, 0, 2, 255, 100"
    })
    void randomHistoryMatchesModel(long seed, int bucketBits, int partitionCount, int maxKeyLength, int maxBatchSize)
            throws Exception {
        this.random = new Random(seed);
        this.partitionCount = partitionCount;
        this.maxKeyLength = maxKeyLength;
        Path storeDirectory = directory.resolve("store");
        NavigableMap<RecordKey, Bytes> model = new TreeMap<>();
        for (int reopenCount = 0; reopenCount < 4; reopenCount++) {
            try (MerkleStore store = MerkleStore.open(storeDirectory, StoreOptions.forMirror(bucketBits))) {
                List<Version> versions = new ArrayList<>();
                for (int index = 0; index < 10; index++) {
                    model = runTransaction(store, model, maxBatchSize);
                    versions.add(new Version(store.openSnapshot(), new ReferenceTree(bucketBits, model)));
                }
                for (Version version : versions) {
                    assertProofsMatch(version);
                    version.snapshot().close();
                }
            }
            StoreFixtures.assertCanonicalEntries(storeDirectory, bucketBits, model);
        }
    }

    /** Single puts fill the leaf logs of buckets with several pages. Some repeat or undo the previous put. */
    @Test
    void loggedLeavesMatchModel() throws VerificationException {
        random = new Random(1);
        partitionCount = 5;
        maxKeyLength = 7;
        Path storeDirectory = directory.resolve("store");
        NavigableMap<RecordKey, Bytes> model = new TreeMap<>();
        int loggedBucketCount = 0;
        for (int reopenCount = 0; reopenCount < 10; reopenCount++) {
            try (MerkleStore store = MerkleStore.open(storeDirectory, StoreOptions.forMirror(1))) {
                for (int index = 0; index < 100; index++) {
                    RecordKey key = createKey();
                    Bytes value = createValue();
                    StoreFixtures.commitRecords(store, Map.of(key, value));
                    if (random.nextInt(3) == 0) {
                        value = model.getOrDefault(key, value);
                        StoreFixtures.commitRecords(store, Map.of(key, value));
                    }
                    model.put(key, value);
                }
                try (StoreSnapshot snapshot = store.openSnapshot()) {
                    loggedBucketCount += snapshot.getTree(TreeId.DATA)
                            .listLoggedBuckets(0, 2)
                            .size();
                    assertProofsMatch(new Version(snapshot, new ReferenceTree(1, model)));
                }
            }
        }
        assertThat(loggedBucketCount).isGreaterThan(5);
        StoreFixtures.assertCanonicalEntries(storeDirectory, 1, model);
    }

    @Test
    void batchesThatAreAppliedInParallelMatchModel() throws VerificationException {
        random = new Random(1);
        partitionCount = 1500;
        maxKeyLength = 1;
        int bucketBits = 11;
        NavigableMap<RecordKey, Bytes> model = new TreeMap<>();
        try (MerkleStore store = MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(bucketBits))) {
            for (int commitCount = 0; commitCount < 3; commitCount++) {
                List<Mutation> mutations = Stream.generate(this::createKey)
                        .limit(5000)
                        .<Mutation>map(key -> random.nextInt(4) == 0
                                ? new Mutation.Delete(key)
                                : new Mutation.Put(key, createValue()))
                        .toList();
                mutations.forEach(mutation -> ReferenceTree.applyMutation(model, mutation));
                try (WriteTransaction transaction = store.beginTransaction()) {
                    transaction.applyAll(TreeId.DATA, mutations);
                    transaction.commit(Durability.BUFFERED);
                }
                try (StoreSnapshot snapshot = store.openSnapshot()) {
                    assertProofsMatch(new Version(snapshot, new ReferenceTree(bucketBits, model)));
                }
            }
        }
        StoreFixtures.assertCanonicalEntries(directory.resolve("store"), bucketBits, model);
    }

    @Test
    void batchedMetadataReadsMatchModel() {
        random = new Random(1);
        Map<Bytes, Bytes> model = new HashMap<>();
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(0))) {
            for (int round = 0; round < 60; round++) {
                try (WriteTransaction transaction = store.beginTransaction()) {
                    // Some prefixes get no entry, some a few, and some many.
                    for (int count = random.nextInt(3) == 0 ? 300 : 2; count > 0; count--) {
                        Bytes key = Bytes.ofUtf8(round % 20 + "-" + random.nextInt(500));
                        model.put(key, Bytes.ofUtf8("round " + round));
                        transaction.putMetadata(key, model.get(key));
                    }
                    String deletedPrefix = random.nextInt(20) + "-" + random.nextInt(5);
                    transaction.deleteMetadataPrefix(Bytes.ofUtf8(deletedPrefix));
                    model.keySet().removeIf(key -> key.toUtf8().startsWith(deletedPrefix));

                    List<Bytes> keys = IntStream.range(0, 10_000)
                            .mapToObj(index -> Bytes.ofUtf8(index / 500 + "-" + index % 500))
                            .toList();
                    assertThat(transaction.getAllMetadata(keys)).isEqualTo(model);
                    transaction.commit(Durability.BUFFERED);
                }
            }
        }
    }

    /** Returns the model after a transaction that is usually committed and sometimes abandoned. */
    private NavigableMap<RecordKey, Bytes> runTransaction(
            MerkleStore store, NavigableMap<RecordKey, Bytes> before, int maxBatchSize) {
        int batchSize = 1 + random.nextInt(maxBatchSize);
        NavigableMap<RecordKey, Bytes> model = new TreeMap<>(before);
        try (WriteTransaction transaction = store.beginTransaction()) {
            int bucketBits = transaction.getBucketBits(TreeId.DATA);
            TopTree initialTree = transaction.computeTopTree(TreeId.DATA);
            double deleteShare = random.nextInt(3) == 0 ? 0.8 : 0.1;
            for (int index = 0; index < batchSize; index++) {
                RecordKey key = selectKey(model);
                if (random.nextInt(12 * batchSize) == 0) {
                    int bucketIndex = key.partitionHash().getBucketIndex(bucketBits);
                    transaction.clearBuckets(TreeId.DATA, bucketIndex, bucketIndex + 1);
                    model.keySet().removeIf(other -> other.partitionHash().getBucketIndex(bucketBits) == bucketIndex);
                }
                Mutation mutation = random.nextInt(6 * batchSize) == 0
                        ? new Mutation.DeletePartition(key.partitionHash())
                        : random.nextDouble() < deleteShare
                                ? new Mutation.Delete(key)
                                : new Mutation.Put(key, createValue());
                transaction.apply(TreeId.DATA, mutation);
                ReferenceTree.applyMutation(model, mutation);
                RecordKey probe = selectKey(model);
                assertThat(transaction.getValue(TreeId.DATA, probe)).isEqualTo(model.get(probe));
                RecordKey firstKey = model.ceilingKey(new RecordKey(probe.partitionHash(), Bytes.EMPTY));
                assertThat(transaction.findFirstKey(TreeId.DATA, probe.partitionHash()))
                        .isEqualTo(firstKey);
            }
            assertThat(transaction.computeTopTree(TreeId.DATA).findChangesSince(initialTree))
                    .isEqualTo(findChangedBuckets(
                            new ReferenceTree(bucketBits, before), new ReferenceTree(bucketBits, model)));
            if (random.nextInt(8) == 0) {
                return before;
            }
            transaction.commit(Durability.BUFFERED);
            return model;
        }
    }

    private static Map<Integer, Hash> findChangedBuckets(ReferenceTree before, ReferenceTree after) {
        int depth = before.getBucketBits();
        return IntStream.range(0, 1 << depth)
                .filter(index -> !before.getNodeHash(depth, index).equals(after.getNodeHash(depth, index)))
                .boxed()
                .collect(Collectors.toMap(index -> index, index -> after.getNodeHash(depth, index)));
    }

    private void assertProofsMatch(Version version) throws VerificationException {
        StoreSnapshot snapshot = version.snapshot();
        ReferenceTree expected = version.expected();
        assertThat(snapshot.getTopTree(TreeId.DATA).getRootHash()).isEqualTo(expected.getRoot());
        for (int index = 0; index < 8; index++) {
            Query query = new Query(Stream.generate(this::createRange)
                    .limit(1 + random.nextInt(4))
                    .toList());
            for (BucketQuery bucket : query.splitByBucket(expected.getBucketBits())) {
                ProofNode proof = snapshot.prove(
                        TreeId.DATA, bucket.bucketIndex(), bucket.query().ranges());
                assertThat(proof).isEqualTo(expected.proveBucket(bucket));
                List<RangeResult> results = BucketSection.verify(
                        BucketSection.encode(proof, bucket.query()),
                        bucket.query(),
                        snapshot.getBucketHash(TreeId.DATA, bucket.bucketIndex()));
                assertThat(results.stream().map(RangeResult::records).toList())
                        .isEqualTo(bucket.query().ranges().stream()
                                .map(expected::evaluateRange)
                                .toList());
            }
        }
    }

    private KeyRange createRange() {
        RecordKey key = createKey();
        List<Bytes> bounds = Stream.of(
                        key.sortKey(),
                        random.nextInt(4) == 0 ? key.sortKey() : createKey().sortKey())
                .sorted()
                .toList();
        return new KeyRange(
                key.partitionHash(),
                bounds.getFirst(),
                bounds.getLast(),
                1 + random.nextInt(random.nextBoolean() ? 3 : 30));
    }

    private RecordKey selectKey(NavigableMap<RecordKey, Bytes> model) {
        RecordKey key = createKey();
        return random.nextBoolean() ? Objects.requireNonNullElse(model.ceilingKey(key), key) : key;
    }

    private RecordKey createKey() {
        byte[] sortKey = new byte[(int) (Math.sqrt(random.nextDouble()) * (maxKeyLength + 1))];
        for (int index = 0; index < sortKey.length; index++) {
            sortKey[index] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
        }
        return new RecordKey(RecordKey.hashPartition("company-" + random.nextInt(partitionCount)), Bytes.wrap(sortKey));
    }

    private Bytes createValue() {
        return StoreFixtures.createRandomBytes(random, VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)]);
    }
}
