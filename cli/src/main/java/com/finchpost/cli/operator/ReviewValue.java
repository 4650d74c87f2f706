package com.finchpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A review's value, from an argument or a file. */
final class ReviewValue {
    @Option(
            names = "--value",
            required = true,
            paramLabel = "TEXT",
            description = "The review, usually JSON; see docs/moderator.md.")
    private @Nullable String text;

    @Option(names = "--file", required = true, paramLabel = "FILE", description = "A UTF-8 file that holds the review.")
    private @Nullable Path file;

    /** Returns {@code value}, unless it starts like a JSON object and is none. The extension would display its source. */
    static String checkSyntax(String name, String value) {
        try {
            if (value.stripLeading().startsWith("{")) {
                var _ = Json.decode(value.getBytes(UTF_8), Map.class);
            }
            return value;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    name + " starts with '{': " + e.getMessage() + "; nothing was changed", e);
        }
    }

    String readValue() throws IOException {
        try {
            return checkSyntax(
                    "the review",
                    file == null
                            ? requireNonNull(text)
                            : Files.readString(file).replaceFirst("^\uFEFF", "").stripTrailing());
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not valid UTF-8", e);
        }
    }
}
