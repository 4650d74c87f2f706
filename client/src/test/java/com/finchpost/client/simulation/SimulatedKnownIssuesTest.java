package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.policy.PolicyParameters;
import com.google.common.collect.MoreCollectors;
import java.util.DoubleSummaryStatistics;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Expected failures for docs/known-issues.md. Each test passes only while its last assertion fails. That assertion
 * covers several seeds, because any change of the policy changes the random draws. See journal/retry-timeout.md.
 */
@Tag("simulation")
class SimulatedKnownIssuesTest {
    private static final int SEED_COUNT = 3;
    private static final int WINDOW_MILLIS = 10_000;

    /** {@link SharedLinkTest} asserts this recovery for a queue of 1,000 ms. */
    @Test
    void sharedLinkWithAQueueOf300MillisRecoversAfterASlowdown() {
        DoubleSummaryStatistics utilization = summarizeSeeds(seed -> measureUtilizationAfterSlowdown(seed, 300));

        assertThatThrownBy(() -> assertThat(utilization.getMax()).isLessThan(0.95))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void p99StaysWithin1200MillisAfterHalfOfTheFleetIsLostAtPeak() {
        DoubleSummaryStatistics p99Millis = summarizeSeeds(seed -> {
            SimulatedPopulation clients = Scenario.ALL.stream()
                    .filter(scenario -> scenario.name().equals("peak, 4 regions lost"))
                    .collect(MoreCollectors.onlyElement())
                    .run()
                    .apply(createFleet(seed).modelOriginLoad());
            return clients.computeWaitMillis(99);
        });
        assertThat(p99Millis.getMax()).isLessThan(2_500);

        assertThatThrownBy(() -> assertThat(p99Millis.getMax()).isLessThanOrEqualTo(1_200))
                .isInstanceOf(AssertionError.class);
    }

    private static DoubleSummaryStatistics summarizeSeeds(IntToDoubleFunction measurement) {
        return IntStream.rangeClosed(1, SEED_COUNT).mapToDouble(measurement).summaryStatistics();
    }

    private static SimulatedFleet createFleet(int seed) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        fleet.useBrowsers();
        fleet.hasShields = true;
        fleet.forwardedShare = 0.28;
        return fleet;
    }

    /** Quarters the rate of a link at 70% utilization for 3 s, and measures from 15 to 25 s afterwards. */
    private static double measureUtilizationAfterSlowdown(int seed, int maxQueueMillis) {
        SimulatedFleet fleet = createFleet(seed);
        fleet.checksKeyEpochs = true;
        var clients = new SimulatedPopulation(fleet.addNodes(20), region -> region == 0, 400);
        clients.offerTraffic(WINDOW_MILLIS);
        fleet.resetCounters();
        clients.offerTraffic(WINDOW_MILLIS);
        var link = new SimulatedSharedLink(fleet.time, fleet.byteCount / 0.7 / WINDOW_MILLIS, maxQueueMillis);
        fleet.sharedLink = link;
        assertThat(measureUtilization(link, clients)).isLessThan(0.9);

        link.bytesPerMilli /= 4;
        clients.offerTraffic(3_000);
        link.bytesPerMilli *= 4;
        clients.offerTraffic(15_000);
        return measureUtilization(link, clients);
    }

    private static double measureUtilization(SimulatedSharedLink link, SimulatedPopulation clients) {
        double initialBusyMillis = link.busyMillis;
        clients.offerTraffic(WINDOW_MILLIS);
        return (link.busyMillis - initialBusyMillis) / WINDOW_MILLIS;
    }
}
