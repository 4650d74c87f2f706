package com.finchpost.replica.rootlog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs in files: {@code EPOCH/tile/…} as c2sp.org/tlog-tiles names full tiles, and {@code EPOCH/head}. The head is
 * written after the tiles that it counts. One thread writes, and any may read.
 */
public final class RootLogDirectory implements LogStore {
    private static final Logger LOG = LoggerFactory.getLogger(RootLogDirectory.class);
    private static final String HEAD_FILE = "head";
    private static final int FORMAT = 1;

    private final Path directory;
    private final ConcurrentNavigableMap<Long, Head> heads = new ConcurrentSkipListMap<>();

    /**
     * @param lastProof ends with the entry at {@code size - 1}
     * @param published null until the entries have reached a checkpoint
     */
    record Head(
            long firstIndex, LogProof lastProof, @Nullable PublishedCheckpoint published) {
        long getSize() {
            return lastProof.entries().getLast().index() + 1;
        }
    }

    /** Reads the heads. A log whose head is unreadable counts as absent, and is copied again. */
    public RootLogDirectory(Path directory) {
        this.directory = directory;
        for (String name : requireNonNullElse(directory.toFile().list(), new String[0])) {
            Long keyEpoch = Longs.tryParse(name);
            if (keyEpoch != null) {
                loadHead(keyEpoch);
            }
        }
    }

    @Override
    public long findNewestKeyEpoch() {
        return heads.descendingKeySet().stream()
                .filter(keyEpoch -> readCheckpoint(keyEpoch) != null)
                .findFirst()
                .orElse(0L);
    }

    @Override
    public @Nullable PublishedCheckpoint readCheckpoint(long keyEpoch) {
        Head head = heads.get(keyEpoch);
        return head == null ? null : head.published();
    }

    @Override
    public long readFirstIndex(long keyEpoch) {
        Head head = heads.get(keyEpoch);
        return head == null ? 0 : head.firstIndex();
    }

    @Override
    public byte @Nullable [] readTile(long keyEpoch, Tile tile) {
        try {
            return Files.readAllBytes(resolveLog(keyEpoch).resolve(tile.formatPath()));
        } catch (IOException e) {
            LOG.debug("Cannot read {} of key epoch {}", tile.formatPath(), keyEpoch, e);
            return null;
        }
    }

    /** Deletes the logs of the key epochs before {@code firstKeyEpoch}. */
    public void deleteEarlierLogs(long firstKeyEpoch) throws IOException {
        for (long keyEpoch : heads.headMap(firstKeyEpoch).keySet()) {
            deleteLog(keyEpoch);
        }
    }

    @Nullable
    Head getHead(long keyEpoch) {
        return heads.get(keyEpoch);
    }

    /** Stores {@code tiles} and then {@code head}, and deletes the entries before its first index. */
    void writeLog(long keyEpoch, Map<Tile, byte[]> tiles, Head head) throws IOException {
        Path log = resolveLog(keyEpoch);
        for (Map.Entry<Tile, byte[]> tile : tiles.entrySet()) {
            Path file = log.resolve(tile.getKey().formatPath());
            DurableFiles.createDirectories(requireNonNull(file.getParent()));
            DurableFiles.writeFile(file, tile.getValue());
        }
        ByteWriter writer =
                new ByteWriter().writeU8(FORMAT).writeLong(head.firstIndex()).writeU8(head.published() == null ? 0 : 1);
        if (head.published() != null) {
            head.published().write(writer);
        }
        DurableFiles.writeFile(
                log.resolve(HEAD_FILE),
                writer.writeBytes(head.lastProof().encode()).toByteArray());
        Head previous = requireNonNullElse(heads.put(keyEpoch, head), head);
        for (long index = previous.firstIndex(); index < head.firstIndex(); index += Tile.WIDTH) {
            Files.deleteIfExists(log.resolve(Tile.ofEntry(Tile.ENTRIES, index).formatPath()));
            Files.deleteIfExists(log.resolve(Tile.ofEntry(0, index).formatPath()));
        }
    }

    void deleteLog(long keyEpoch) throws IOException {
        heads.remove(keyEpoch);
        DurableFiles.deleteRecursively(resolveLog(keyEpoch));
    }

    private void loadHead(long keyEpoch) {
        try {
            ByteReader reader =
                    new ByteReader(Files.readAllBytes(resolveLog(keyEpoch).resolve(HEAD_FILE)));
            reader.expectFormat("log head", FORMAT);
            long firstIndex = reader.readLong();
            PublishedCheckpoint published = reader.readU8() == 0 ? null : PublishedCheckpoint.read(reader);
            LogProof lastProof = LogProof.read(reader);
            if (!lastProof.entries().isEmpty()) {
                heads.put(keyEpoch, new Head(firstIndex, lastProof, published));
            }
        } catch (IOException | VerificationException e) {
            LOG.warn("Ignoring the stored log of key epoch {}: {}", keyEpoch, e.toString());
        }
    }

    private Path resolveLog(long keyEpoch) {
        return directory.resolve(Long.toString(keyEpoch));
    }
}
