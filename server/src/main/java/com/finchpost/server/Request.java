package com.finchpost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.transport.MemoryAccount;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A complete incoming request. It holds no pooled memory, so any thread may keep it.
 *
 * @param path percent-encoded, as received
 * @param query the text after the question mark, percent-encoded; empty if there is none
 * @param clientAddress the peer's address, or the one that the trusted reverse proxy reports
 * @param memory charged for the head and body. A handler charges it before it allocates more than a few kilobytes. When
 *     the handler completes, the length of its response replaces those charges
 */
@SuppressWarnings("ArrayRecordComponent")
public record Request(
        String method,
        String path,
        String query,
        HeaderLookup headers,
        byte[] body,
        InetAddress clientAddress,
        Map<String, String> pathParameters,
        MemoryAccount memory) {
    /** Read access to the codec's header fields, which avoids copying them for each request. */
    @FunctionalInterface
    public interface HeaderLookup {
        @Nullable
        CharSequence get(String lowerCaseName);

        /** Combines the lines of one field, as RFC 9110, section 5.3, defines. */
        static @Nullable CharSequence joinLines(List<? extends CharSequence> lines) {
            return switch (lines.size()) {
                case 0 -> null;
                case 1 -> lines.getFirst();
                default -> String.join(", ", lines);
            };
        }
    }

    /** Returns a request from loopback for {@code target} (path and query), to call a handler directly. */
    public static Request of(String method, String target, byte[] body) {
        int separator = target.indexOf('?');
        return new Request(
                method,
                separator < 0 ? target : target.substring(0, separator),
                separator < 0 ? "" : target.substring(separator + 1),
                name -> null,
                body,
                InetAddress.getLoopbackAddress(),
                Map.of(),
                MemoryAccount.UNLIMITED);
    }

    public Request withQuery(String query) {
        return new Request(method, path, query, headers, body, clientAddress, pathParameters, memory);
    }

    public Request withBody(byte[] body) {
        return new Request(method, path, query, headers, body, clientAddress, pathParameters, memory);
    }

    /** Returns the value of a header. Repeated lines are joined with commas. */
    public @Nullable String getHeader(String name) {
        CharSequence value = headers.get(name.toLowerCase(Locale.ROOT));
        return value == null ? null : value.toString();
    }

    public String getBodyText() {
        return new String(body, UTF_8);
    }

    /** Returns the decoded value of the route's {@code {name}} segment. It may contain a slash. */
    public String getPathParameter(String name) {
        return decodeValue(name, requireNonNull(pathParameters.get(name), name));
    }

    /** Returns the decoded first value of a query parameter. */
    public @Nullable String getParameter(String name) {
        for (int start = 0; start < query.length(); ) {
            int separator = query.indexOf('&', start);
            int end = separator < 0 ? query.length() : separator;
            int nameEnd = start + name.length();
            if (query.startsWith(name, start) && (nameEnd == end || query.charAt(nameEnd) == '=')) {
                return decodeValue(name, query.substring(Math.min(nameEnd + 1, end), end));
            }
            start = end + 1;
        }
        return null;
    }

    /** Returns a query parameter, or throws an {@link HttpException} with status 400 that names it. */
    public String requireParameter(String name) {
        String value = getParameter(name);
        if (value == null) {
            throw new HttpException(400, "parameter " + name + " is missing");
        }
        return value;
    }

    /** Returns a non-negative integer parameter, or throws an {@link HttpException} with status 400. */
    public long requireLongParameter(String name) {
        return parseLong(name, requireParameter(name));
    }

    /** Like {@link #requireLongParameter}, but returns {@code defaultValue} if the parameter is absent. */
    public long getLongParameter(String name, long defaultValue) {
        String value = getParameter(name);
        return value == null ? defaultValue : parseLong(name, value);
    }

    /** Omits the query and the client's address, so that no log can reveal a lookup. */
    @Override
    public String toString() {
        return method + " " + path;
    }

    private static long parseLong(String name, String text) {
        Long value = Longs.tryParse(text);
        if (value == null || value < 0) {
            throw new HttpException(400, "parameter " + name + " must be an integer from 0 to 2^63 - 1");
        }
        return value;
    }

    private static String decodeValue(String name, String value) {
        try {
            return value.indexOf('%') < 0 && value.indexOf('+') < 0 ? value : QueryStringDecoder.decodeComponent(value);
        } catch (IllegalArgumentException e) {
            throw new HttpException(400, "parameter " + name + " has invalid percent-encoding");
        }
    }
}
