package com.finchpost.server;

import java.util.concurrent.CompletableFuture;

/** A response body of unknown length. The server requests a chunk only after the previous one is written. */
@FunctionalInterface
public interface BodyStream {
    /**
     * Returns the next chunk, or an empty array at the end. Called on an event loop, so it must not block. A failure
     * resets the stream or connection, so that the client cannot mistake the body for complete.
     */
    CompletableFuture<byte[]> readChunk();

    /** Called once on an event loop, after the end, a failure or a disconnect. A chunk may still be pending. */
    default void close() {}
}
