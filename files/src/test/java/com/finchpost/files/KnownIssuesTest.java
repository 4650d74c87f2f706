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

/** Expected failures for the README's known issues. Each test passes only while its last assertion fails. */
class KnownIssuesTest {
    @Test
    void mergeThatStopsBetweenItsRenamesLeavesNothingInTheTarget(@TempDir Path target) throws IOException {
        List<Path> entries;
        try (StagingDirectory staging = new StagingDirectory(target)) {
            Files.createDirectory(staging.getPath().resolve("origin"));
            Files.createDirectory(staging.getPath().resolve("offline"));
            entries = MoreFiles.listFiles(staging.getPath());
            Files.createFile(target.resolve(entries.getLast().getFileName()));
            assertThrows(IOException.class, () -> staging.mergeInto(target));
        }
        Path firstEntry = target.resolve(entries.getFirst().getFileName());

        assertThrows(AssertionError.class, () -> assertThat(firstEntry).doesNotExist());
    }
}
