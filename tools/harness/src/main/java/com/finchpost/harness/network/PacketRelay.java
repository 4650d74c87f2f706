package com.finchpost.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.net.InetAddresses;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Writes the packets of one {@link TunQueue} back to it after their link's delay, unless they are lost. It allocates
 * nothing per packet, so that no garbage collection delays one.
 */
final class PacketRelay {
    static final int MTU = 1500;
    static final long LATE_THRESHOLD_MILLIS = 2;

    private static final ValueLayout.OfInt IP_ADDRESS = JAVA_INT.withOrder(ByteOrder.BIG_ENDIAN);
    private static final int PROTOCOL_OFFSET = 9;
    private static final int SOURCE_OFFSET = 12;
    private static final int DESTINATION_OFFSET = 16;
    private static final int TCP = 6;
    private static final int UDP = 17;
    private static final int TCP_DATA_OFFSET = 12;
    private static final int TCP_FLAGS_OFFSET = 13;
    private static final int TCP_SYN = 2;
    private static final int MAX_READS_BETWEEN_DELIVERIES = 32;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The relay's own errors, over all queues. With many, a measurement does not describe the configured links. */
    record Counters(LongAdder delivered, LongAdder late, LongAdder overflowed) {
        Counters() {
            this(new LongAdder(), new LongAdder(), new LongAdder());
        }
    }

    private final TunQueue device;
    private final Counters counters;
    private final RoundTripCounter roundTripCounter;
    private final MemorySegment packet = Arena.global().allocate(MTU, Integer.BYTES);
    private final DelayLine regionalLine = new DelayLine();
    private final DelayLine remoteLine = new DelayLine();
    private final DelayLine regionalAccessLine = new DelayLine();
    private final DelayLine remoteAccessLine = new DelayLine();
    private final SplittableRandom random = new SplittableRandom();
    private volatile LinkConditions conditions = LinkConditions.REFERENCE;
    private volatile int[] unreachableAddresses = {};

    PacketRelay(TunQueue device, Counters counters, RoundTripCounter roundTripCounter) {
        this.device = device;
        this.counters = counters;
        this.roundTripCounter = roundTripCounter;
    }

    void setConditions(LinkConditions value) {
        unreachableAddresses = value.unreachableHosts().stream()
                .mapToInt(host -> InetAddresses.coerceToInteger(InetAddresses.forString(host)))
                .sorted()
                .toArray();
        conditions = value;
    }

    /** Never returns normally. */
    void relayPackets() throws Throwable {
        TunQueue.raiseThreadPriority();
        while (true) {
            long timeoutNanos = Math.min(
                    Math.min(regionalLine.deliverDuePackets(), remoteLine.deliverDuePackets()),
                    Math.min(regionalAccessLine.deliverDuePackets(), remoteAccessLine.deliverDuePackets()));
            if (!readPackets()) {
                device.waitForPacket(timeoutNanos);
            }
        }
    }

    /** Returns whether any packet was waiting. */
    private boolean readPackets() throws Throwable {
        for (int count = 0; count < MAX_READS_BETWEEN_DELIVERIES; count++) {
            int length = device.readPacket(packet.address(), MTU);
            if (length < 0) {
                return count > 0;
            }
            routePacket(length);
        }
        return true;
    }

    private void routePacket(int length) {
        LinkConditions current = conditions;
        int source = packet.get(IP_ADDRESS, SOURCE_OFFSET);
        int destination = packet.get(IP_ADDRESS, DESTINATION_OFFSET);
        if (isUnreachable(source)
                || isUnreachable(destination)
                || (current.blockUdp() && packet.get(JAVA_BYTE, PROTOCOL_OFFSET) == UDP)
                || random.nextDouble(100) < current.lossPercent()) {
            return;
        }
        boolean hasClient = EmulatedAddresses.isClientAddress(source) || EmulatedAddresses.isClientAddress(destination);
        int accessMillis = hasClient ? current.accessMillis() : 0;
        int stamp = EmulatedAddresses.isClientAddress(source)
                ? roundTripCounter.stampRequest()
                : hasClient && !isBareAcknowledgment(length) ? roundTripCounter.stampResponse() : 0;
        if (EmulatedAddresses.isSameRegion(source, destination)) {
            (hasClient ? regionalAccessLine : regionalLine)
                    .addPacket(length, current.roundTrips().regionalMillis() + accessMillis, stamp);
        } else {
            (hasClient ? remoteAccessLine : remoteLine)
                    .addPacket(length, current.roundTrips().remoteMillis() + accessMillis, stamp);
        }
    }

    /** Returns whether the packet is a TCP segment with neither SYN nor data. */
    private boolean isBareAcknowledgment(int length) {
        if (packet.get(JAVA_BYTE, PROTOCOL_OFFSET) != TCP) {
            return false;
        }
        int ipHeaderLength = 4 * (packet.get(JAVA_BYTE, 0) & 0xf);
        int tcpHeaderLength = 4 * (packet.get(JAVA_BYTE, ipHeaderLength + TCP_DATA_OFFSET) >> 4 & 0xf);
        return length == ipHeaderLength + tcpHeaderLength
                && (packet.get(JAVA_BYTE, ipHeaderLength + TCP_FLAGS_OFFSET) & TCP_SYN) == 0;
    }

    private boolean isUnreachable(int address) {
        return Arrays.binarySearch(unreachableAddresses, address) >= 0;
    }

    /** A ring buffer of packets that have the same delay, and are therefore due in the order of their arrival. */
    private final class DelayLine {
        private static final int CAPACITY = 1 << 14;

        private final MemorySegment packets = Arena.global().allocate((long) CAPACITY * MTU);
        private final int[] lengths = new int[CAPACITY];
        private final int[] stamps = new int[CAPACITY];
        private final long[] dueNanos = new long[CAPACITY];
        private int firstIndex;
        private int size;

        void addPacket(int length, int roundTripMillis, int stamp) {
            if (size == CAPACITY) {
                counters.overflowed().increment();
                return;
            }
            int index = (firstIndex + size++) % CAPACITY;
            MemorySegment.copy(packet, 0, packets, (long) index * MTU, length);
            lengths[index] = length;
            stamps[index] = stamp;
            dueNanos[index] = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(roundTripMillis) / 2;
        }

        /** Returns the time until the next packet is due. */
        long deliverDuePackets() throws Throwable {
            for (; size > 0; size--, firstIndex = (firstIndex + 1) % CAPACITY) {
                long latenessNanos = System.nanoTime() - dueNanos[firstIndex];
                if (latenessNanos < 0) {
                    return -latenessNanos;
                }
                if (latenessNanos > TimeUnit.MILLISECONDS.toNanos(LATE_THRESHOLD_MILLIS)) {
                    counters.late().increment();
                }
                roundTripCounter.recordDelivery(stamps[firstIndex]);
                boolean accepted = device.writePacket(packets.address() + (long) firstIndex * MTU, lengths[firstIndex]);
                (accepted ? counters.delivered() : counters.overflowed()).increment();
            }
            return IDLE_TIMEOUT_NANOS;
        }
    }
}
