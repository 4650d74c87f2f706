package com.finchpost.experiments.storage;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.benchmark.store.ImportBenchmark;
import com.finchpost.benchmark.store.PageCache;
import com.finchpost.benchmark.store.ProofBenchmark;
import com.finchpost.benchmark.store.ProofWorkload;
import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.EngineSnapshot;
import com.finchpost.store.engine.KeySpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Compares RocksDB and LMDB on the same entries. {@code evicted} drops the files from the page cache first, which is the
 * limit of data far larger than memory. {@code preloaded} reads them first; on a machine with less memory than data, it
 * measures that machine's steady state.
 */
public final class EngineComparison {
    private static final int ROUND_COUNT = 3;
    private static final int EVICTED_LOOKUP_COUNT = 1500;
    private static final int PRELOADED_LOOKUP_COUNT = 10_000;
    private static final int COMMIT_COUNT = 100;
    private static final int EDITS_PER_COMMIT = 300;

    private final Dataset dataset;
    private final Path rocksDirectory;
    private final Path lmdbDirectory;
    private final StoreOptions options;
    private final SplittableRandom random = new SplittableRandom(1);

    private EngineComparison(Path directory, long recordCount) {
        dataset = new Dataset(1, recordCount);
        rocksDirectory = directory.resolve("store");
        lmdbDirectory = directory.resolve("lmdb");
        options = StoreOptions.forMirror(ImportBenchmark.selectBucketBits(recordCount));
    }

    public static void main(String[] arguments) throws Exception {
        EngineComparison comparison = new EngineComparison(Path.of(arguments[0]), Long.parseLong(arguments[1]));
        comparison.createStores();
        for (int round = 0; round < ROUND_COUNT; round++) {
            comparison.compareReads(/* evicted= */ false);
            comparison.compareReads(/* evicted= */ true);
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            comparison.compareWrites();
        }
    }

    private void createStores() throws IOException {
        long valueBytes = ImportBenchmark.importDataset(dataset, rocksDirectory).valueBytes();
        try (Engine engine = Engine.open(rocksDirectory, options.writeBufferBytes());
                EngineSnapshot snapshot = engine.openSnapshot();
                LmdbStore lmdb = new LmdbStore(lmdbDirectory)) {
            lmdb.copyEntries(snapshot);
            System.out.printf(
                    "disk / value bytes: rocksdb %.3f, lmdb %.3f%n",
                    (double) engine.getDiskUsageBytes() / valueBytes,
                    (double) Files.size(lmdbDirectory.resolve("data.mdb")) / valueBytes);
        }
    }

    private void compareReads(boolean evicted) throws Exception {
        preparePageCache(rocksDirectory, evicted);
        TopTree topTree;
        try (MerkleStore store = MerkleStore.open(rocksDirectory, options);
                StoreSnapshot snapshot = store.openSnapshot()) {
            topTree = snapshot.getTopTree(TreeId.DATA);
            measureReads(
                    "rocksdb",
                    evicted,
                    topTree,
                    bucket -> snapshot.prove(
                            TreeId.DATA, bucket.bucketIndex(), bucket.query().ranges()));
        }
        preparePageCache(lmdbDirectory, evicted);
        try (LmdbStore lmdb = new LmdbStore(lmdbDirectory)) {
            measureReads("lmdb", evicted, topTree, bucket -> lmdb.proveBucket(topTree, bucket));
        }
    }

    private void measureReads(
            String engineName, boolean evicted, TopTree topTree, Function<BucketQuery, ProofNode> prover)
            throws IOException, VerificationException {
        int lookupCount = evicted ? EVICTED_LOOKUP_COUNT : PRELOADED_LOOKUP_COUNT;
        Supplier<ProofWorkload.Lookup> lookups = () -> ProofWorkload.ANY_PAGE.sampleLookup(dataset, random);
        var _ = ProofBenchmark.measureProofs(topTree, prover, lookups, lookupCount);
        long bytesBefore = readIoCounter("read_bytes");
        ProofBenchmark.Result result = ProofBenchmark.measureProofs(topTree, prover, lookups, lookupCount);
        System.out.printf(
                "%s %s: mean %.0f us, p99 %.0f us, %d B read%n",
                engineName,
                evicted ? "evicted" : "preloaded",
                result.proveMicros(),
                result.proveP99Micros(),
                (readIoCounter("read_bytes") - bytesBefore) / lookupCount);
    }

    /** An edit rewrites one root page and one value with their present contents, so LMDB never has to split a page. */
    private void compareWrites() throws IOException {
        PageCache.preloadFiles(rocksDirectory);
        PageCache.preloadFiles(lmdbDirectory);
        List<List<StoredEntry>> commits;
        try (Engine engine = Engine.open(rocksDirectory, options.writeBufferBytes())) {
            try (EngineSnapshot snapshot = engine.openSnapshot()) {
                commits = Stream.generate(() -> sampleEntries(snapshot))
                        .limit(COMMIT_COUNT)
                        .toList();
            }
            measureWrites(
                    "rocksdb",
                    commits,
                    entries -> engine.getWriter()
                            .writeBatch(
                                    Durability.SYNC,
                                    batch -> entries.forEach(entry -> batch.put(
                                            entry.column(),
                                            entry.key().array(),
                                            entry.value().array()))));
        }
        try (LmdbStore lmdb = new LmdbStore(lmdbDirectory)) {
            measureWrites("lmdb", commits, lmdb::commitEntries);
        }
    }

    private List<StoredEntry> sampleEntries(EngineSnapshot snapshot) {
        List<StoredEntry> entries = new ArrayList<>();
        int bucketBits = options.bucketBits();
        for (int bucketIndex : random.ints(EDITS_PER_COMMIT, 0, 1 << bucketBits).toArray()) {
            for (KeySpace keySpace : List.of(KeySpace.PAGES, KeySpace.VALUES)) {
                snapshot.scanRange(
                        keySpace.getColumn(),
                        keySpace.encodeBucketKey(TreeId.DATA, bucketBits, bucketIndex),
                        keySpace.encodeBucketKey(TreeId.DATA, bucketBits, bucketIndex + 1),
                        (key, value) -> {
                            entries.add(new StoredEntry(keySpace.getColumn(), Bytes.wrap(key), Bytes.wrap(value)));
                            return false;
                        });
            }
        }
        return entries;
    }

    private static void measureWrites(
            String engineName, List<List<StoredEntry>> commits, Consumer<List<StoredEntry>> committer)
            throws IOException {
        long bytesBefore = readIoCounter("write_bytes");
        long startNanos = System.nanoTime();
        commits.forEach(committer);
        int editCount = COMMIT_COUNT * EDITS_PER_COMMIT;
        System.out.printf(
                "%s synced writes: %.0f edits/s, %d B written%n",
                engineName,
                editCount * 1e9 / (System.nanoTime() - startNanos),
                (readIoCounter("write_bytes") - bytesBefore) / editCount);
    }

    private static void preparePageCache(Path directory, boolean evicted) throws IOException, InterruptedException {
        if (!evicted) {
            PageCache.preloadFiles(directory);
            return;
        }
        int exitCode = new ProcessBuilder(
                        "find",
                        directory.toAbsolutePath().toString(),
                        "-type",
                        "f",
                        "-exec",
                        "dd",
                        "if={}",
                        "iflag=nocache",
                        "count=0",
                        "status=none",
                        ";")
                .inheritIO()
                .start()
                .waitFor();
        checkState(exitCode == 0, "Evicting %s failed with exit code %s", directory, exitCode);
    }

    private static long readIoCounter(String name) throws IOException {
        String prefix = name + ": ";
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }
}
