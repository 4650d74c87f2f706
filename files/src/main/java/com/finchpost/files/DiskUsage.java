package com.finchpost.files;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import java.io.File;
import java.nio.file.Path;

/** Measures directories that are in use. */
public final class DiskUsage {
    private DiskUsage() {}

    /** Returns the size of all files under {@code directory}. One that is deleted meanwhile counts as empty. */
    public static long measureBytes(Path directory) {
        return Streams.stream(Files.fileTraverser().breadthFirst(directory.toFile()))
                .filter(File::isFile)
                .mapToLong(File::length)
                .sum();
    }
}
