package com.finchpost.origin.archive;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * A writer's exclusive lock on an archive's directory. Nothing else in the process may open the lock file, because closing
 * any descriptor of it releases the lock.
 */
final class ArchiveLock implements AutoCloseable {
    private final Path file;
    private final FileChannel channel;

    /** The device and inode, which no other file can have while {@code channel} is open. */
    private final Object fileKey;

    ArchiveLock(Path directory) throws IOException {
        file = directory.resolve("lock");
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            fileKey = readFileKey();
            if (channel.tryLock() == null) {
                throw new IOException("the archive " + directory + " is in use by another archiver");
            }
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** Returns whether the directory's path still leads to the locked file. A mount, rename or deletion ends that. */
    boolean isHeld() throws IOException {
        try {
            return fileKey.equals(readFileKey());
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Throws unless {@link #isHeld}. */
    void checkHeld() throws IOException {
        if (!isHeld()) {
            throw new IOException(
                    file
                            + " is no longer the file that this archiver locked: its directory was mounted over, moved or deleted");
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private Object readFileKey() throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }
}
