package com.finchpost.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Configuration and state files that hold one JSON record. */
public final class JsonFiles {
    private JsonFiles() {}

    /** Throws {@link IllegalArgumentException} naming the file, the member and the cause if the content is invalid. */
    public static <T> T readFile(Path file, Class<T> type) throws IOException {
        try {
            return Json.decode(Files.readAllBytes(file), type);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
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
