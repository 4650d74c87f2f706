package com.finchpost.consensus.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.consensus.storage.LogDirectory;
import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves checkpoints to peers, one per peer at a time, and suspends log compaction meanwhile. Thread-safe. */
public final class CheckpointExports {
    static final int MAX_CHUNK_BYTES = 1 << 20;
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    /** A file whose {@code name} is relative to the checkpoint directory. */
    public record FileEntry(String name, long size) {}

    /** Describes a checkpoint. {@code membership} is the membership file in base64, or null before the first election. */
    public record Manifest(
            UUID exportId, UUID historyId, @Nullable String membership, List<FileEntry> files) {}

    /** Release 0.6.0 neither sends nor accepts {@code length}, which is then {@link #MAX_CHUNK_BYTES}. */
    public record ChunkRequest(
            UUID exportId,
            int fileIndex,
            long offset,
            @Nullable Integer length) {}

    private record Export(String peerId, List<FileEntry> files, AtomicLong lastUsedNanos) {}

    private final LogDirectory directory;
    private final ExclusiveState state;
    private final Map<UUID, Export> exports = new ConcurrentHashMap<>();
    private boolean closed;

    public CheckpointExports(LogDirectory directory, ExclusiveState state) {
        this.directory = directory;
        this.state = state;
    }

    public synchronized Manifest openExport(String peerId) throws IOException {
        checkState(!closed, "the log is closed");
        releaseExports(export -> export.peerId().equals(peerId));
        UUID historyId = Objects.requireNonNull(directory.getHistoryId());
        UUID exportId = UUID.randomUUID();
        Path root = getRoot(exportId);
        state.setCompactionSuspended(true);
        try {
            Files.createDirectories(directory.getTransferDirectory());
            state.createCheckpoint(root);
            List<FileEntry> files = listFiles(root);
            // Read after the checkpoint, so that no membership entry falls between this file and the remaining log.
            Path membershipFile = directory.getMembershipFile(historyId);
            String membership = Files.exists(membershipFile)
                    ? Base64.getEncoder().encodeToString(Files.readAllBytes(membershipFile))
                    : null;
            exports.put(exportId, new Export(peerId, files, new AtomicLong(System.nanoTime())));
            return new Manifest(exportId, historyId, membership, files);
        } catch (IOException | RuntimeException e) {
            releaseExport(exportId);
            throw e;
        }
    }

    private static List<FileEntry> listFiles(Path root) throws IOException {
        List<FileEntry> files = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                files.add(new FileEntry(root.relativize(file).toString(), Files.size(file)));
            }
        }
        return files;
    }

    public byte[] readChunk(ChunkRequest request) throws IOException {
        Export export = exports.get(request.exportId());
        if (export == null) {
            throw new IOException("checkpoint " + request.exportId() + " has expired");
        }
        export.lastUsedNanos().set(System.nanoTime());
        FileEntry entry = export.files().get(request.fileIndex());
        int length = Math.min(Objects.requireNonNullElse(request.length(), MAX_CHUNK_BYTES), MAX_CHUNK_BYTES);
        byte[] chunk = new byte[(int) Math.min(length, entry.size() - request.offset())];
        try (RandomAccessFile file = new RandomAccessFile(
                getRoot(request.exportId()).resolve(entry.name()).toFile(), "r")) {
            file.seek(request.offset());
            file.readFully(chunk);
        }
        return chunk;
    }

    public synchronized void releaseExport(UUID exportId) throws IOException {
        exports.remove(exportId);
        state.setCompactionSuspended(!exports.isEmpty());
        DurableFiles.deleteRecursively(getRoot(exportId));
    }

    public void releaseIdleExports() throws IOException {
        releaseExports(export -> System.nanoTime() - export.lastUsedNanos().get() > IDLE_TIMEOUT.toNanos());
    }

    private void releaseExports(Predicate<Export> condition) throws IOException {
        for (Map.Entry<UUID, Export> export : exports.entrySet()) {
            if (condition.test(export.getValue())) {
                releaseExport(export.getKey());
            }
        }
    }

    private Path getRoot(UUID exportId) {
        return directory.getTransferDirectory().resolve("export-" + exportId);
    }

    /** Waits for a checkpoint that is being created, so that the caller can close the state machine next. */
    public synchronized void close() throws IOException {
        closed = true;
        releaseExports(_ -> true);
    }
}
