package com.finchpost.transport;

import java.time.Duration;

/** An established connection of a {@link ConnectionPool}, confined to the pool's event loop. */
interface ClientConnection {
    /** How long a connection without requests stays open. */
    Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    /** Returns whether {@link #send} may be called now. */
    boolean isAvailable();

    /** Returns false while the peer is suspected dead or has announced that it closes. */
    boolean isHealthy();

    void send(Call call);

    /** Closes the socket without waiting for calls in progress. */
    void disconnect();
}
