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
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;

/**
 * Creates a store from {@code records.jsonl} in any order. The first pass spills compressed sorted runs by hash prefix.
 * The second merges each prefix straight into table files and deletes its spill file, so disk use stays near the size
 * of the finished store. If a company and key occur more than once, the last line wins.
 */
public final class BulkImport {
    private final WorkerGroup workers;
    private final InputRules rules;

    public BulkImport(InputRules rules) {
        this(WorkerGroup.createForHeap(), rules);
    }

    BulkImport(WorkerGroup workers, InputRules rules) {
        this.workers = workers;
        this.rules = rules;
    }

    /** Calls {@link #createStore} with the default rules. */
    public static ImportResult importRecords(
            InputStream input,
            Path storeDirectory,
            LongToIntFunction bucketBitsByRecordCount,
            Consumer<ImportProgress> progressListener)
            throws IOException {
        return new BulkImport(InputRules.DEFAULT)
                .createStore(input, storeDirectory, bucketBitsByRecordCount, progressListener);
    }

    /**
     * Reads {@code input} to its end, without closing it, and creates {@code storeDirectory} atomically and durably. A
     * failed import leaves no files.
     *
     * @param storeDirectory must not exist
     * @param bucketBitsByRecordCount chooses bucket_bits from the number of non-blank lines
     * @param progressListener called often, from several threads but never concurrently
     * @throws IllegalArgumentException listing the invalid lines and their causes
     */
    public ImportResult createStore(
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
            SortedInput sorted = SortedInput.sortRecords(input, rules, spillDirectory, progressListener, workers);
            sorted.appendAliasEntries();
            ImportProgress inputTotals = sorted.getTotals();
            StoreOptions options =
                    StoreOptions.forOrigin(bucketBitsByRecordCount.applyAsInt(inputTotals.completedRecords()));
            ImportResult result;
            try (Engine engine = Engine.openWithoutCompaction(stagingDirectory, options.writeBufferBytes())) {
                SystemEntries.checkFormat(engine, options.bucketBits());
                result = new BuildPhase(engine, options.bucketBits(), spillDirectory, inputTotals, progressListener)
                        .buildBuckets(sorted.getSpillFiles(), workers);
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
