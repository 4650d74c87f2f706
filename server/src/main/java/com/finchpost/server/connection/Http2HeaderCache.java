package com.finchpost.server.connection;

import com.finchpost.server.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Converts response headers for one connection. Consecutive responses nearly always have the same headers, and HPACK
 * finds an {@link AsciiString} by its cached hash, where it would hash and compare a String by character.
 */
final class Http2HeaderCache {
    private Map<String, String> source = Map.of();
    private AsciiString[] namesAndValues = {};

    Http2Headers convertHeaders(Response response) {
        if (!source.equals(response.getHeaders())) {
            source = response.getHeaders();
            namesAndValues = source.entrySet().stream()
                    .flatMap(header -> Stream.of(header.getKey(), header.getValue()))
                    .map(AsciiString::of)
                    .toArray(AsciiString[]::new);
        }
        AsciiString[] fields = namesAndValues;
        if (response.getBodyStream() == null && response.getStatus() != 204) {
            fields = Arrays.copyOf(fields, fields.length + 2);
            fields[fields.length - 2] = HttpHeaderNames.CONTENT_LENGTH;
            fields[fields.length - 1] = AsciiString.of(Integer.toString(response.getContentLength()));
        }
        return ReadOnlyHttp2Headers.serverHeaders(
                false, HttpResponseStatus.valueOf(response.getStatus()).codeAsText(), fields);
    }
}
