package com.finchpost.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports for servers whose addresses must be known before they start. */
public final class LoopbackPorts {
    // Below the ephemeral range, so that no outgoing connection takes a port before its server binds it.
    private static final int FIRST_PORT = 10_000;
    private static final int PORT_COUNT = 22_000;

    private static final AtomicInteger NEXT_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

    private LoopbackPorts() {}

    /** Returns a port that is free now, and that this process has not been given recently. */
    public static int findFreePort() {
        for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            int port = FIRST_PORT + Math.floorMod(NEXT_INDEX.getAndIncrement(), PORT_COUNT);
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return port;
            } catch (IOException _) {
                // The port is in use.
            }
        }
        throw new IllegalStateException("no loopback port from " + FIRST_PORT + " upward is free");
    }
}
