package com.finchpost.files;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Json;
import com.google.common.base.CaseFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.exc.StreamReadException;

/** Configuration and state files that hold one JSON record. */
public final class JsonFiles {
    private JsonFiles() {}

    /** Throws {@link IllegalArgumentException} naming the file, the member and the cause if the content is invalid. */
    public static <T> T readFile(Path file, Class<T> type) throws IOException {
        checkArgument(!Files.isDirectory(file), "%s is a directory; expected a JSON file", file);
        try {
            return Json.decode(Files.readAllBytes(file), type);
        } catch (IllegalArgumentException e) {
            String line = e.getCause() instanceof StreamReadException syntaxError && syntaxError.getLocation() != null
                    ? "line " + syntaxError.getLocation().getLineNr() + ": "
                    : "";
            // The kind of file exposes a client.json that was passed in place of an admin.json.
            String kind = CaseFormat.UPPER_CAMEL
                    .to(CaseFormat.LOWER_HYPHEN, type.getSimpleName())
                    .replace('-', ' ');
            throw new IllegalArgumentException(file + ": " + line + e.getMessage() + " (read as " + kind + ")", e);
        }
    }

    public static void writeFile(Path file, Object value) throws IOException {
        DurableFiles.writeFile(file, encodeFile(value));
    }

    public static void writePrivateFile(Path file, Object value) throws IOException {
        DurableFiles.writePrivateFile(file, encodeFile(value));
    }

    private static byte[] encodeFile(Object value) {
        return (Json.encodeIndented(value) + "\n").getBytes(UTF_8);
    }
}
