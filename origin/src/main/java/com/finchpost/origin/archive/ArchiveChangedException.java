package com.finchpost.origin.archive;

import java.io.IOException;
import java.nio.file.Path;

/** The archiver has deleted a file since a reader was opened. The archive is not damaged. */
public final class ArchiveChangedException extends IOException {
    private static final long serialVersionUID = 1;

    ArchiveChangedException(Path file) {
        super("the archiver deleted " + file + " during this command, which can be repeated");
    }
}
