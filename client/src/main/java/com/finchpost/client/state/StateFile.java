package com.finchpost.client.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.codec.Json;
import com.google.common.base.Strings;
import com.google.common.collect.MapMaker;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;

/** A JSON file that threads and processes replace atomically and durably, under an exclusive lock. */
public final class StateFile {
    /** File locks belong to a process, so its threads need a lock of their own, whichever client they serve. */
    private static final ConcurrentMap<Path, Semaphore> PROCESS_LOCKS =
            new MapMaker().weakValues().makeMap();

    private final Path path;

    private StateFile(Path path) {
        this.path = path;
    }

    /** Creates the parent directory and resolves symbolic links, so that all names of a file share one lock. */
    public static StateFile open(Path path) throws IOException {
        if (Files.exists(path)) {
            if (!Files.isRegularFile(path)) {
                throw new IOException("state file " + path + " is not a regular file");
            }
            return new StateFile(path.toRealPath());
        }
        Path directory = requireNonNull(path.toAbsolutePath().getParent());
        DurableFiles.createDirectories(directory);
        return new StateFile(directory.toRealPath().resolve(path.getFileName()));
    }

    /** Returns the user's state file for {@code networkId}. It is not in a cache directory, which may be cleared. */
    public static Path resolveDefaultPath(String networkId) {
        String stateHome = System.getenv("XDG_STATE_HOME");
        Path directory = Strings.isNullOrEmpty(stateHome)
                ? Path.of(System.getProperty("user.home"), ".local", "state")
                : Path.of(stateHome);
        return directory.resolve("finchpost", URLEncoder.encode(networkId, UTF_8) + ".json");
    }

    /** Returns the file whose name is this one's followed by {@code suffix}. */
    StateFile resolveSibling(String suffix) {
        return new StateFile(path.resolveSibling(path.getFileName() + suffix));
    }

    /** Blocks until the caller has the exclusive lock. Any thread may close the result, once. */
    Closeable acquireLock() throws IOException {
        Semaphore processLock = PROCESS_LOCKS.computeIfAbsent(path, _ -> new Semaphore(1, true));
        processLock.acquireUninterruptibly();
        Closer lock = Closer.create();
        lock.register(processLock::release);
        try {
            // The lock is on a separate file, because the state file is replaced by renaming.
            var _ = lock.register(FileChannel.open(resolveSibling(".lock").path, CREATE, WRITE))
                    .lock();
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Returns the contents, or empty if the file is missing or has no bytes, as after {@code mktemp}. */
    <T> Optional<T> readValue(Class<T> type) throws IOException {
        try {
            byte[] json = Files.readAllBytes(path);
            return json.length == 0 ? Optional.empty() : Optional.of(Json.decode(json, type));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IllegalArgumentException e) {
            throw createInvalidException(String.valueOf(e.getMessage()));
        }
    }

    /** Replaces the contents. The caller holds the lock. */
    void writeValue(Object value) throws IOException {
        DurableFiles.writePrivateFile(path, Json.encode(value));
    }

    IOException createInvalidException(String cause) {
        return new IOException("state file " + path + " is not usable: " + cause
                + ". Use another file, or delete this one to discard its version floor");
    }
}
