package com.finchpost.server.admission;

import com.finchpost.server.TrafficClass;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Offers Poisson traffic to the scheduler of a 40 Mbit/s uplink, on a simulated clock, and calls it as a server does. */
final class UplinkSimulation {
    static final int SECONDS = 60;

    private static final double UPLINK_BYTES_PER_SECOND = 5_000_000;
    private static final int STEPS_PER_SECOND = 20_000;

    /** The default of max_concurrent_requests, which also bounds the waiting requests that are not from browsers. */
    private static final int MAX_CONCURRENT_REQUESTS = 2048;

    /** Requests spread evenly over the client keys from {@code firstKey}. */
    static final class Source {
        final TrafficClass trafficClass;
        final int firstKey;
        final double requestsPerSecond;
        final int responseBytes;
        final long[] admittedCountsByClient;
        int handshakeBytes;
        int handlerMillis;
        boolean knownClient;

        /** Charged for each response and refusal. */
        int overheadBytes;

        /** The open connections of each address, among which its requests are spread. */
        int connectionCount = 1;

        long handshakeCount;
        long offeredCount;
        long admittedCount;
        long timelyCount;

        /** Of the responses and handshakes that started while the traffic lasted. */
        private long sentBytes;

        Source(TrafficClass trafficClass, int firstKey, int clientCount, double requestsPerSecond, int responseBytes) {
            this.trafficClass = trafficClass;
            this.firstKey = firstKey;
            this.admittedCountsByClient = new long[clientCount];
            this.requestsPerSecond = requestsPerSecond;
            this.responseBytes = responseBytes;
        }

        double getAdmittedRatio() {
            return (double) admittedCount / offeredCount;
        }

        /** Returns the share of the requests that were answered within 1 s. */
        double getTimelyRatio() {
            return (double) timelyCount / offeredCount;
        }

        double getUplinkShare() {
            return sentBytes / UPLINK_BYTES_PER_SECOND / SECONDS;
        }
    }

    private record Event(long dueNanos, long index, Runnable task) {}

    ServiceClass handshakeClass = ServiceClass.HANDSHAKE;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::index));
    private final Map<TrafficClass, FairQuota> quotas = new EnumMap<>(TrafficClass.class);
    private long nowNanos;
    private long endNanos;
    private long eventCount;
    private final UplinkScheduler uplink =
            new UplinkScheduler(40.0, () -> nowNanos, task -> scheduleTask(UplinkScheduler.TICK_NANOS, task));

    /** Offers the traffic for {@link #SECONDS}, and then runs until every request has its decision. */
    void runTraffic(Source... sources) {
        runTraffic(SECONDS, 1, sources);
    }

    void runTraffic(int seconds, long seed, Source... sources) {
        SplittableRandom random = new SplittableRandom(seed);
        endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
        while (nowNanos < endNanos) {
            advanceClock(nowNanos + 1_000_000_000 / STEPS_PER_SECOND);
            for (Source source : sources) {
                if (random.nextDouble() * STEPS_PER_SECOND < source.requestsPerSecond) {
                    source.offeredCount++;
                    int clientIndex = random.nextInt(source.admittedCountsByClient.length);
                    // Sources that share an address have connections of their own.
                    int connectionId = List.of(sources).indexOf(source) << 16 | random.nextInt(source.connectionCount);
                    new Call(source, clientIndex, connectionId).connect();
                }
            }
        }
        advanceClock(nowNanos + TimeUnit.SECONDS.toNanos(10));
    }

    long getQueueNanos() {
        return uplink.getQueueNanos();
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, task));
    }

    private void advanceClock(long targetNanos) {
        while (!events.isEmpty() && events.peek().dueNanos() <= targetNanos) {
            Event event = events.remove();
            nowNanos = event.dueNanos();
            event.task().run();
        }
        nowNanos = targetNanos;
    }

    private final class Call {
        private final Source source;
        private final int clientIndex;
        private final Ticket ticket;
        private final FairQuota quota;
        private final int quotaKey;
        private final long startNanos = nowNanos;

        Call(Source source, int clientIndex, int connectionId) {
            this.source = source;
            this.clientIndex = clientIndex;
            ticket = new Ticket(
                    ServiceClass.of(source.trafficClass),
                    source.firstKey + clientIndex,
                    connectionId,
                    source.knownClient);
            quotaKey = Hashing.murmur3_32_fixed().hashInt(ticket.clientKey).asInt();
            quota = quotas.computeIfAbsent(
                    source.trafficClass,
                    key -> new FairQuota(
                            key.isUsedByBrowsers()
                                    ? Integer.MAX_VALUE
                                    : MAX_CONCURRENT_REQUESTS * (key == TrafficClass.SYNC ? 16L : 1L)));
        }

        void connect() {
            var handshake = new Ticket(
                    source.knownClient ? ServiceClass.KNOWN_HANDSHAKE : handshakeClass,
                    ticket.clientKey,
                    ticket.connectionId,
                    source.knownClient);
            submitWork(listener -> uplink.submitHandshake(handshake, source.handshakeBytes, listener), admitted -> {
                if (admitted) {
                    source.handshakeCount++;
                    recordSent(source.handshakeBytes);
                    sendRequest();
                }
            });
        }

        private void sendRequest() {
            if (uplink.causesExcessOverhead(ticket)) {
                return;
            }
            if (!quota.tryAcquire(quotaKey, 1)) {
                chargeOverhead();
                return;
            }
            submitWork(listener -> uplink.submitRequest(ticket, listener), admitted -> {
                if (admitted) {
                    scheduleTask(TimeUnit.MILLISECONDS.toNanos(source.handlerMillis), this::sendResponse);
                } else {
                    finishCall(false);
                }
            });
        }

        private void sendResponse() {
            submitWork(listener -> uplink.submitResponse(ticket, source.responseBytes, listener), this::finishCall);
        }

        private void finishCall(boolean admitted) {
            if (admitted) {
                source.admittedCount++;
                source.admittedCountsByClient[clientIndex]++;
                source.timelyCount += nowNanos - startNanos <= TimeUnit.SECONDS.toNanos(1) ? 1 : 0;
                recordSent(source.responseBytes);
            }
            chargeOverhead();
            uplink.releaseTicket(ticket);
            quota.release(quotaKey, 1);
        }

        private void chargeOverhead() {
            if (source.overheadBytes > 0 && !uplink.causesExcessOverhead(ticket)) {
                uplink.chargeOverhead(ticket, source.overheadBytes);
            }
        }

        private void recordSent(int byteCount) {
            source.sentBytes += nowNanos <= endNanos ? byteCount : 0;
        }

        private void submitWork(Predicate<AdmissionListener> submitter, AdmissionListener continuation) {
            if (submitter.test(admitted -> scheduleTask(0, () -> continuation.onDecision(admitted)))) {
                continuation.onDecision(true);
            }
        }
    }
}
