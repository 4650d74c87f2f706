package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.policy.PolicyParameters;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origin's share of the lookups while mirrors are lost or overloaded. */
@Tag("simulation")
class OriginLoadTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "peak, 4 regions lost | 0.05 | false",
                "peak, every 2nd lost | 0.05 | false",
                "cpu 4 ms | 0.006 | false",
                "peak, 4 regions lost | 0.05 | true",
                "peak, every 2nd lost | 0.05 | true",
                "cpu 4 ms | 0.006 | true"
            })
    void originShareStaysBelowTheLimit(String scenarioName, double maxShare, boolean hasBrowsers) {
        Scenario scenario = findScenario(scenarioName);
        for (int seed = 1; seed <= 3; seed++) {
            var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed).modelOriginLoad();
            if (hasBrowsers) {
                fleet.useBrowsers();
            }
            SimulatedPopulation clients = scenario.run().apply(fleet);
            assertThat(clients.computeOriginShare()).as("seed %s", seed).isLessThan(maxShare);
            assertThat(clients.computeFailedShare()).as("seed %s", seed).isZero();
            clients.measureTraffic(10_000);
            assertThat(clients.computeOriginShare())
                    .as("seed %s, next 10 s", seed)
                    .isLessThan(maxShare);
        }
    }

    /** Expected to fail: journal/bugs/k6-browser-stampede.md. Refusing these lookups alone takes the whole processor. */
    @Test
    void mirrorsAnswerMostOfTheJavaClientsLookupsFarAboveTheirCapacity() {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1);
        double originShare = findScenario("cpu 15 ms").run().apply(fleet).computeOriginShare();

        assertThat(originShare).isBetween(0.0, 1.0);
        assertThatThrownBy(() -> assertThat(originShare).isLessThan(0.5)).isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void browsersKeepTheGoodputInAStampedeAndSpareTheOrigin(boolean hasShields) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1).modelOriginLoad();
        fleet.useBrowsers();
        fleet.hasShields = hasShields;
        SimulatedPopulation clients = findScenario("stampede 2x, 1.3/s").run().apply(fleet);

        assertThat(clients.computeTimelyGoodputRatio()).isGreaterThan(0.7);
        assertThat(clients.computePerLookup(fleet.lookupAttemptCount)).isLessThan(3);
        assertThat(clients.computePerLookup(fleet.originRequestCount)).isLessThan(0.05);
    }

    @Test
    void mirrorsAnswerMostOfTheBrowsersLookupsFarAboveTheirCapacity() {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1);
        fleet.useBrowsers();
        assertThat(findScenario("cpu 8 ms").run().apply(fleet).computeOriginShare())
                .isLessThan(0.5);
    }

    @Test
    void noBrowserLookupFailsWhileOneRegionIsBusyWithoutShields() {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1).modelOriginLoad();
        fleet.useBrowsers();
        fleet.forwardedShare = 0.28;
        double failedShare = findScenario("region busy").run().apply(fleet).computeFailedShare();

        assertThat(failedShare).isZero();
    }

    /** journal/bugs/refusal-hides-lost-region.md */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"busy, 4 lost | false", "busy, 4 lost | true", "429s, 4 lost | false"})
    void earlierRefusalsDoNotKeepBrowsersInALostRegion(String scenarioName, boolean hasShields) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1).modelOriginLoad();
        fleet.useBrowsers();
        fleet.hasShields = hasShields;
        SimulatedPopulation clients = findScenario(scenarioName).run().apply(fleet);

        assertThat(clients.computeFailedShare()).isZero();
        assertThat(clients.computeWaitMillis(99)).isLessThan(2_000);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "bench, 2 lost | 750",
                "fleet, 2 regions lost | 750",
                "bench, 4 lost | 1200",
                "peak, every 2nd lost | 600"
            })
    void browsersWithShieldsMeetTheTargetsAfterALoss(String scenarioName, int maxMillis) {
        SimulatedPopulation clients = findScenario(scenarioName).run().apply(createFleetWithShields());

        assertThat(clients.computeWaitMillis(99)).isLessThan(maxMillis);
    }

    @Test
    void newClientsGetTheirTimeProofFromAnotherShieldWhileTheirsStalls() {
        SimulatedPopulation clients = findScenario("shield stalls").run().apply(createFleetWithShields());

        assertThat(clients.computeWaitMillis(99, SimulatedPopulation.ClientClass.NEW))
                .isLessThan(1_000);
    }

    /** Expected to fail: journal/client-failover.md. */
    @Test
    void browsersMeetTheTargetAfterHalfOfTheFleetIsLostAtPeak() {
        double waitMillis = findScenario("peak, 4 regions lost")
                .run()
                .apply(createFleetWithShields())
                .computeWaitMillis(99);

        assertThat(waitMillis).isLessThan(2_200);
        assertThatThrownBy(() -> assertThat(waitMillis).isLessThan(1_200)).isInstanceOf(AssertionError.class);
    }

    /** Expected to fail: journal/client-failover.md. Few of these browsers know of the overload from an earlier lookup. */
    @Test
    void infrequentBrowsersMakeThreeAttemptsPerLookupInAStampede() {
        SimulatedFleet fleet = createFleetWithShields();
        SimulatedPopulation clients = findScenario("stampede 2x, 0.15/s").run().apply(fleet);
        double attemptCount = clients.computePerLookup(fleet.lookupAttemptCount);
        double originCount = clients.computePerLookup(fleet.originRequestCount);

        assertThat(attemptCount).isLessThan(3.6);
        assertThatThrownBy(() -> assertThat(attemptCount).isLessThan(3)).isInstanceOf(AssertionError.class);
        assertThatThrownBy(() -> assertThat(originCount).isLessThan(0.05)).isInstanceOf(AssertionError.class);
    }

    /** Expected to fail: journal/client-failover.md. */
    @Test
    void noBrowserLookupFailsAtTheCapacityWithShields() {
        double failedShare =
                findScenario("cpu 4 ms").run().apply(createFleetWithShields()).computeFailedShare();

        assertThat(failedShare).isLessThan(0.001);
        assertThatThrownBy(() -> assertThat(failedShare).isZero()).isInstanceOf(AssertionError.class);
    }

    private static SimulatedFleet createFleetWithShields() {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1).modelOriginLoad();
        fleet.useBrowsers();
        fleet.hasShields = true;
        fleet.forwardedShare = 0.28;
        return fleet;
    }

    private static Scenario findScenario(String name) {
        return Scenario.ALL.stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
