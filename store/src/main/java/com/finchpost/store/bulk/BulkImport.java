package com.finchpost.store.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.files.DurableFiles;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.engine.Directories;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.SystemEntries;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * Creates a store from {@code records.jsonl} in any order. The first pass spills compressed sorted runs by hash prefix.
 * The second merges each prefix straight into table files and deletes its spill file, so disk use stays near the size
 * of the finished store. If a company and key occur more than once, the last line wins.
 */
public final class BulkImport {
    /** Heap that one worker fills before it spills. */
    private static final long RUN_BYTES = 64L << 20;

    /** A run or a merge, and as much again twice over for the garbage collector. */
    private static final long HEAP_BYTES_PER_WORKER = 3 * RUN_BYTES;

    /** Reading the input is sequential, and cannot feed more workers than this. */
    private static final int MAX_WORKER_COUNT = 12;

    private final WorkerGroup workers;
    private final long runBytes;

    BulkImport(int workerCount, long runBytes) {
        this.workers = new WorkerGroup(workerCount);
        this.runBytes = runBytes;
    }

    /**
     * Reads {@code input} to its end, without closing it, and creates {@code storeDirectory} atomically and durably. A
     * failed import leaves no files.
     *
     * @param storeDirectory must not exist
     * @param bucketBitsByRecordCount chooses bucket_bits from the number of non-blank lines
     * @param progressListener called often, from several threads but never concurrently
     * @throws IllegalArgumentException naming the first invalid line and the cause
     */
    public static ImportResult importRecords(
            InputStream input,
            Path storeDirectory,
            LongToIntFunction bucketBitsByRecordCount,
            Consumer<ImportProgress> progressListener)
            throws IOException {
        Runtime runtime = Runtime.getRuntime();
        int workerCount = Math.clamp(
                Math.min(runtime.availableProcessors(), runtime.maxMemory() / HEAP_BYTES_PER_WORKER),
                1,
                MAX_WORKER_COUNT);
        return new BulkImport(workerCount, RUN_BYTES)
                .createStore(input, storeDirectory, bucketBitsByRecordCount, progressListener);
    }

    ImportResult createStore(
            InputStream input,
            Path storeDirectory,
            LongToIntFunction bucketBitsByRecordCount,
            Consumer<ImportProgress> progressListener)
            throws IOException {
        checkArgument(!Files.exists(storeDirectory), "cannot import into %s: it already exists", storeDirectory);
        Path stagingDirectory = storeDirectory.resolveSibling(storeDirectory.getFileName() + ".importing");
        // A killed import leaves its staging directory behind.
        DurableFiles.deleteRecursively(stagingDirectory);
        try {
            Path spillDirectory = stagingDirectory.resolve("spill");
            DurableFiles.createDirectories(spillDirectory);
            List<SpillFile> spillFiles = IntStream.range(0, 1 << SpillFile.PREFIX_BITS)
                    .mapToObj(prefix -> new SpillFile(spillDirectory.resolve(prefix + ".runs")))
                    .toList();
            ImportProgress inputTotals =
                    new SpillPhase(input, spillFiles, runBytes, progressListener).spillInput(workers);

            StoreOptions options =
                    StoreOptions.forOrigin(bucketBitsByRecordCount.applyAsInt(inputTotals.completedRecords()));
            ImportResult result;
            try (Engine engine = Engine.openWithoutCompaction(stagingDirectory, options.writeBufferBytes())) {
                SystemEntries.checkFormat(engine, options.bucketBits());
                result = new BuildPhase(engine, options.bucketBits(), spillDirectory, inputTotals, progressListener)
                        .buildBuckets(spillFiles, workers);
                engine.getWriter().syncWrites();
            }
            DurableFiles.deleteRecursively(spillDirectory);
            Directories.renameDirectory(stagingDirectory, storeDirectory);
            return result;
        } finally {
            DurableFiles.deleteRecursively(stagingDirectory);
        }
    }
}
