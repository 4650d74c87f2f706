package com.finchpost.transport;

/** Observes one request. Its methods run on an event loop, so they must not block. */
public interface ProgressListener {
    ProgressListener NONE = new ProgressListener() {};

    /** The TCP connection that the request waits for is established. Not called for a connection through a proxy. */
    default void onConnected() {}

    /** The headers of the final response have arrived. */
    default void onResponseStarted() {}

    /** {@code byteCount} more bytes of the body have arrived. */
    default void onBodyReceived(int byteCount) {}
}
