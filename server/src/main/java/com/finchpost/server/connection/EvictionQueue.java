package com.finchpost.server.connection;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The connections that have carried neither a lookup nor a request of a node or operator, oldest first. When connections
 * are scarce, each new one replaces one of these. Thread-safe.
 */
final class EvictionQueue {
    /** The time for a handshake and a first request on a long link. */
    private static final long MIN_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SequencedMap<Connection, Long> acceptNanosByConnection = new LinkedHashMap<>();

    synchronized void addConnection(Connection connection) {
        acceptNanosByConnection.put(connection, System.nanoTime());
    }

    synchronized void removeConnection(Connection connection) {
        acceptNanosByConnection.remove(connection);
    }

    synchronized void evictOldest() {
        Map.Entry<Connection, Long> oldest = acceptNanosByConnection.firstEntry();
        if (oldest != null && System.nanoTime() - oldest.getValue() > MIN_AGE_NANOS) {
            Connection connection = oldest.getKey();
            acceptNanosByConnection.remove(connection);
            connection.dispatcher.shedConnectionCount.increment();
            connection.channel.eventLoop().execute(connection::startDrain);
        }
    }
}
