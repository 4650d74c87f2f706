package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files that hold a private key or a trust root. */
public final class KeyFiles {
    private KeyFiles() {}

    public static SigningKey readKey(Path file) throws IOException {
        try {
            return SigningKey.parsePrivate(Files.readString(file));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    /** Creates an owner-only file. It never overwrites one, which could destroy the only copy of a key. */
    public static void writeKey(Path file, SigningKey key) throws IOException {
        checkArgument(!Files.exists(file), "%s already exists", file);
        DurableFiles.writePrivateFile(file, (key.encodePrivate() + "\n").getBytes(UTF_8));
    }

    /** Reads a trust root that may still lack signatures. */
    public static TrustRoot readTrustRoot(Path file) throws IOException {
        try {
            return TrustRoot.decodePartiallySigned(
                    Files.readString(file).replace("\r\n", "\n").getBytes(UTF_8));
        } catch (VerificationException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }
}
