package com.finchpost.files;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits JSON Lines input into bounded, non-blank lines. Parsing is a separate step, so that it can run on other
 * threads. Invalid input causes an {@link IllegalArgumentException} that names the line.
 */
public final class JsonLines {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final InputStream input;
    private final int maxLineBytes;
    private final byte[] buffer = new byte[256 * 1024];
    private final ByteWriter pendingLine = new ByteWriter();
    private int position;
    private int limit;
    private long lineNumber;

    /** A line without its line feed. {@code number} counts from 1 and includes blank lines. */
    public record Line(long number, Bytes content) {
        /** Decodes the line as {@code type} and applies {@code converter}, adding the line number to their errors. */
        public <T, R> R parse(Class<T> type, Function<T, R> converter) {
            try {
                return converter.apply(Json.decode(content.array(), type));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("line " + number + ": " + e.getMessage(), e);
            }
        }
    }

    /** Creates a reader of {@code input}, which the caller closes. */
    public JsonLines(InputStream input, int maxLineBytes) {
        this.input = input;
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the next non-blank line, or null at the end of the input. */
    public @Nullable Line readLine() throws IOException {
        while (fillBuffer()) {
            byte[] content = readThroughLineFeed();
            if (!isBlank(content)) {
                return new Line(lineNumber, Bytes.wrap(content));
            }
        }
        return null;
    }

    private byte[] readThroughLineFeed() throws IOException {
        lineNumber++;
        pendingLine.clear();
        while (fillBuffer()) {
            int end = position;
            while (end < limit && buffer[end] != '\n') {
                end++;
            }
            pendingLine.writeBytes(buffer, position, end - position);
            checkArgument(
                    pendingLine.size() <= maxLineBytes,
                    "line %s: longer than the limit of %s bytes (a value may have %s)",
                    lineNumber,
                    maxLineBytes,
                    Limits.MAX_VALUE_BYTES);
            position = end + 1;
            if (end < limit) {
                break;
            }
        }
        return pendingLine.toByteArray();
    }

    private boolean fillBuffer() throws IOException {
        if (position >= limit && limit >= 0) {
            position = 0;
            limit = input.read(buffer);
        }
        return position < limit;
    }

    private static boolean isBlank(byte[] content) {
        int mismatch = Arrays.mismatch(content, BYTE_ORDER_MARK);
        int index = mismatch < 0 || mismatch == BYTE_ORDER_MARK.length ? BYTE_ORDER_MARK.length : 0;
        while (index < content.length && (content[index] == ' ' || content[index] == '\t' || content[index] == '\r')) {
            index++;
        }
        return index == content.length;
    }
}
