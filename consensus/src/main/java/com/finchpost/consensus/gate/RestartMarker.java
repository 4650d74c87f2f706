package com.finchpost.consensus.gate;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.LogPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link Watermark} on tmpfs, where it outlives the process but is neither part of a disk copy nor
 * subject to lost writes. It is thus either current or absent. Not thread-safe.
 */
public final class RestartMarker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RestartMarker.class);
    private static final int SIZE = 3 * Long.BYTES;

    /** Not a FileChannel, which closes when a thread that uses it is interrupted. */
    private final RandomAccessFile file;

    private RestartMarker(Path path) throws IOException {
        file = new RandomAccessFile(path.toFile(), "rw");
    }

    /** Returns null if {@code config} has no runtime directory on tmpfs. */
    public static @Nullable RestartMarker open(LogConfig config, UUID historyId, String extension) throws IOException {
        Path directory = config.runtimeDirectory();
        if (directory == null) {
            return null;
        }
        String fileSystem =
                Files.getFileStore(Files.createDirectories(directory)).type();
        if (!fileSystem.equals("tmpfs")) {
            LOG.warn(
                    "Runtime directory {} is on {}, not tmpfs, so every restart waits for peers",
                    directory,
                    fileSystem);
            return null;
        }
        return new RestartMarker(directory.resolve(config.nodeId() + "-" + historyId + "." + extension));
    }

    @Nullable
    Watermark read() throws IOException {
        if (file.length() != SIZE) {
            return null;
        }
        file.seek(0);
        return new Watermark(file.readLong(), new LogPosition(file.readLong(), file.readLong()));
    }

    /** One write within one page, which a killed process cannot tear. */
    void write(Watermark watermark) throws IOException {
        file.seek(0);
        file.write(ByteBuffer.allocate(SIZE)
                .putLong(watermark.term())
                .putLong(watermark.position().term())
                .putLong(watermark.position().index())
                .array());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
