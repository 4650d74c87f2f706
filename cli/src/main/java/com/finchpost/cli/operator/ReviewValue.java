package com.finchpost.cli.operator;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    String readValue() throws IOException {
        try {
            return file == null
                    ? requireNonNull(text)
                    : Files.readString(file).replaceFirst("^\uFEFF", "").stripTrailing();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not valid UTF-8", e);
        }
    }
}
