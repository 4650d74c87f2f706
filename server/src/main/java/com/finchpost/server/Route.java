package com.finchpost.server;

/**
 * An entry of a {@link Router}.
 *
 * @param path starts with a slash; a segment of the form {@code {name}} matches any non-empty segment, as in OpenAPI
 * @param maxBodyBytes a larger request body is refused with status 413
 */
public record Route(String method, String path, TrafficClass trafficClass, int maxBodyBytes) {}
