package com.finchpost.files;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An owner-only directory for a copy of records that must not outlive an unfinished command. It is deleted when it is
 * closed and when a signal ends the process. After SIGKILL or a power loss, the next one in the same parent deletes it.
 */
public final class StagingDirectory implements AutoCloseable {
    private static final String PREFIX = "finchpost-partial-";
    private static final String LOCK_FILE_NAME = "lock";
    private static final String CONTENT_NAME = "content";

    /**
     * The names of this process's directories. Probing their lock would release it, as closing any descriptor of a file
     * does.
     */
    private static final Set<String> OPEN_NAMES = ConcurrentHashMap.newKeySet();

    /** The JVM runs shutdown hooks concurrently, and one directory can be inside another. */
    private static final Object EXIT_LOCK = new Object();

    private final Path root;
    private final Path contentDirectory;
    private final FileChannel lockFile;
    private final Thread shutdownHook = new Thread(this::deleteOnExit);

    public StagingDirectory(Path parent) throws IOException {
        DurableFiles.createDirectories(parent);
        deleteAbandonedDirectories(parent);
        root = Files.createTempDirectory(parent, PREFIX);
        OPEN_NAMES.add(String.valueOf(root.getFileName()));
        lockFile = FileChannel.open(root.resolve(LOCK_FILE_NAME), CREATE_NEW, WRITE);
        lockFile.lock();
        // It stays owner-only after it is moved.
        contentDirectory = Files.createDirectory(
                root.resolve(CONTENT_NAME),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public Path getPath() {
        return contentDirectory;
    }

    /** Makes the content durable as {@code target}, which must be on the same file system. */
    public synchronized void moveTo(Path target) throws IOException {
        DurableFiles.syncTree(contentDirectory);
        DurableFiles.renamePath(contentDirectory, target);
    }

    /**
     * Like {@link #moveTo}, into the parent, which can have other files. A signal waits for the last rename, that of
     * {@code lastPath} in the content. An incomplete merge is reverted when this directory is deleted.
     */
    public synchronized void mergeIntoParent(Path lastPath) throws IOException {
        DurableFiles.syncTree(contentDirectory);
        createJournal(root).mergeEntries(lastPath);
    }

    private static MergeJournal createJournal(Path root) {
        return new MergeJournal(root.resolve("merge.properties"), root.resolve(CONTENT_NAME), root.resolveSibling("."));
    }

    @Override
    public void close() throws IOException {
        deleteRoot();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The process is exiting, and the hook finds nothing to delete.
        }
    }

    private void deleteOnExit() {
        try {
            synchronized (EXIT_LOCK) {
                deleteRoot();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void deleteRoot() throws IOException {
        try (lockFile) {
            createJournal(root).revertIncompleteMerge();
            if (Files.exists(contentDirectory)) {
                // Under another name, a thread that still writes cannot add files. The lock file is deleted last.
                DurableFiles.deleteRecursively(Files.move(contentDirectory, root.resolve("deleted")));
            }
            DurableFiles.deleteRecursively(root);
        } finally {
            OPEN_NAMES.remove(String.valueOf(root.getFileName()));
        }
    }

    /** Deletes what killed commands have left in {@code parent}, if that exists. */
    public static void deleteAbandonedDirectories(Path parent) throws IOException {
        if (!Files.isDirectory(parent)) {
            return;
        }
        try (DirectoryStream<Path> candidates = Files.newDirectoryStream(parent, PREFIX + "*")) {
            for (Path candidate : candidates) {
                if (!OPEN_NAMES.contains(String.valueOf(candidate.getFileName()))
                        && Files.isWritable(candidate)
                        && isAbandoned(candidate)) {
                    createJournal(candidate).revertIncompleteMerge();
                    DurableFiles.deleteRecursively(candidate);
                }
            }
        }
    }

    private static boolean isAbandoned(Path candidate) throws IOException {
        try (FileChannel channel = FileChannel.open(candidate.resolve(LOCK_FILE_NAME), WRITE)) {
            return channel.tryLock() != null;
        } catch (NoSuchFileException | OverlappingFileLockException _) {
            return false;
        }
    }
}
