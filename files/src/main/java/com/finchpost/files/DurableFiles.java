package com.finchpost.files;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;

/** File operations that survive a crash or power loss once they return. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Replaces {@code file} atomically, creating its directory if necessary. */
    public static void writeFile(Path file, byte[] content) throws IOException {
        replaceFile(file, content, "rw-r--r--");
    }

    /** Like {@link #writeFile}, for secrets: the content is never readable by another user. */
    public static void writePrivateFile(Path file, byte[] content) throws IOException {
        replaceFile(file, content, "rw-------");
    }

    /** Calls fsync on a file or directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Calls fsync on {@code root} and on everything under it. */
    public static void syncTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                syncPath(path);
            }
        }
    }

    /** Creates {@code directory} and its missing parents, and syncs each new entry. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }

    /** Deletes a file or directory tree, if it exists, without following symbolic links. */
    public static void deleteRecursively(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            syncPath(requireNonNull(path.toAbsolutePath().getParent()));
        }
    }

    /** Atomically renames a file or directory whose content is already durable, and makes the new name durable. */
    public static void renamePath(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(requireNonNull(target.toAbsolutePath().getParent()));
    }

    private static void replaceFile(Path file, byte[] content, String permissions) throws IOException {
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        createDirectories(directory);
        Path temporaryFile = Files.createTempFile(
                directory,
                "." + file.getFileName(),
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try {
            Files.write(temporaryFile, content);
            syncPath(temporaryFile);
            renamePath(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
