package com.finchpost.consensus.storage;

import com.finchpost.consensus.LogConfig;
import com.finchpost.files.DiskUsage;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The layout and identity of {@link LogConfig#directory}, locked against other processes. Thread-safe. */
public final class LogDirectory implements AutoCloseable {
    private static final int FORMAT = 1;

    /**
     * @param historyId drawn by {@link #format} and copied with checkpoints; also the Ratis group id
     * @param refilling the node started empty and has not yet reached the watermark of its VoteGate
     */
    record Identity(int format, String clusterId, String nodeId, UUID historyId, boolean refilling) {}

    private final LogConfig config;
    private final Path identityFile;
    private final FileChannel lockFile;
    private volatile @Nullable Identity identity;

    public LogDirectory(LogConfig config) throws IOException {
        this.config = config;
        identityFile = config.directory().resolve("identity.json");
        DurableFiles.createDirectories(config.directory());
        lockFile = FileChannel.open(
                config.directory().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException("log directory " + config.directory() + " is in use by another process");
            }
            if (Files.exists(identityFile)) {
                identity = readIdentity(identityFile, config);
            }
            DurableFiles.deleteRecursively(getTransferDirectory());
            // The transfer directory of release 0.5.0 and earlier.
            DurableFiles.deleteRecursively(config.directory().resolve("transfer"));
        } catch (IOException | RuntimeException e) {
            lockFile.close();
            throw e;
        }
    }

    private static Identity readIdentity(Path file, LogConfig config) throws IOException {
        Identity stored = JsonFiles.readFile(file, Identity.class);
        if (stored.format() != FORMAT) {
            throw new IOException(file + " has format " + stored.format() + ", expected " + FORMAT);
        }
        if (!stored.clusterId().equals(config.clusterId()) || !stored.nodeId().equals(config.nodeId())) {
            throw new IOException("%s belongs to node %s of cluster %s, expected node %s of cluster %s"
                    .formatted(file, stored.nodeId(), stored.clusterId(), config.nodeId(), config.clusterId()));
        }
        return stored;
    }

    public void format() throws IOException {
        if (identity != null) {
            throw new IOException("log directory " + config.directory() + " is already formatted");
        }
        writeIdentity(UUID.randomUUID(), false);
    }

    /** Adopts a peer's history. */
    public void beginRefill(UUID historyId) throws IOException {
        writeIdentity(historyId, true);
    }

    public void endRefill() throws IOException {
        Identity current = identity;
        if (current != null && current.refilling()) {
            writeIdentity(current.historyId(), false);
        }
    }

    private void writeIdentity(UUID historyId, boolean refilling) throws IOException {
        Identity updated = new Identity(FORMAT, config.clusterId(), config.nodeId(), historyId, refilling);
        DurableFiles.writeFile(identityFile, Json.encode(updated));
        identity = updated;
    }

    @Nullable
    public UUID getHistoryId() {
        Identity current = identity;
        return current == null ? null : current.historyId();
    }

    public boolean isRefilling() {
        Identity current = identity;
        return current == null || current.refilling();
    }

    /** Holds checkpoints in transit; emptied at start-up. It is a sibling, because the log can be on its own volume. */
    public Path getTransferDirectory() {
        return config.directory().resolveSibling(config.directory().getFileName() + ".transfer");
    }

    /** Returns the index before the first segment, 0 without a segment, or -1 without a log or with a checkpoint in transit. */
    public long findPurgedIndex() throws IOException {
        UUID historyId = getHistoryId();
        if (historyId == null
                || !Files.isDirectory(getSegmentDirectory(historyId))
                || DiskUsage.measureBytes(getTransferDirectory()) > 0) {
            return -1;
        }
        List<SegmentFile> segments = SegmentFile.listSegments(getSegmentDirectory(historyId));
        return segments.isEmpty() ? 0 : segments.getFirst().firstIndex() - 1;
    }

    public Path getRatisRoot() {
        return config.directory().resolve("ratis");
    }

    /** Holds the log segments, the term and the vote. */
    public Path getSegmentDirectory(UUID historyId) {
        return getRatisRoot().resolve(historyId.toString(), "current");
    }

    /** Holds the last applied membership entry. */
    public Path getMembershipFile(UUID historyId) {
        return getSegmentDirectory(historyId).resolve(MetadataFiles.MEMBERSHIP_FILE_NAME);
    }

    /** Creates Ratis's storage durably. Ratis itself fsyncs no directory, and rejects one without a term file. */
    public void createRatisStorage(UUID historyId) throws IOException {
        Path segmentDirectory = getSegmentDirectory(historyId);
        if (!Files.exists(segmentDirectory.resolve(MetadataFiles.TERM_FILE_NAME))) {
            MetadataFiles.writeTermFile(segmentDirectory, 0);
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
