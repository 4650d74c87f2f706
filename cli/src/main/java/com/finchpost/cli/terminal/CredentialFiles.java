package com.finchpost.cli.terminal;

import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.config.AdminConfig;
import java.io.IOException;
import java.nio.file.Path;

/** The {@code --config} of the commands that call the write or admin API. */
public final class CredentialFiles {
    private CredentialFiles() {}

    public static AdminConfig readCredential(Path file) throws IOException {
        try {
            return JsonFiles.readFile(file, AdminConfig.class);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    e.getMessage() + "; this command needs a credential file such as admin.json, not client.json", e);
        }
    }
}
