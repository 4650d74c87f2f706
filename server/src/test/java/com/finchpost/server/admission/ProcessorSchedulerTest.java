package com.finchpost.server.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the scheduler on a simulated event loop, which serves 1,000 requests per second. */
class ProcessorSchedulerTest {
    private static final long REQUEST_NANOS = MILLISECONDS.toNanos(1);

    /** The part of a request's cost that a refusal does not save. */
    private static final long READ_NANOS = MICROSECONDS.toNanos(20);

    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private long timerDueNanos;
    private @Nullable Runnable timerTask;

    /** The cost that the handlers have left to the loop's later tasks. */
    private long deferredNanos;

    private int deferredPercent;

    private final ProcessorScheduler scheduler = new ProcessorScheduler(
            (task, delayNanos) -> {
                timerTask = task;
                timerDueNanos = nowNanos + delayNanos;
            },
            () -> nowNanos);

    private final class Source {
        final ServiceClass serviceClass;
        final double requestsPerSecond;
        final IntSupplier clientKeys;
        long nextArrivalNanos = nowNanos;
        int offeredCount;
        int timelyCount;
        int refusedCount;
        long maxWaitNanos;

        Source(ServiceClass serviceClass, double requestsPerSecond, int firstKey, int clientCount) {
            this.serviceClass = serviceClass;
            this.requestsPerSecond = requestsPerSecond;
            this.clientKeys = () -> firstKey + random.nextInt(clientCount);
        }

        void readRequests(long pollNanos) {
            while (nextArrivalNanos <= pollNanos) {
                long arrivalNanos = nextArrivalNanos;
                nextArrivalNanos += (long) (random.nextExponential() * 1e9 / requestsPerSecond);
                offeredCount++;
                nowNanos += READ_NANOS;
                AdmissionListener listener = admitted -> completeRequest(admitted, arrivalNanos);
                if (scheduler.submitWork(
                        new Ticket(serviceClass, clientKeys.getAsInt(), 0, false), listener, nowNanos)) {
                    listener.onDecision(true);
                }
            }
        }

        private void completeRequest(boolean admitted, long arrivalNanos) {
            long costNanos = admitted ? REQUEST_NANOS - READ_NANOS : 0;
            deferredNanos += costNanos * deferredPercent / 100;
            nowNanos += costNanos * (100 - deferredPercent) / 100;
            long waitNanos = nowNanos + deferredNanos - arrivalNanos;
            maxWaitNanos = Math.max(maxWaitNanos, waitNanos);
            timelyCount += admitted && waitNanos <= SECONDS.toNanos(1) ? 1 : 0;
            refusedCount += admitted ? 0 : 1;
        }
    }

    @ParameterizedTest
    @CsvSource({"2,0", "4,0", "8,0", "2,90", "4,90", "8,90"})
    void overloadIsAnsweredOrRefusedInTimeAndEndsWithTheLoad(int loadFactor, int deferredPercent) {
        this.deferredPercent = deferredPercent;
        runLoop(3, new Source(ServiceClass.CLIENT, 1000 * loadFactor, 0, 100_000));
        Source clients = new Source(ServiceClass.CLIENT, 1000 * loadFactor, 0, 100_000);
        Source writes = new Source(ServiceClass.WRITE, 20, 200_000, 1);
        runLoop(20, clients, writes);
        assertThat(clients.timelyCount).isGreaterThan(20 * 800);
        assertThat(clients.maxWaitNanos).isLessThan(SECONDS.toNanos(1));
        assertThat(writes.timelyCount).isEqualTo(writes.offeredCount);
        assertThat(scheduler.getQueueNanos(nowNanos)).isGreaterThan(MILLISECONDS.toNanos(32));

        runLoop(2, new Source(ServiceClass.CLIENT, 500, 0, 100_000));
        Source laterClients = new Source(ServiceClass.CLIENT, 500, 0, 100_000);
        runLoop(5, laterClients);
        assertThat(laterClients.maxWaitNanos).isLessThan(MILLISECONDS.toNanos(50));
        assertThat(laterClients.refusedCount).isZero();
        assertThat(scheduler.getQueueNanos(nowNanos)).isZero();
    }

    @Test
    void tenfoldFloodFromAThousandAddressesLeavesClientsBelowTheirShareServed() {
        Source flooders = new Source(ServiceClass.CLIENT, 10_000, 0, 1000);
        Source clients = new Source(ServiceClass.CLIENT, 40, 1000, 100);
        runLoop(60, flooders, clients);
        assertThat(clients.timelyCount).isGreaterThan(clients.offeredCount * 95 / 100);
    }

    @Test
    void handshakeFloodLeavesConnectedAndKnownClientsServed() {
        Source handshakes = new Source(ServiceClass.HANDSHAKE, 8000, 0, 100_000);
        Source clients = new Source(ServiceClass.CLIENT, 500, 0, 100_000);
        Source scrapers = new Source(ServiceClass.KNOWN_HANDSHAKE, 5, 200_000, 1);
        runLoop(20, handshakes, clients, scrapers);
        assertThat(clients.timelyCount).isGreaterThan(clients.offeredCount * 99 / 100);
        assertThat(scrapers.timelyCount).isEqualTo(scrapers.offeredCount);
        assertThat(handshakes.maxWaitNanos).isLessThan(SECONDS.toNanos(1));
    }

    @Test
    void burstOfSlowHandshakesIsAnsweredOrRefusedWithinASecond() {
        List<Boolean> decisions = new ArrayList<>();
        AdmissionListener listener = admitted -> {
            nowNanos += admitted ? MILLISECONDS.toNanos(30) : 0;
            assertThat(nowNanos).isLessThan(SECONDS.toNanos(1));
            decisions.add(admitted);
        };
        for (int index = 0; index < 200; index++) {
            if (scheduler.submitWork(new Ticket(ServiceClass.HANDSHAKE, 0, index, false), listener, nowNanos)) {
                listener.onDecision(true);
            }
        }
        runLoop(2);
        assertThat(decisions).hasSize(200).contains(true);
    }

    /** An expected failure for docs/known-issues.md: 4 attempts per lookup at 8 times the capacity, each 2% of an answer. */
    @Test
    void retriesOfAStampedeLeaveTheProcessorToAnswers() {
        Source clients = new Source(ServiceClass.CLIENT, 32_000, 0, 100_000);
        runLoop(5, clients);
        assertThat(clients.timelyCount).isPositive();

        assertThatThrownBy(() -> assertThat(clients.timelyCount).isGreaterThan(5 * 700))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void occasionalPausesRefuseNothing() {
        Source clients = new Source(ServiceClass.CLIENT, 40, 0, 100);
        IntStream.range(0, 20).forEach(_ -> {
            runLoop(1, clients);
            nowNanos += SECONDS.toNanos(3);
        });
        assertThat(clients.refusedCount).isZero();
    }

    @Test
    void connectionsAreShedOnlyWhenRefusalsAloneExceedTheLoop() {
        runLoop(5, new Source(ServiceClass.CLIENT, 8000, 0, 100_000));
        assertThat(scheduler.isCycleTooLong()).isFalse();
        nowNanos += SECONDS.toNanos(1);
        assertThat(scheduler.isCycleTooLong()).isTrue();
    }

    private void runLoop(int seconds, Source... sources) {
        for (long endNanos = nowNanos + SECONDS.toNanos(seconds); nowNanos < endNanos; ) {
            nowNanos += MICROSECONDS.toNanos(10);
            long pollNanos = nowNanos;
            for (Source source : sources) {
                source.readRequests(pollNanos);
            }
            Runnable task = timerTask;
            if (task != null && timerDueNanos <= nowNanos) {
                timerTask = null;
                task.run();
            }
            nowNanos += deferredNanos;
            deferredNanos = 0;
        }
    }
}
