package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.time.Duration;

/**
 * Observes a client's attempts, for diagnostics. Methods are called concurrently and must not block. An attempt that
 * loses a race is cancelled without a further call.
 */
public interface AttemptListener {
    AttemptListener NONE = new AttemptListener() {};

    /** What an attempt asks for. */
    enum Purpose {
        LOOKUP,
        TIME
    }

    default void onAttemptStarted(Purpose purpose, NodeAddress node) {}

    default void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {}

    default void onAttemptAccepted(Purpose purpose, NodeAddress node, Duration responseTime) {}
}
