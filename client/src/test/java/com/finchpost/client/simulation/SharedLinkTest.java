package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Browsers behind one bottleneck link, in a network whose nodes have unlimited capacity. Time is virtual. */
@Tag("simulation")
class SharedLinkTest {
    private static final int CLIENT_COUNT = 400;
    private static final int MAX_QUEUE_MILLIS = 1_000;
    private static final int WINDOW_MILLIS = 10_000;
    private static final int SLOWDOWN_MILLIS = 3_000;

    /** At a utilization of 0.7, a slowdown by a factor of 4 leaves a backlog that the steady traffic would clear within 5 s. */
    private static final int RECOVERY_MILLIS = 15_000;

    private SimulatedFleet fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1);
    private SimulatedPopulation clients;

    /** journal/retry-timeout.md */
    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void browsersRecoverAfterASlowdownOfABusyLink(int seed) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        double utilization = runSlowdown(0.7, 4);

        assertThat(utilization).isLessThan(0.95);
        assertThat(clients.computePerLookup(fleet.lookupAttemptCount)).isLessThan(1.3);
        assertThat(clients.computePerLookup(fleet.handshakeCount)).isLessThan(0.5);
        assertThat(clients.computeFailedShare()).isZero();
    }

    /** The controls: the same link without a slowdown, and the same slowdown of a faster link. */
    @ParameterizedTest
    @CsvSource({"0.7, 1", "0.3, 4"})
    void linkKeepsItsSteadyUtilizationAndNoLookupFails(double steadyUtilization, int slowdownFactor) {
        double utilization = runSlowdown(steadyUtilization, slowdownFactor);

        assertThat(utilization).isBetween(steadyUtilization - 0.05, steadyUtilization + 0.05);
        assertThat(clients.computeFailedShare()).isZero();
        assertThat(clients.computeWaitMillis(99)).isLessThan(300);
    }

    /** Returns the link's utilization from {@link #RECOVERY_MILLIS} after the slowdown, and measures the lookups that follow. */
    private double runSlowdown(double steadyUtilization, int slowdownFactor) {
        fleet.useBrowsers();
        fleet.hasShields = true;
        fleet.checksKeyEpochs = true;
        fleet.forwardedShare = 0.28;
        clients = new SimulatedPopulation(fleet.addNodes(20), region -> region == 0, CLIENT_COUNT);
        clients.offerTraffic(WINDOW_MILLIS);
        fleet.resetCounters();
        clients.offerTraffic(WINDOW_MILLIS);
        double bytesPerMilli = (double) fleet.byteCount / WINDOW_MILLIS / steadyUtilization;
        fleet.sharedLink = new SimulatedSharedLink(fleet.time, bytesPerMilli, MAX_QUEUE_MILLIS);
        assertThat(measureUtilization()).isBetween(steadyUtilization - 0.05, steadyUtilization + 0.05);

        fleet.sharedLink.bytesPerMilli = bytesPerMilli / slowdownFactor;
        clients.offerTraffic(SLOWDOWN_MILLIS);
        fleet.sharedLink.bytesPerMilli = bytesPerMilli;
        clients.offerTraffic(RECOVERY_MILLIS);

        double utilization = measureUtilization();
        clients.measureTraffic(3_000);
        return utilization;
    }

    private double measureUtilization() {
        double earlierMillis = fleet.sharedLink.busyMillis;
        clients.offerTraffic(WINDOW_MILLIS);
        return (fleet.sharedLink.busyMillis - earlierMillis) / WINDOW_MILLIS;
    }
}
