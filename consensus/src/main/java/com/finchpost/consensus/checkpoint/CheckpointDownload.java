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
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Copies one checkpoint from a peer, in bounded memory. Not thread-safe. */
public final class CheckpointDownload {
    private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_PENDING_BYTES = 16 << 20;

    private record PendingChunk(Path file, ChunkRequest request, CompletableFuture<byte[]> content) {}

    private final PeerClient peers;
    private final String sourceId;
    private final Manifest manifest;
    /** A source of release 0.6.0 serves only chunks of the maximum length, which take long on a slow link. */
    private final boolean isLegacySource;

    private final Deque<PendingChunk> pendingChunks = new ArrayDeque<>();
    private final long startNanos = System.nanoTime();
    private long lastProgressNanos = startNanos;
    private long nextRenewalNanos = System.nanoTime();

    /** Makes {@code sourceId} create a checkpoint. */
    public CheckpointDownload(PeerClient peers, String nodeId, String sourceId) throws IOException {
        this.peers = peers;
        this.sourceId = sourceId;
        manifest = Json.decode(
                Futures.awaitResult(
                        peers.call(sourceId, PeerMethod.OPEN_CHECKPOINT, Json.encode(nodeId), OPEN_TIMEOUT)),
                Manifest.class);
        isLegacySource = !peers.supportsPipelining(sourceId);
    }

    public Manifest getManifest() {
        return manifest;
    }

    /** Creates {@code root} with the checkpoint's files, all fsynced. */
    public void copyFiles(Path root, Consumer<String> progressListener) throws IOException {
        DurableFiles.createDirectories(root);
        long totalBytes = manifest.files().stream().mapToLong(FileEntry::size).sum();
        long copiedBytes = 0;
        int chunkBytes = isLegacySource ? CheckpointExports.MAX_CHUNK_BYTES : PeerClient.FRAGMENT_BYTES;
        lastProgressNanos = System.nanoTime();
        try {
            for (int fileIndex = 0; fileIndex < manifest.files().size(); fileIndex++) {
                FileEntry entry = manifest.files().get(fileIndex);
                Path file = createFile(root, entry.name());
                for (long offset = 0; offset < entry.size(); offset += chunkBytes) {
                    if (pendingChunks.size() == MAX_PENDING_BYTES / chunkBytes) {
                        copiedBytes += appendNextChunk();
                        progressListener.accept("copied %d of %d MiB of a checkpoint from %s"
                                .formatted(copiedBytes >> 20, totalBytes >> 20, sourceId));
                    }
                    pendingChunks.add(requestChunk(
                            file,
                            new ChunkRequest(
                                    manifest.exportId(), fileIndex, offset, isLegacySource ? null : chunkBytes)));
                }
            }
            while (!pendingChunks.isEmpty()) {
                appendNextChunk();
            }
        } finally {
            pendingChunks.forEach(chunk -> chunk.content().cancel(false));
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

    private PendingChunk requestChunk(Path file, ChunkRequest request) {
        Duration timeout = isLegacySource ? OPEN_TIMEOUT : STALL_TIMEOUT;
        return new PendingChunk(
                file, request, peers.download(sourceId, PeerMethod.READ_CHECKPOINT, Json.encode(request), timeout));
    }

    private int appendNextChunk() throws IOException {
        byte[] content = awaitNextChunk();
        lastProgressNanos = System.nanoTime();
        Files.write(pendingChunks.remove().file(), content, StandardOpenOption.APPEND);
        return content.length;
    }

    /**
     * Resumes after an outage, while the source keeps the export. Once the outage has lasted longer than the copy so far, it
     * is cheaper to start over from another member, provided that one was reachable at two failures in a row.
     */
    private byte[] awaitNextChunk() throws IOException {
        boolean wasOtherMemberConnected = false;
        while (true) {
            try {
                return Futures.awaitResult(pendingChunks.element().content());
            } catch (IOException e) {
                long outageNanos = System.nanoTime() - lastProgressNanos;
                boolean isOtherMemberConnected = peers.isOtherMemberConnected(sourceId);
                if (!PeerClient.isLinkFailure(e)
                        || outageNanos > CheckpointExports.IDLE_TIMEOUT.toNanos()
                        || (wasOtherMemberConnected
                                && isOtherMemberConnected
                                && outageNanos > lastProgressNanos - startNanos)) {
                    throw e;
                }
                wasOtherMemberConnected = isOtherMemberConnected;
            }
            for (int count = pendingChunks.size(); count > 0; count--) {
                PendingChunk chunk = pendingChunks.remove();
                // Those that are still pending would otherwise precede the one that is needed next.
                chunk.content().cancel(false);
                pendingChunks.add(
                        chunk.content().isCompletedExceptionally()
                                ? requestChunk(chunk.file(), chunk.request())
                                : chunk);
            }
        }
    }

    /** Keeps the export from expiring while the copy is verified, by reading an empty chunk. Best effort. */
    void renewExport() {
        if (System.nanoTime() - nextRenewalNanos >= 0 && !manifest.files().isEmpty()) {
            nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
            ChunkRequest request = new ChunkRequest(
                    manifest.exportId(), 0, manifest.files().getFirst().size(), null);
            var _ = peers.call(sourceId, PeerMethod.READ_CHECKPOINT, Json.encode(request), CALL_TIMEOUT);
        }
    }

    /** Makes the source check its state. Best effort. */
    void reportRejection() {
        var _ = peers.call(sourceId, PeerMethod.REJECT_CHECKPOINT, new byte[0], CALL_TIMEOUT);
    }

    /** Lets the source delete its copy and compact its log again. After a failure, the idle export expires. */
    public CompletableFuture<?> releaseSource() {
        return peers.call(sourceId, PeerMethod.RELEASE_CHECKPOINT, Json.encode(manifest.exportId()), CALL_TIMEOUT);
    }
}
