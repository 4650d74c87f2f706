package com.finchpost.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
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

    @Test
    void unwritableLockFileExcludesASecondProcessUntilItIsReleased(@TempDir Path dataDirectory) throws IOException {
        Files.createDirectory(dataDirectory.resolve("lock"));

        try (Closer resources = Closer.create()) {
            MirrorNode.lockDataDirectory(dataDirectory, resources);

            assertThat(lockInChildProcess(dataDirectory)).contains("another mirror is running in " + dataDirectory);
        }
        assertThat(lockInChildProcess(dataDirectory)).endsWith("locked");
    }

    private static String lockInChildProcess(Path dataDirectory) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LockProgram.class.getName(),
                        dataDirectory.toString())
                .redirectErrorStream(true)
                .start();
        try (var output = process.inputReader(UTF_8)) {
            return output.readAllAsString();
        }
    }

    static final class LockProgram {
        private LockProgram() {}

        public static void main(String[] arguments) throws IOException {
            MirrorNode.lockDataDirectory(Path.of(arguments[0]), Closer.create());
            System.out.print("locked");
        }
    }
}
