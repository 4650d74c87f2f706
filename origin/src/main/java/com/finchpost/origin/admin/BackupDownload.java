package com.finchpost.origin.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.state.StateStore;
import com.finchpost.origin.state.StoreVerifier;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.store.IncompatibleStoreException;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreException;
import com.finchpost.store.engine.ManifestCheck;
import com.finchpost.transport.HttpRequest;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Downloads a backup from the first origin node whose copy passes a verification. */
public final class BackupDownload {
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

    private void downloadFiles(AdminClient.Reply reply, Path directory) throws IOException, InterruptedException {
        AdminApi.Backup backup = Json.decode(reply.body().array(), AdminApi.Backup.class);
        long totalBytes =
                backup.fileSizes().values().stream().mapToLong(Long::longValue).sum();
        AtomicLong completedBytes = new AtomicLong();
        String backupUrl = reply.baseUrl() + AdminApi.BACKUPS_PATH + "/" + backup.id();
        try {
            for (Map.Entry<String, Long> file : backup.fileSizes().entrySet()) {
                downloadFile(
                        backupUrl + "/" + file.getKey(),
                        file.getValue(),
                        directory.resolve(file.getKey()),
                        chunkBytes ->
                                listener.handleDownloadProgress(completedBytes.addAndGet(chunkBytes), totalBytes));
            }
        } finally {
            client.notifyNode(HttpRequest.post(backupUrl + "/release", new byte[0]));
        }
    }

    private void downloadFile(String fileUrl, long size, Path file, LongConsumer chunkListener)
            throws IOException, InterruptedException {
        try (OutputStream output = Files.newOutputStream(file)) {
            for (long offset = 0; offset < size; offset += AdminApi.BACKUP_CHUNK_BYTES) {
                Bytes chunk = client.fetchFromNode(fileUrl + "?offset=" + offset);
                if (chunk.length() != Math.min(size - offset, AdminApi.BACKUP_CHUNK_BYTES)) {
                    throw new IOException(
                            fileUrl + " returned " + chunk.length() + " bytes at offset " + offset + " of " + size);
                }
                output.write(chunk.array());
                chunkListener.accept(chunk.length());
            }
        }
    }
}
