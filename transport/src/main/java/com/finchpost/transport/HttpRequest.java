package com.finchpost.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An outgoing request. The {@code body} array is not copied and must not change.
 *
 * @param url absolute, with its path and query already percent-encoded
 * @param headers with lower-case names
 * @param timeout for everything from name resolution to the last byte of the response; 10 s by default
 * @param maxResponseBytes limit of the response body; 1 MiB by default
 * @param memory a fork of it is charged for the response body while that arrives
 * @param bulk not null for a {@linkplain #asBulk bulk} request
 */
@SuppressWarnings("ArrayRecordComponent")
public record HttpRequest(
        String method,
        String url,
        Map<String, String> headers,
        byte[] body,
        Duration timeout,
        int maxResponseBytes,
        MemoryAccount memory,
        ProgressListener progress,
        @Nullable BulkOptions bulk) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    private static final int DEFAULT_MAX_RESPONSE_BYTES = 1 << 20;
    private static final int MAX_GET_PARAMETER_LENGTH = 6_000;

    /** The arguments of {@link #asBulk(Duration, int)}. */
    public record BulkOptions(Duration stallTimeout, int minConnectionLimit) {}

    public static HttpRequest get(String url) {
        return of("GET", url, new byte[0]);
    }

    public static HttpRequest post(String url, byte[] body) {
        return of("POST", url, body);
    }

    /** Returns a GET with the query string {@code parameters}, or a POST with that body if it is too long for a URL. */
    public static HttpRequest ofParameters(String url, String parameters) {
        return parameters.length() <= MAX_GET_PARAMETER_LENGTH
                ? get(url + "?" + parameters)
                : post(url, parameters.getBytes(US_ASCII)).withHeader("content-type", "text/plain");
    }

    public static HttpRequest of(String method, String url, byte[] body) {
        return new HttpRequest(
                method,
                url,
                Map.of(),
                body,
                DEFAULT_TIMEOUT,
                DEFAULT_MAX_RESPONSE_BYTES,
                MemoryAccount.UNLIMITED,
                ProgressListener.NONE,
                null);
    }

    public HttpRequest withHeader(String name, String value) {
        return new HttpRequest(
                method,
                url,
                Headers.copyWith(headers, name, value),
                body,
                timeout,
                maxResponseBytes,
                memory,
                progress,
                bulk);
    }

    public HttpRequest withTimeout(Duration timeout) {
        return new HttpRequest(method, url, headers, body, timeout, maxResponseBytes, memory, progress, bulk);
    }

    public HttpRequest withMaxResponseBytes(int maxResponseBytes) {
        return new HttpRequest(method, url, headers, body, timeout, maxResponseBytes, memory, progress, bulk);
    }

    public HttpRequest withMemory(MemoryAccount memory) {
        return new HttpRequest(method, url, headers, body, timeout, maxResponseBytes, memory, progress, bulk);
    }

    public HttpRequest withProgress(ProgressListener progress) {
        return new HttpRequest(method, url, headers, body, timeout, maxResponseBytes, memory, progress, bulk);
    }

    /**
     * Marks a request whose response may be large. On a link where one connection is slow, the response then arrives in
     * parts over several. The request also fails if the server sends none of the awaited data for {@code stallTimeout}, so
     * {@link #timeout} can be generous.
     */
    public HttpRequest asBulk(Duration stallTimeout) {
        return asBulk(stallTimeout, 1);
    }

    /** Also raises the lower bound of the endpoint's connection limit for good, which trades connections for latency. */
    public HttpRequest asBulk(Duration stallTimeout, int minConnectionLimit) {
        var options = new BulkOptions(stallTimeout, minConnectionLimit);
        return new HttpRequest(method, url, headers, body, timeout, maxResponseBytes, memory, progress, options);
    }

    /** Omits the path and headers, which hold queries and credentials. */
    @Override
    public String toString() {
        return method + " " + Endpoint.extractPrefix(url);
    }
}
