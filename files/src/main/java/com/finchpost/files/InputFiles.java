package com.finchpost.files;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Input files that are named on a command line. */
public final class InputFiles {
    private InputFiles() {}

    /** Opens {@code file}, or standard input for {@code -}. */
    public static InputStream openInput(Path file) throws IOException {
        checkArgument(!Files.isDirectory(file), "%s is a directory; expected a file", file);
        return file.toString().equals("-") ? System.in : Files.newInputStream(file);
    }
}
