package com.finchpost.store.bulk;

import com.finchpost.files.JsonLines;
import com.finchpost.protocol.Limits;
import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The first pass: workers take turns reading lines, then parse, sort and spill them in parallel. */
final class SpillPhase {
    /** Fits the largest value with every byte written as a six-character escape. */
    private static final int MAX_LINE_BYTES = 8 * Limits.MAX_VALUE_BYTES;

    private static final int CHUNK_BYTES = 256 << 10;

    private final CountingInputStream input;
    private final JsonLines lines;
    private final List<SpillFile> spillFiles;
    private final long runBytes;
    private final Consumer<ImportProgress> progressListener;

    /** By line number. Every chunk that was read is also parsed, so the first entry is the input's first error. */
    private final NavigableMap<Long, IllegalArgumentException> inputErrors = new ConcurrentSkipListMap<>();

    private long recordCount;

    SpillPhase(
            InputStream input, List<SpillFile> spillFiles, long runBytes, Consumer<ImportProgress> progressListener) {
        this.input = new CountingInputStream(input);
        this.lines = new JsonLines(this.input, MAX_LINE_BYTES);
        this.spillFiles = spillFiles;
        this.runBytes = runBytes;
        this.progressListener = progressListener;
    }

    /** Returns the progress at the end of the input. */
    ImportProgress spillInput(WorkerGroup workers) throws IOException {
        workers.runOnAllThreads(() -> spillChunks(workers));
        if (!inputErrors.isEmpty()) {
            throw inputErrors.firstEntry().getValue();
        }
        return getProgress();
    }

    private void spillChunks(WorkerGroup workers) throws IOException {
        List<ImportRecord> buffer = new ArrayList<>();
        long bufferedBytes = 0;
        for (List<JsonLines.Line> chunk = readChunk(); !chunk.isEmpty() && !workers.hasFailed(); chunk = readChunk()) {
            for (JsonLines.Line line : chunk) {
                try {
                    buffer.add(ImportRecord.parseLine(line));
                } catch (IllegalArgumentException e) {
                    inputErrors.put(line.number(), e);
                    return;
                }
                bufferedBytes += buffer.getLast().estimateHeapBytes();
            }
            if (bufferedBytes >= runBytes) {
                spillBuffer(buffer);
                bufferedBytes = 0;
            }
        }
        spillBuffer(buffer);
    }

    private synchronized List<JsonLines.Line> readChunk() throws IOException {
        List<JsonLines.Line> chunk = new ArrayList<>();
        try {
            int chunkBytes = 0;
            while (chunkBytes < CHUNK_BYTES && inputErrors.isEmpty()) {
                JsonLines.Line line = lines.readLine();
                if (line == null) {
                    break;
                }
                chunk.add(line);
                chunkBytes += line.content().length();
            }
        } catch (IllegalArgumentException e) {
            // An oversized line comes after every line that has been read.
            inputErrors.put(Long.MAX_VALUE, e);
        }
        recordCount += chunk.size();
        progressListener.accept(getProgress());
        return chunk;
    }

    private synchronized ImportProgress getProgress() {
        return new ImportProgress(ImportProgress.Phase.READING, recordCount, 0, input.getCount());
    }

    private void spillBuffer(List<ImportRecord> buffer) throws IOException {
        Map<Integer, List<ImportRecord>> runs = buffer.stream()
                .sorted()
                .collect(Collectors.groupingBy(
                        record -> record.key().partitionHash().getBucketIndex(SpillFile.PREFIX_BITS)));
        for (Map.Entry<Integer, List<ImportRecord>> run : runs.entrySet()) {
            spillFiles.get(run.getKey()).appendRun(run.getValue());
        }
        buffer.clear();
    }
}
