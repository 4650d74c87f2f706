package com.finchpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.InputFiles;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A review's value, from an argument or a file. */
final class ReviewValue {
    @Option(
            names = "--value",
            required = true,
            paramLabel = "TEXT",
            description = "The review, usually JSON; see docs/guides/moderator.md.")
    private @Nullable String text;

    @Option(
            names = "--file",
            required = true,
            paramLabel = "FILE",
            description = "A UTF-8 file with the review, or - for standard input.")
    private @Nullable Path file;

    String readValue() throws IOException {
        return file == null ? requireNonNull(text) : readText(file);
    }

    private static String readText(Path file) throws IOException {
        try (Reader reader = new InputStreamReader(InputFiles.openInput(file), UTF_8.newDecoder())) {
            return reader.readAllAsString().replaceFirst("^\uFEFF", "").stripTrailing();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not valid UTF-8", e);
        }
    }
}
