package com.finchpost.harness.data;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Writes a {@link Dataset} as {@code records.jsonl}, in an order that is unrelated to companies and keys. */
public final class DatasetWriter {
    private static final int RECORDS_PER_CHUNK = 1024;

    /** A prime above any record count, so that multiplying by it permutes the record indexes. */
    private static final long PERMUTATION_PRIME = 2_654_435_761L;

    private DatasetWriter() {}

    public static void writeFile(Dataset dataset, Path file) throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            writeRecords(dataset, output);
        }
    }

    /** Generates on every core, in bounded memory. */
    public static void writeRecords(Dataset dataset, OutputStream output) throws IOException {
        Iterator<byte[]> chunks = LongStream.range(0, Math.ceilDiv(dataset.recordCount(), RECORDS_PER_CHUNK))
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        2 * Runtime.getRuntime().availableProcessors(),
                        chunkIndex -> encodeChunk(dataset, chunkIndex * RECORDS_PER_CHUNK)))
                .iterator();
        while (chunks.hasNext()) {
            output.write(chunks.next());
        }
        output.flush();
    }

    private static byte[] encodeChunk(Dataset dataset, long firstLine) {
        ByteWriter writer = new ByteWriter(RECORDS_PER_CHUNK * 1600);
        for (long line = firstLine; line < Math.min(dataset.recordCount(), firstLine + RECORDS_PER_CHUNK); line++) {
            writer.writeBytes(Json.encode(dataset.getRecord(line * PERMUTATION_PRIME % dataset.recordCount())))
                    .writeU8('\n');
        }
        return writer.toByteArray();
    }
}
