package com.finchpost.store.bulk;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.common.collect.AbstractIterator;
import com.google.common.io.Closer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The spilled records whose partition hashes share their first byte, as sorted runs. A run is a sequence of {@code u32
 * length || zstd frame}. Frames carry checksums, because the tree's hashes are computed only after the round trip.
 */
final class SpillFile {
    static final int PREFIX_BITS = 8;

    /** A merge holds one decompressed frame of each run. */
    private static final int FRAME_BYTES = 32 << 10;

    private record Run(long startOffset, long endOffset) {}

    private final Path path;
    private final List<Run> runs = new ArrayList<>();
    private long sizeBytes;
    private volatile boolean hasAlias;

    SpillFile(Path path) {
        this.path = path;
    }

    synchronized long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns whether a check of {@code rules} can fail on these records. */
    boolean needsChecks(InputRules rules) {
        return (hasAlias && !rules.allowMergedCompanies()) || !rules.allowUnorderedIds();
    }

    /** Thread-safe. */
    void appendRun(List<ImportRecord> sortedRecords) throws IOException {
        if (sortedRecords.stream().anyMatch(record -> !record.alias().isEmpty())) {
            hasAlias = true;
        }
        ByteWriter run = new ByteWriter();
        ByteWriter content = new ByteWriter();
        try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1).setChecksum(true)) {
            for (Iterator<ImportRecord> records = sortedRecords.iterator(); records.hasNext(); ) {
                records.next().write(content);
                if (content.size() >= FRAME_BYTES || !records.hasNext()) {
                    byte[] frame = compressor.compress(content.toByteArray());
                    run.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                                    .putInt(frame.length)
                                    .array())
                            .writeBytes(frame);
                    content.clear();
                }
            }
        }
        synchronized (this) {
            Files.write(path, run.toByteArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            runs.add(new Run(sizeBytes, sizeBytes + run.size()));
            sizeBytes += run.size();
        }
    }

    /** Passes all records to {@code consumer} in order, then deletes the file. */
    synchronized void drainRecords(Consumer<ImportRecord> consumer) throws IOException {
        try (RunMerge merge = openMerge()) {
            merge.forEachRemaining(consumer);
        }
        Files.deleteIfExists(path);
    }

    synchronized RunMerge openMerge() {
        return new RunMerge(path, List.copyOf(runs));
    }

    /** The records of all runs in order. A read failure is an {@link UncheckedIOException}. */
    static final class RunMerge extends AbstractIterator<ImportRecord> implements AutoCloseable {
        private final Path path;
        private final List<Run> runs;
        private final Queue<RunHead> heads = new PriorityQueue<>(Comparator.comparing(RunHead::record));
        private final Closer resources = Closer.create();
        private @Nullable RunHead previous;

        private RunMerge(Path path, List<Run> runs) {
            this.path = path;
            this.runs = runs;
        }

        @Override
        protected @Nullable ImportRecord computeNext() {
            try {
                if (previous != null) {
                    previous.reader().offerNextRecord(heads);
                } else if (!runs.isEmpty()) {
                    RandomAccessFile file = resources.register(new RandomAccessFile(path.toFile(), "r"));
                    ZstdDecompressCtx decompressor = resources.register(new ZstdDecompressCtx());
                    for (Run run : runs) {
                        new RunReader(file, decompressor, run).offerNextRecord(heads);
                    }
                }
            } catch (IOException | VerificationException | ZstdException e) {
                throw new UncheckedIOException(
                        new IOException("spill file " + path + " is unreadable: " + e.getMessage(), e));
            }
            previous = heads.poll();
            return previous == null ? endOfData() : previous.record();
        }

        @Override
        public void close() {
            try {
                resources.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private record RunHead(ImportRecord record, RunReader reader) {}

    private static final class RunReader {
        private final RandomAccessFile file;
        private final ZstdDecompressCtx decompressor;
        private final long endOffset;
        private long offset;
        private ByteReader content = new ByteReader(new byte[0]);

        RunReader(RandomAccessFile file, ZstdDecompressCtx decompressor, Run run) {
            this.file = file;
            this.decompressor = decompressor;
            offset = run.startOffset();
            endOffset = run.endOffset();
        }

        void offerNextRecord(Queue<RunHead> heads) throws IOException, VerificationException {
            if (content.getRemaining() == 0 && offset < endOffset) {
                byte[] length = readBytes(Integer.BYTES);
                byte[] frame = readBytes(ByteBuffer.wrap(length).getInt());
                content = new ByteReader(decompressor.decompress(frame, (int) Zstd.getFrameContentSize(frame)));
            }
            if (content.getRemaining() > 0) {
                heads.add(new RunHead(ImportRecord.read(content), this));
            }
        }

        private byte[] readBytes(int length) throws IOException {
            byte[] bytes = new byte[length];
            file.seek(offset);
            file.readFully(bytes);
            offset += length;
            return bytes;
        }
    }
}
