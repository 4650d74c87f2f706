package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.InputFiles;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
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

    @Option(
            names = "--file",
            required = true,
            paramLabel = "FILE",
            description = "A UTF-8 file with the review, or - for standard input.")
    private @Nullable Path file;

    /** Returns {@code value}, unless it is blank, or starts like a JSON object and is none. */
    static String checkSyntax(String name, String value) {
        checkArgument(!value.isBlank(), "%s is empty; nothing was changed", name);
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
        return checkSyntax("the review", file == null ? requireNonNull(text) : readText(file));
    }

    private static String readText(Path file) throws IOException {
        try (Reader reader = new InputStreamReader(InputFiles.openInput(file), UTF_8.newDecoder())) {
            return reader.readAllAsString().replaceFirst("^\uFEFF", "").stripTrailing();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not valid UTF-8", e);
        }
    }
}
