package com.finchpost.mirror;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryLockTest {
    /** Like a file on a read-only disk, a directory can be opened only for reading, even by the superuser. */
    @Test
    void unwritableLockFileIsStillLocked(@TempDir Path dataDirectory) throws IOException {
        Path lockPath = Files.createDirectory(dataDirectory.resolve("lock"));

        try (Closer resources = Closer.create();
                FileChannel other = FileChannel.open(lockPath)) {
            MirrorNode.lockDataDirectory(dataDirectory, resources);

            assertThatThrownBy(() -> other.tryLock(0, Long.MAX_VALUE, true))
                    .isInstanceOf(OverlappingFileLockException.class);
        }
    }
}
