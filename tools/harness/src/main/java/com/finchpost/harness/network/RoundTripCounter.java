package com.finchpost.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Counts the clients' sequential round trips with a logical clock, so that processing time adds none. A client's packet
 * belongs to the round trip after that of the latest data delivered to a client, and a node's packet to that of the
 * latest packet delivered from a client.
 */
final class RoundTripCounter {
    private static final ValueLayout.OfInt COUNT_LAYOUT = JAVA_INT.withOrder(ByteOrder.BIG_ENDIAN);

    private final MemorySegment countSegment;
    private volatile int startedCount;
    private volatile int completedCount;

    /** @param countFile holds the number of completed round trips, as a big-endian 32-bit integer */
    RoundTripCounter(Path countFile) throws IOException {
        try (FileChannel channel = FileChannel.open(countFile, READ, WRITE)) {
            countSegment = channel.map(FileChannel.MapMode.READ_WRITE, 0, Integer.BYTES, Arena.global());
        }
    }

    /** Returns the positive stamp of a packet that a client sends now. */
    int stampRequest() {
        return completedCount + 1;
    }

    /** Returns the stamp of data that a node sends to a client now, which is negative or 0. */
    int stampResponse() {
        return -startedCount;
    }

    /** Must precede the packet's delivery. A {@code stamp} of 0 has no effect. */
    void recordDelivery(int stamp) {
        if (stamp > startedCount || -stamp > completedCount) {
            advanceCounts(stamp);
        }
    }

    private synchronized void advanceCounts(int stamp) {
        startedCount = Math.max(startedCount, stamp);
        completedCount = Math.max(completedCount, -stamp);
        countSegment.set(COUNT_LAYOUT, 0, completedCount);
    }
}
