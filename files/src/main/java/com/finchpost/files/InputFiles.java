package com.finchpost.files;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;

/** Input files that are named on a command line. */
public final class InputFiles {
    private static final int SIGNATURE_BYTES = 8;

    /** Patterns for the first bytes, in hexadecimal. */
    private static final Map<String, String> COMPRESSION_SIGNATURES = Map.of(
            "gzip",
            "1f8b",
            "bzip2",
            "425a683.3141",
            "xz",
            "fd377a585a",
            "zstd",
            "28b52ffd",
            "lz4",
            "04224d18",
            "zip",
            "504b0304",
            "7z",
            "377abcaf");

    private InputFiles() {}

    /** Opens the UTF-8 text in {@code file}, or in standard input for {@code -}. */
    public static InputStream openInput(Path file) throws IOException {
        checkArgument(!Files.isDirectory(file), "%s is a directory; expected a file", file);
        var input = new PushbackInputStream(
                file.toString().equals("-") ? System.in : Files.newInputStream(file), SIGNATURE_BYTES);
        byte[] start = input.readNBytes(SIGNATURE_BYTES);
        input.unread(start);
        for (Map.Entry<String, String> format : COMPRESSION_SIGNATURES.entrySet()) {
            if (HexFormat.of().formatHex(start).matches(format.getValue() + ".*")) {
                input.close();
                throw new IllegalArgumentException(
                        file + " is compressed with " + format.getKey() + "; decompress it, or pipe its text to '-'");
            }
        }
        for (byte value : Arrays.copyOf(start, Math.min(start.length, 2))) {
            // UTF-16 starts with a byte order mark, which has 0xFF, or with an ASCII character, which has 0x00.
            if (value == 0 || value == (byte) 0xFF) {
                input.close();
                throw new IllegalArgumentException(file + " is UTF-16 or binary; expected UTF-8"
                        + " (in PowerShell, write it with Out-File -Encoding utf8)");
            }
        }
        return input;
    }
}
