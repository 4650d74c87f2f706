package com.finchpost.client.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.codec.Json;
import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.collect.MapMaker;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;

/**
 * A JSON file that processes update by compare-and-swap, so that no pause of any of them can undo another's update.
 *
 * <p>A writer creates a file with a unique name in {@code FILE.pending}, deletes all others there, reads {@code FILE},
 * and renames its file over it. Of two writers, the later to create its file thus either reads what the earlier one
 * wrote, or makes the earlier one's rename fail.
 */
public final class StateFile {
    /** File locks belong to a process, so its threads need a lock of their own, whichever client they serve. */
    private static final ConcurrentMap<Path, Semaphore> PROCESS_LOCKS =
            new MapMaker().weakValues().makeMap();

    /** Longer than an {@link AcceptanceLock} retains the lock. */
    private static final Duration FILE_LOCK_TIMEOUT = Duration.ofSeconds(6);

    private static final Duration PROCESS_LOCK_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(2);

    private static final String INITIALIZED_SUFFIX = ".initialized";

    interface Update {
        /** Reads the file and returns its new contents. */
        Object computeValue() throws IOException;
    }

    private final Path path;

    /** Set while the file lock stays taken after a timeout, so that only one lookup waits for it. */
    private volatile boolean holderIsPaused;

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
        if (Files.isSymbolicLink(path)) {
            if (!Files.notExists(path)) {
                throw new IOException("state file " + path + " is a symbolic link that cannot be resolved");
            }
            return open(directory.resolve(Files.readSymbolicLink(path)));
        }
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

    /**
     * Takes a lock that avoids conflicts with other writers, or returns without it if a paused process holds it. Any
     * thread may close the result, once.
     */
    Closeable acquireLock() throws IOException {
        Semaphore processLock = PROCESS_LOCKS.computeIfAbsent(path, _ -> new Semaphore(1, true));
        if (!Uninterruptibles.tryAcquireUninterruptibly(processLock, PROCESS_LOCK_TIMEOUT)) {
            throw new IOException("state file %s is still locked by another thread after %s s"
                    .formatted(path, PROCESS_LOCK_TIMEOUT.toSeconds()));
        }
        Closer lock = Closer.create();
        lock.register(processLock::release);
        try {
            // The lock is on a separate file, because the state file is replaced by renaming.
            lockChannel(lock.register(FileChannel.open(resolveSibling(".lock").path, CREATE, READ, WRITE)));
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    private void lockChannel(FileChannel channel) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (channel.tryLock(0, 1, false) == null) {
            if (holderIsPaused || stopwatch.elapsed().compareTo(FILE_LOCK_TIMEOUT) > 0) {
                holderIsPaused = true;
                return;
            }
            Uninterruptibles.sleepUninterruptibly(LOCK_POLL_INTERVAL);
        }
        holderIsPaused = false;
    }

    /** Returns the contents, or empty if the file is missing, or has no bytes and was never updated, as after {@code mktemp}. */
    <T> Optional<T> readValue(Class<T> type) throws IOException {
        try {
            // Before the read, because another process can make the first update in between.
            boolean isInitialized = Files.exists(resolveSibling(INITIALIZED_SUFFIX).path);
            byte[] json = Files.readAllBytes(path);
            if (json.length == 0 && isInitialized) {
                throw createInvalidException("it was truncated to 0 bytes");
            }
            return json.length == 0 ? Optional.empty() : Optional.of(Json.decode(json, type));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IllegalArgumentException e) {
            throw createInvalidException(String.valueOf(e.getMessage()));
        }
    }

    /** Replaces the contents, whatever they are. */
    void writeValue(Object value) throws IOException {
        DurableFiles.writePrivateFile(path, Json.encode(value));
    }

    /** Durably replaces the contents with the result of {@code update}, which is repeated after a conflict. */
    void updateValue(Update update) throws IOException {
        Path directory = Files.createDirectories(resolveSibling(".pending").path);
        boolean isReplaced;
        do {
            isReplaced = tryReplaceValue(Files.createTempFile(directory, null, null), update);
        } while (!isReplaced);
        FileChannel.open(resolveSibling(INITIALIZED_SUFFIX).path, CREATE, WRITE).close();
    }

    private boolean tryReplaceValue(Path pendingFile, Update update) throws IOException {
        try {
            for (Path other : MoreFiles.listFiles(requireNonNull(pendingFile.getParent()))) {
                if (!other.equals(pendingFile)) {
                    Files.deleteIfExists(other);
                }
            }
            // Without CREATE, so that a deleted file does not come back.
            Files.write(pendingFile, Json.encode(update.computeValue()), WRITE);
            DurableFiles.syncPath(pendingFile);
            DurableFiles.renamePath(pendingFile, path);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } finally {
            Files.deleteIfExists(pendingFile);
        }
    }

    IOException createInvalidException(String cause) {
        return new IOException("state file " + path + " is not usable: " + cause
                + ". Use another file, or delete this one to discard its version floor");
    }
}
