/**
 * The HTTP endpoint that mirrors and origin nodes share. A node creates an {@link com.finchpost.server.HttpServer}, and
 * adds each route to its {@link com.finchpost.server.Router} with a {@link com.finchpost.server.TrafficClass}. A handler
 * receives a complete request and returns a future of an immutable response; it never sees the HTTP version.
 *
 * <p>Every client is untrusted. {@code connection} parses and writes, {@code admission} decides what is served and charges
 * each client for its memory and bytes, and {@code tls} supplies certificates. See docs/design/overload.md.
 */
package com.finchpost.server;
