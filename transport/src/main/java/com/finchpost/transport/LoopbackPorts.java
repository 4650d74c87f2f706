package com.finchpost.transport;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports for servers whose addresses must be known before they start. */
public final class LoopbackPorts {
    // Below the ephemeral range, so that no outgoing connection takes a port before its server binds it.
    // Above 10080, the highest port that browsers block.
    private static final int FIRST_PORT = 10_100;
    private static final int PORT_COUNT = 22_000;

    private static final AtomicInteger NEXT_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

    private static final int MAX_RESERVATION_COUNT = 256;

    /** A UDP socket with the same port number keeps other processes from selecting a port that has no server yet. */
    private static final Queue<DatagramSocket> RESERVATIONS = new ArrayDeque<>();

    private LoopbackPorts() {}

    /** Returns a port that is free now, and that no running process has been given recently. */
    public static int findFreePort() {
        for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            int port = FIRST_PORT + Math.floorMod(NEXT_INDEX.getAndIncrement(), PORT_COUNT);
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                reservePort(port);
                return port;
            } catch (IOException _) {
                // The port is in use.
            }
        }
        throw new IllegalStateException("no loopback port from " + FIRST_PORT + " upward is free");
    }

    private static synchronized void reservePort(int port) throws IOException {
        // On a second loopback address, so that the caller can still bind UDP on 127.0.0.1.
        RESERVATIONS.add(new DatagramSocket(port, InetAddress.ofLiteral("127.0.0.2")));
        if (RESERVATIONS.size() > MAX_RESERVATION_COUNT) {
            RESERVATIONS.remove().close();
        }
    }
}
