package com.finchpost.cli.operator;

import com.finchpost.origin.archive.ArchiveKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command finds the key of an archive. */
final class ArchiveKeyOption {
    @Option(
            names = "--archive-key",
            paramLabel = "FILE",
            description = "The archive's key. Default: archive.key in the network's offline directory.")
    private @Nullable Path keyFile;

    /** Returns the option's file, or else the key in the first of {@code offlineDirectories} that has one. */
    Optional<Path> findKeyFile(List<Path> offlineDirectories) {
        return Optional.ofNullable(keyFile)
                .or(() -> offlineDirectories.stream()
                        .map(directory -> directory.resolve(ArchiveKey.FILE_NAME))
                        .filter(Files::exists)
                        .findFirst());
    }

    ArchiveKey readKey(List<Path> offlineDirectories) throws IOException {
        return ArchiveKey.readFile(findKeyFile(offlineDirectories)
                .orElseThrow(() -> new IllegalArgumentException(
                        "pass --archive-key FILE: found no " + ArchiveKey.FILE_NAME + " in an offline directory"
                                + (offlineDirectories.isEmpty() ? "" : " " + offlineDirectories))));
    }
}
