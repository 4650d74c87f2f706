package com.finchpost.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.QueueTime;
import com.finchpost.transport.Headers;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An immutable response. Its body is the concatenation of arrays that it neither copies nor changes, so a cache can
 * share them among responses; they must not change afterwards. A response without a stream can be sent many times.
 *
 * <p>Every response starts with {@code Cache-Control: no-store} and the CORS headers that let any web page read it,
 * {@code Date}, {@code Retry-After} and the {@link QueueTime} included.
 */
public final class Response {
    private static final Map<String, String> BINARY_HEADERS = createHeaders("application/octet-stream");
    private static final Map<String, String> TEXT_HEADERS = createHeaders("text/plain; charset=utf-8");
    private static final Map<String, String> JSON_HEADERS = createHeaders("application/json");

    private final int status;
    private final Map<String, String> headers;
    private final byte[][] parts;
    private final @Nullable BodyStream stream;
    private final int contentLength;

    private Response(int status, Map<String, String> headers, @Nullable BodyStream stream, byte[]... parts) {
        checkArgument(status >= 200 && status <= 599, "status must be from 200 to 599, but is %s", status);
        this.status = status;
        this.headers = headers;
        this.parts = parts;
        this.stream = stream;
        int length = 0;
        for (byte[] part : parts) {
            length = Math.addExact(length, part.length);
        }
        this.contentLength = length;
    }

    /** Returns status 200 with an {@code application/octet-stream} body. */
    public static Response ofBinary(byte[]... parts) {
        return new Response(200, BINARY_HEADERS, null, parts);
    }

    public static Response ofBinary(List<byte[]> parts) {
        return ofBinary(parts.toArray(byte[][]::new));
    }

    public static Response of(int status, String contentType, byte[]... parts) {
        return new Response(status, createHeaders(contentType), null, parts);
    }

    public static Response ofText(int status, String text) {
        return new Response(status, TEXT_HEADERS, null, text.getBytes(UTF_8));
    }

    public static Response ofJson(int status, byte[] json) {
        return new Response(status, JSON_HEADERS, null, json);
    }

    public static Response ofJson(int status, String json) {
        return ofJson(status, json.getBytes(UTF_8));
    }

    public static Response ofNoContent() {
        return new Response(204, BINARY_HEADERS, null);
    }

    /** Returns a text response, normally of status 429 or 503, with {@code Retry-After}. */
    public static Response ofRetryAfter(int status, long retryAfterSeconds, String message) {
        return ofText(status, message + "\n").withHeader("retry-after", Long.toString(retryAfterSeconds));
    }

    /** Returns status 200 with a streamed body. */
    public static Response ofStream(String contentType, BodyStream stream) {
        return new Response(200, createHeaders(contentType), stream);
    }

    public Response withStatus(int status) {
        return new Response(status, headers, stream, parts);
    }

    /** Sets a header, replacing a default. The server sets {@code Date} and the framing headers. */
    public Response withHeader(String name, String value) {
        return new Response(status, Headers.copyWith(headers, name, value), stream, parts);
    }

    /** Replaces all headers by the immutable {@code headers}, whose names are in lower case. */
    public Response withHeaders(Map<String, String> headers) {
        return new Response(status, headers, stream, parts);
    }

    public Response withBody(byte[]... parts) {
        return new Response(status, headers, null, parts);
    }

    public CompletableFuture<Response> toFuture() {
        return CompletableFuture.completedFuture(this);
    }

    public int getStatus() {
        return status;
    }

    /** Returns the headers by lower-case name. */
    public Map<String, String> getHeaders() {
        return headers;
    }

    /** Returns the shared arrays of the body; none for a streamed body. */
    public List<byte[]> getParts() {
        return Arrays.asList(parts);
    }

    /** Returns the total length of {@link #getParts}. */
    public int getContentLength() {
        return contentLength;
    }

    /** Returns a copy of the concatenated {@link #getParts}. */
    public byte[] getBody() {
        return Bytes.concat(parts);
    }

    /** Returns a copy of {@code length} bytes of the body, which must have them, from {@code offset} on. */
    public byte[] copyRange(int offset, int length) {
        byte[] range = new byte[length];
        int partOffset = 0;
        for (byte[] part : parts) {
            int start = Math.max(offset, partOffset);
            int end = Math.min(offset + length, partOffset + part.length);
            if (start < end) {
                System.arraycopy(part, start - partOffset, range, start - offset, end - start);
            }
            partOffset += part.length;
        }
        return range;
    }

    public @Nullable BodyStream getBodyStream() {
        return stream;
    }

    private static Map<String, String> createHeaders(String contentType) {
        return Headers.copyWith(
                Map.of(
                        "access-control-allow-origin",
                        "*",
                        "access-control-expose-headers",
                        "date, retry-after, " + QueueTime.HEADER_NAME,
                        "cache-control",
                        "no-store"),
                "content-type",
                contentType);
    }
}
