package com.finchpost.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingDirectoryTest {
    @TempDir
    private Path target;

    @Test
    void mergeThatStopsBetweenItsRenamesLeavesNothingInTheTarget() throws IOException {
        Path certificate =
                Files.createFile(Files.createDirectory(target.resolve("peer")).resolve("certificate"));

        startFailingMerge().close();

        assertThat(MoreFiles.listFiles(target)).containsExactly(target.resolve("peer"));
        assertThat(MoreFiles.listFiles(target.resolve("peer"))).containsExactly(certificate);
    }

    @Test
    void mergeOfAKilledProcessIsRevertedExceptForChangedEntries() throws IOException {
        try (StagingDirectory staging = startFailingMerge()) {
            // Under another name it is only unlocked, as by SIGKILL.
            Files.move(staging.getPath().getParent(), target.resolve("finchpost-partial-killed"));
        }
        assertThat(target.resolve("peer/file")).exists();
        Files.writeString(target.resolve("offline/file"), "the operator's own key");

        StagingDirectory.deleteAbandonedDirectories(target);

        assertThat(MoreFiles.listFiles(target)).containsExactly(target.resolve("offline"));
        assertThat(target.resolve("offline/file")).hasContent("the operator's own key");
    }

    @Test
    void anotherProcessKeepsBothDirectoriesOfThisOne() throws IOException, InterruptedException {
        try (StagingDirectory first = new StagingDirectory(target);
                StagingDirectory second = new StagingDirectory(target)) {
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            CleanupProgram.class.getName(),
                            target.toString())
                    .start();

            assertThat(process.waitFor()).isZero();
            assertThat(first.getPath()).exists();
            assertThat(second.getPath()).exists();
        }
    }

    static final class CleanupProgram {
        private CleanupProgram() {}

        public static void main(String[] arguments) throws IOException {
            StagingDirectory.deleteAbandonedDirectories(Path.of(arguments[0]));
        }
    }

    /** Returns a directory whose merge has stopped at its last rename. */
    private StagingDirectory startFailingMerge() throws IOException {
        StagingDirectory staging = new StagingDirectory(target);
        for (String name : List.of("offline", "origin", "peer")) {
            DurableFiles.writeFile(staging.getPath().resolve(name, "file"), new byte[1]);
        }
        Path conflictingFile = Files.createFile(target.resolve("origin"));
        assertThrows(
                IOException.class,
                () -> staging.mergeIntoParent(staging.getPath().resolve("origin/file")));
        Files.delete(conflictingFile);
        return staging;
    }
}
