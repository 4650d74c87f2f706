package com.finchpost.consensus.checkpoint;

import com.finchpost.consensus.checkpoint.CheckpointExports.ChunkRequest;
import com.finchpost.consensus.checkpoint.CheckpointExports.FileEntry;
import com.finchpost.consensus.checkpoint.CheckpointExports.Manifest;
import com.finchpost.consensus.peer.Futures;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.codec.Json;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** Copies one checkpoint from a peer, in bounded memory. Not thread-safe. */
public final class CheckpointDownload {
    private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_RETRY_COUNT = 6;
    private static final int MAX_CHUNKS_IN_FLIGHT = 32;

    private record PendingChunk(Path file, CompletableFuture<byte[]> content) {}

    private final PeerClient peers;
    private final String sourceId;
    private final Manifest manifest;
    private final AtomicLong receivedChunkCount = new AtomicLong();
    private long nextRenewalNanos = System.nanoTime();

    /** Makes {@code sourceId} create a checkpoint. */
    public CheckpointDownload(PeerClient peers, String nodeId, String sourceId) throws IOException {
        this.peers = peers;
        this.sourceId = sourceId;
        manifest = Json.decode(
                Futures.awaitResult(
                        peers.call(sourceId, PeerMethod.OPEN_CHECKPOINT, Json.encode(nodeId), OPEN_TIMEOUT)),
                Manifest.class);
    }

    public Manifest getManifest() {
        return manifest;
    }

    /** Creates {@code root} with the checkpoint's files, all fsynced. */
    public void copyFiles(Path root, Consumer<String> progressListener) throws IOException {
        DurableFiles.createDirectories(root);
        long totalBytes = manifest.files().stream().mapToLong(FileEntry::size).sum();
        long copiedBytes = 0;
        Queue<PendingChunk> window = new ArrayDeque<>();
        for (int fileIndex = 0; fileIndex < manifest.files().size(); fileIndex++) {
            FileEntry entry = manifest.files().get(fileIndex);
            Path file = createFile(root, entry.name());
            for (long offset = 0; offset < entry.size(); offset += CheckpointExports.CHUNK_BYTES) {
                if (window.size() == MAX_CHUNKS_IN_FLIGHT) {
                    copiedBytes += appendChunk(window.remove());
                    progressListener.accept("copied %d of %d MiB of a checkpoint from %s"
                            .formatted(copiedBytes >> 20, totalBytes >> 20, sourceId));
                }
                window.add(new PendingChunk(
                        file, fetchChunk(new ChunkRequest(manifest.exportId(), fileIndex, offset), MAX_RETRY_COUNT)));
            }
        }
        for (PendingChunk chunk : window) {
            appendChunk(chunk);
        }
        DurableFiles.syncTree(root);
    }

    private static Path createFile(Path root, String name) throws IOException {
        Path file = root.resolve(name).normalize();
        if (!file.startsWith(root.normalize())) {
            throw new IOException("checkpoint file name '" + name + "' is outside the checkpoint directory");
        }
        MoreFiles.createParentDirectories(file);
        return Files.createFile(file);
    }

    /**
     * Retries after a lost connection or a timeout, so that neither restarts a transfer of many gigabytes. A second timeout
     * without any other chunk means that the source has stopped.
     */
    private CompletableFuture<byte[]> fetchChunk(ChunkRequest request, int retryCount) {
        long earlierChunkCount = receivedChunkCount.get();
        return peers.call(sourceId, PeerMethod.READ_CHECKPOINT, Json.encode(request), CHUNK_TIMEOUT)
                .thenApply(content -> {
                    receivedChunkCount.incrementAndGet();
                    return content;
                })
                .exceptionallyComposeAsync(
                        failure -> {
                            Status.Code code = Status.fromThrowable(failure).getCode();
                            boolean isSlow = code == Status.Code.DEADLINE_EXCEEDED
                                    && (retryCount == MAX_RETRY_COUNT || receivedChunkCount.get() > earlierChunkCount);
                            return retryCount > 0 && (isSlow || code == Status.Code.UNAVAILABLE)
                                    ? fetchChunk(request, retryCount - 1)
                                    : CompletableFuture.failedFuture(failure);
                        },
                        CompletableFuture.delayedExecutor(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS));
    }

    private static int appendChunk(PendingChunk chunk) throws IOException {
        byte[] content = Futures.awaitResult(chunk.content());
        Files.write(chunk.file(), content, StandardOpenOption.APPEND);
        return content.length;
    }

    /** Keeps the export from expiring while the copy is verified, by reading an empty chunk. Best effort. */
    void renewExport() {
        if (System.nanoTime() - nextRenewalNanos >= 0 && !manifest.files().isEmpty()) {
            nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
            var _ = fetchChunk(
                    new ChunkRequest(
                            manifest.exportId(), 0, manifest.files().getFirst().size()),
                    0);
        }
    }

    /** Makes the source check its state. Best effort: release 0.5.0 lacks the method. */
    void reportRejection() {
        var _ = peers.call(sourceId, PeerMethod.REJECT_CHECKPOINT, new byte[0], CHUNK_TIMEOUT);
    }

    /** Lets the source delete its copy and compact its log again. Best effort: an idle export expires. */
    public void releaseSource() {
        var _ = peers.call(sourceId, PeerMethod.RELEASE_CHECKPOINT, Json.encode(manifest.exportId()), CHUNK_TIMEOUT);
    }
}
