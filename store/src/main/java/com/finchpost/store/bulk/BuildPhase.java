package com.finchpost.store.bulk;

import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.engine.Engine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The second pass: each worker merges a group of adjacent spill files and writes their buckets. */
final class BuildPhase {
    private static final int PROGRESS_INTERVAL_RECORDS = 10_000;
    private static final int MAX_BUFFERED_INDEX_BYTES = 8 << 20;

    private final Engine engine;
    private final int bucketBits;
    private final Path temporaryDirectory;
    private final ImportProgress inputTotals;
    private final Consumer<ImportProgress> progressListener;
    private final LongAdder recordCount = new LongAdder();
    private final LongAdder duplicateCount = new LongAdder();
    private final LongAdder valueBytes = new LongAdder();
    private final LongAdder unindexedCount = new LongAdder();

    BuildPhase(
            Engine engine,
            int bucketBits,
            Path temporaryDirectory,
            ImportProgress inputTotals,
            Consumer<ImportProgress> progressListener) {
        this.engine = engine;
        this.bucketBits = bucketBits;
        this.temporaryDirectory = temporaryDirectory;
        this.inputTotals = inputTotals;
        this.progressListener = progressListener;
    }

    ImportResult buildBuckets(List<SpillFile> spillFiles, WorkerGroup workers) throws IOException {
        Queue<List<SpillFile>> groups = groupFiles(spillFiles);
        workers.runOnAllThreads(() -> {
            for (List<SpillFile> group = groups.poll(); group != null && !workers.hasFailed(); group = groups.poll()) {
                buildGroup(group);
            }
        });
        reportProgress();
        return new ImportResult(
                bucketBits, recordCount.sum(), duplicateCount.sum(), valueBytes.sum(), unindexedCount.sum());
    }

    /** A group ends at a bucket boundary, and is large enough that a small import yields few table files. */
    private Queue<List<SpillFile>> groupFiles(List<SpillFile> spillFiles) {
        int filesPerBucket = Math.max(1, spillFiles.size() >> bucketBits);
        Queue<List<SpillFile>> groups = new ConcurrentLinkedQueue<>();
        int start = 0;
        long groupBytes = 0;
        for (int end = 1; end <= spillFiles.size(); end++) {
            groupBytes += spillFiles.get(end - 1).getSizeBytes();
            if (end == spillFiles.size() || (end % filesPerBucket == 0 && groupBytes >= Engine.TABLE_FILE_BYTES / 2)) {
                groups.add(spillFiles.subList(start, end));
                start = end;
                groupBytes = 0;
            }
        }
        return groups;
    }

    private void buildGroup(List<SpillFile> group) throws IOException {
        try (var writer =
                new SortedRecordWriter(engine, bucketBits, Files.createTempDirectory(temporaryDirectory, "tables"))) {
            IndexWriter indexWriter =
                    new IndexWriter(writer::appendRecord, temporaryDirectory, MAX_BUFFERED_INDEX_BYTES);
            Deduplicator deduplicator = new Deduplicator(writer, indexWriter);
            for (SpillFile file : group) {
                file.drainRecords(deduplicator);
            }
            indexWriter.finishCompany();
            unindexedCount.add(indexWriter.getUnindexedCount());
            writer.finishFiles();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private synchronized void reportProgress() {
        progressListener.accept(new ImportProgress(
                ImportProgress.Phase.BUILDING,
                recordCount.sum() + duplicateCount.sum(),
                inputTotals.completedRecords(),
                inputTotals.inputBytes()));
    }

    /** Writes the first record of each key, which is the one from the last line. */
    private final class Deduplicator implements Consumer<ImportRecord> {
        private final SortedRecordWriter writer;
        private final IndexWriter indexWriter;
        private @Nullable RecordKey previousKey;
        private String previousName = "";
        private long consumedCount;

        Deduplicator(SortedRecordWriter writer, IndexWriter indexWriter) {
            this.indexWriter = indexWriter;
            this.writer = writer;
        }

        @Override
        public void accept(ImportRecord record) {
            if (!record.name().isEmpty() && !record.name().equals(previousName)) {
                previousName = record.name();
                writer.appendName(record.key().partitionHash(), record.name());
            }
            if (record.key().equals(previousKey)) {
                duplicateCount.increment();
            } else if (IndexKeys.isDerived(record.key().sortKey())) {
                indexWriter.appendRecord(record.key(), record.value());
            } else {
                previousKey = record.key();
                indexWriter.appendRecord(record.key(), record.value());
                recordCount.increment();
                valueBytes.add(record.value().length());
            }
            if (++consumedCount % PROGRESS_INTERVAL_RECORDS == 0) {
                reportProgress();
            }
        }
    }
}
