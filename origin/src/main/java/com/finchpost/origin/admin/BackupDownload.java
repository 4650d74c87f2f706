package com.finchpost.origin.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.integrity.StoreVerifier;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.store.IncompatibleStoreException;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreException;
import com.finchpost.store.engine.ManifestCheck;
import com.finchpost.transport.HttpRequest;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Downloads a backup from the first origin node whose copy passes a verification. */
public final class BackupDownload {
    /** Keeps the link busy while a chunk waits for its slowest part, and the next for its node. */
    private static final int MAX_PARALLEL_CHUNKS = 4;

    private final AdminClient client;
    private final Listener listener;

    /** Observes a download, on the calling thread. */
    public interface Listener {
        void handleDownloadProgress(long completedBytes, long totalBytes);

        default void handleVerificationProgress(int completedBucketCount, int totalBucketCount) {}

        /** Reports a damaged copy, before another node is tried. */
        default void handleDamage(String message) {}
    }

    BackupDownload(AdminClient client, Listener listener) {
        this.client = client;
        this.listener = listener;
    }

    void downloadBackup(List<String> originUrls, Path directory) throws IOException, InterruptedException {
        checkArgument(!Files.exists(directory), "%s already exists", directory);
        List<String> remainingUrls = new ArrayList<>(originUrls);
        while (true) {
            AdminClient.Reply reply = client.createBackup(remainingUrls);
            try (StagingDirectory staging = new StagingDirectory(
                    requireNonNull(directory.toAbsolutePath().getParent()))) {
                downloadFiles(reply, staging.getPath());
                try {
                    purgeAndVerifyCopy(staging.getPath());
                } catch (IOException e) {
                    if (isLocalDiskFailure(e)) {
                        throw new IOException(
                                "cannot write the backup to " + directory + ": "
                                        + Throwables.getRootCause(e).getMessage(),
                                e);
                    }
                    String message = "the backup from " + reply.baseUrl() + " is damaged: " + e.getMessage();
                    remainingUrls.remove(reply.baseUrl());
                    if (remainingUrls.isEmpty()) {
                        throw new IOException(message, e);
                    }
                    listener.handleDamage(message);
                    continue;
                }
                ManifestCheck.markAsCheckpoint(staging.getPath());
                staging.moveTo(directory);
                return;
            }
        }
    }

    private static boolean isLocalDiskFailure(IOException failure) {
        return failure.getCause() instanceof StoreException cause
                && !(cause instanceof StoreCorruptionException || cause instanceof IncompatibleStoreException);
    }

    /** A checkpoint still has the deleted records that no compaction has dropped. */
    private void purgeAndVerifyCopy(Path directory) throws IOException {
        ManifestCheck.checkTableFilesListed(directory);
        try (StateStore store = StateStore.open(directory)) {
            store.records().verifyTableFiles(() -> {});
            store.records().purgeDeletedRecords();
            StoreVerifier.verifyStore(store, listener::handleVerificationProgress);
        } catch (StoreException | IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    void downloadFiles(AdminClient.Reply reply, Path directory) throws IOException, InterruptedException {
        AdminApi.Backup backup = Json.decode(reply.body().array(), AdminApi.Backup.class);
        long totalBytes =
                backup.fileSizes().values().stream().mapToLong(Long::longValue).sum();
        String backupUrl = reply.baseUrl() + AdminApi.BACKUPS_PATH + "/" + backup.id();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            Iterator<Chunk> chunks = backup.fileSizes().entrySet().stream()
                    .flatMap(file -> Chunk.splitFile(file.getKey(), file.getValue()))
                    .iterator();
            Deque<Map.Entry<Chunk, Future<Bytes>>> requests = new ArrayDeque<>();
            long completedBytes = 0;
            while (chunks.hasNext() || !requests.isEmpty()) {
                if (chunks.hasNext() && requests.size() < MAX_PARALLEL_CHUNKS) {
                    Chunk chunk = chunks.next();
                    requests.addLast(Map.entry(chunk, threads.submit(() -> fetchChunk(backupUrl, chunk))));
                } else {
                    Map.Entry<Chunk, Future<Bytes>> oldest = requests.removeFirst();
                    Chunk chunk = oldest.getKey();
                    Files.write(
                            directory.resolve(chunk.fileName()),
                            awaitChunk(oldest.getValue()).array(),
                            CREATE,
                            APPEND);
                    completedBytes += chunk.length();
                    listener.handleDownloadProgress(completedBytes, totalBytes);
                }
            }
        } finally {
            threads.shutdownNow();
            client.notifyNode(HttpRequest.post(backupUrl + "/release", new byte[0]));
        }
    }

    /** Outlasts a cut link for as long as the node keeps the checkpoint. */
    private Bytes fetchChunk(String backupUrl, Chunk chunk) throws IOException, InterruptedException {
        String url = backupUrl + "/" + chunk.fileName() + "?offset=" + chunk.offset();
        Bytes content = client.fetchFromNode(url, BackupEndpoints.IDLE_TIMEOUT);
        if (content.length() != chunk.length()) {
            throw new IOException(url + " returned " + content.length() + " bytes; expected " + chunk.length());
        }
        return content;
    }

    private static Bytes awaitChunk(Future<Bytes> request) throws IOException, InterruptedException {
        try {
            return request.get();
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }

    private record Chunk(String fileName, long offset, long length) {
        /** An empty file has one empty chunk. */
        static Stream<Chunk> splitFile(String fileName, long size) {
            return LongStream.iterate(
                            0, offset -> offset < Math.max(1, size), offset -> offset + AdminApi.BACKUP_CHUNK_BYTES)
                    .mapToObj(offset ->
                            new Chunk(fileName, offset, Math.min(size - offset, AdminApi.BACKUP_CHUNK_BYTES)));
        }
    }
}
