package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import java.io.IOException;
import java.io.InputStream;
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
            return TrustRoot.decodePartiallySigned(readNote(file));
        } catch (VerificationException e) {
            throw new IllegalArgumentException(file + " is not a trust root in UTF-8: " + e.getMessage(), e);
        }
    }

    /** Reads a signed note, and normalizes the byte order mark, line endings and surrounding whitespace of an editor. */
    public static byte[] readNote(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            // CRLF can at most double the length of a valid note.
            String text = new String(input.readNBytes(2 * SignedNote.MAX_BYTES), UTF_8);
            return (text.replace("\uFEFF", "").replace("\r", "").strip() + "\n").getBytes(UTF_8);
        }
    }
}
