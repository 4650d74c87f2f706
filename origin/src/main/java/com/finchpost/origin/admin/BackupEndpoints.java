package com.finchpost.origin.admin;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Lets an operator download a checkpoint. It has hard links to the store's files, so creating one copies nothing. */
public final class BackupEndpoints {
    /** An abandoned checkpoint would keep deleted records on disk. */
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private final ReplicatedState state;
    private final Path directory;
    private final Map<String, Download> downloads = new ConcurrentHashMap<>();

    private record Download(AdminApi.Backup backup, long lastUseNanos) {}

    public BackupEndpoints(ReplicatedState state, Path directory) throws IOException {
        this.state = state;
        this.directory = directory;
        DurableFiles.deleteRecursively(directory);
        DurableFiles.createDirectories(directory);
    }

    public void registerRoutes(Router router, Executor executor) {
        router.post(
                AdminApi.BACKUPS_PATH, TrafficClass.OPERATIONS, 0, Handler.ofBlocking(executor, this::createBackup));
        router.get(
                AdminApi.BACKUPS_PATH + "/{id}/{file}",
                TrafficClass.OPERATIONS,
                Handler.ofBlocking(executor, this::readChunk));
        router.post(
                AdminApi.BACKUPS_PATH + "/{id}/release",
                TrafficClass.OPERATIONS,
                0,
                Handler.ofBlocking(executor, this::releaseBackup));
    }

    public void deleteIdleBackups() throws IOException {
        for (Download download : List.copyOf(downloads.values())) {
            if (System.nanoTime() - download.lastUseNanos() > IDLE_TIMEOUT.toNanos()
                    && downloads.remove(download.backup().id(), download)) {
                DurableFiles.deleteRecursively(
                        directory.resolve(download.backup().id()));
            }
        }
    }

    private Response createBackup(Request request) throws IOException, InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.ARCHIVER);
        state.machine().getStoreHealth().findProblem().ifPresent(problem -> {
            throw new HttpException(503, problem);
        });
        // Only a seal stores the committed entries, and a node of release 0.6.0 acknowledges a command before that.
        state.awaitSeal();
        String id = UUID.randomUUID().toString();
        state.requireStore().createCheckpoint(directory.resolve(id));
        Map<String, Long> fileSizes = new TreeMap<>();
        for (Path file : MoreFiles.listFiles(directory.resolve(id))) {
            fileSizes.put(file.getFileName().toString(), Files.size(file));
        }
        AdminApi.Backup backup = new AdminApi.Backup(id, fileSizes);
        downloads.put(id, new Download(backup, System.nanoTime()));
        return JsonBodies.createResponse(backup);
    }

    private Response releaseBackup(Request request) throws IOException, InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.ARCHIVER);
        Download download = downloads.remove(request.getPathParameter("id"));
        if (download != null) {
            DurableFiles.deleteRecursively(directory.resolve(download.backup().id()));
        }
        return Response.ofNoContent();
    }

    private Response readChunk(Request request) throws IOException, InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.ARCHIVER);
        Download download = downloads.computeIfPresent(
                request.getPathParameter("id"), (_, known) -> new Download(known.backup(), System.nanoTime()));
        String fileName = request.getPathParameter("file");
        Long fileSize = download == null ? null : download.backup().fileSizes().get(fileName);
        long offset = request.requireLongParameter("offset");
        if (download == null || fileSize == null || offset > fileSize) {
            throw new HttpException(404, "this node has no such backup, file or offset");
        }
        try (InputStream input =
                Files.newInputStream(directory.resolve(download.backup().id()).resolve(fileName))) {
            input.skipNBytes(offset);
            return Response.ofBinary(input.readNBytes(AdminApi.BACKUP_CHUNK_BYTES));
        }
    }
}
