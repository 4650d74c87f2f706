package com.finchpost.store.bulk;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.tree.RecordKey;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Passes on records in key order, and inserts each large company's derived records at their position. Not thread-safe. */
final class IndexWriter {
    private static final Bytes FIRST_REVIEW_KEY = Bytes.ofUtf8(CompanyKeys.REVIEW_PREFIX);

    private final BiConsumer<RecordKey, Bytes> output;
    private final Path temporaryDirectory;
    private final int maxBufferedBytes;
    private final Multiset<ReviewFacets> counts = HashMultiset.create();
    private final Map<ReviewFacets, EntryQueue> queuesByFilter = new HashMap<>();
    private @Nullable Hash company;
    private long valueBytes;
    private int bufferedBytes;
    private long unindexedCount;

    /** A company's entries go to files in {@code temporaryDirectory} whenever they exceed {@code maxBufferedBytes}. */
    IndexWriter(BiConsumer<RecordKey, Bytes> output, Path temporaryDirectory, int maxBufferedBytes) {
        this.output = output;
        this.temporaryDirectory = temporaryDirectory;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    /** Returns the number of reviews so far whose rating or language cannot be indexed. */
    long getUnindexedCount() {
        return unindexedCount;
    }

    void appendRecord(RecordKey key, Bytes value) {
        if (!key.partitionHash().equals(company) || key.sortKey().compareTo(IndexKeys.DERIVED_START) > 0) {
            finishCompany();
        }
        output.accept(key, value);
        if (IndexKeys.isReview(key.sortKey())) {
            company = key.partitionHash();
            addReview(key.sortKey(), value);
        }
    }

    /** Writes the derived records for the reviews so far. Must also follow the last record. */
    void finishCompany() {
        Hash hash = company;
        if (hash != null && IndexSummary.needsIndex(counts.size(), valueBytes)) {
            output.accept(IndexKeys.createSummaryKey(hash), new IndexSummary(ReviewCounts.of(counts), null).encode());
            queuesByFilter.entrySet().stream()
                    .sorted(Comparator.comparing(entry -> IndexKeys.createEntryKey(entry.getKey(), FIRST_REVIEW_KEY)))
                    .forEachOrdered(entry -> entry.getValue().drainEntries(hash));
        }
        company = null;
        counts.clear();
        queuesByFilter.clear();
        valueBytes = 0;
        bufferedBytes = 0;
    }

    private void addReview(Bytes reviewKey, Bytes value) {
        List<String> problems = new ArrayList<>();
        ReviewFacets facets = ReviewFacets.parse(value.toUtf8(), problems::add);
        unindexedCount += problems.isEmpty() ? 0 : 1;
        counts.add(facets);
        valueBytes += value.length();
        for (ReviewFacets filter : facets.listFilters()) {
            Bytes entryKey = IndexKeys.createEntryKey(filter, reviewKey);
            queuesByFilter.computeIfAbsent(filter, _ -> new EntryQueue()).buffer.writeU8Prefixed(entryKey);
            bufferedBytes += 1 + entryKey.length();
        }
        if (bufferedBytes > maxBufferedBytes && IndexSummary.needsIndex(counts.size(), valueBytes)) {
            queuesByFilter.values().forEach(EntryQueue::spillBuffer);
            bufferedBytes = 0;
        }
    }

    /** The sort keys of one filter's entries, in order. */
    private final class EntryQueue {
        final List<Path> spillFiles = new ArrayList<>();
        ByteWriter buffer = new ByteWriter();

        void spillBuffer() {
            try {
                if (buffer.size() > 0) {
                    spillFiles.add(
                            Files.write(Files.createTempFile(temporaryDirectory, "entries", ""), buffer.toByteArray()));
                    buffer = new ByteWriter();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void drainEntries(Hash hash) {
            try {
                for (Path file : spillFiles) {
                    writeEntries(hash, Files.readAllBytes(file));
                    Files.delete(file);
                }
                writeEntries(hash, buffer.toByteArray());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (VerificationException e) {
                throw new IllegalStateException("a file in " + temporaryDirectory + " is truncated", e);
            }
        }

        private void writeEntries(Hash hash, byte[] sortKeys) throws VerificationException {
            ByteReader reader = new ByteReader(sortKeys);
            while (reader.getRemaining() > 0) {
                output.accept(new RecordKey(hash, reader.readU8Prefixed()), Bytes.EMPTY);
            }
        }
    }
}
