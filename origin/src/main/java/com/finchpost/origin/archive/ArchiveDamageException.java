package com.finchpost.origin.archive;

import java.io.IOException;

/** A part of an archive is missing, altered or foreign. The message names the file and what it should hold. */
public final class ArchiveDamageException extends IOException {
    private static final long serialVersionUID = 1;

    public ArchiveDamageException(String message) {
        super(message);
    }

    ArchiveDamageException(String message, Throwable cause) {
        super(message, cause);
    }
}
