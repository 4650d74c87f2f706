package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.policy.PolicyParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origin's share of the lookups while mirrors are lost or overloaded. */
class OriginLoadTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"peak, 4 regions lost | 0.05", "peak, every 2nd lost | 0.05", "cpu 4 ms | 0.006"})
    void originShareStaysBelowTheLimit(String scenarioName, double maxShare) {
        Scenario scenario = findScenario(scenarioName);
        for (int seed = 1; seed <= 3; seed++) {
            SimulatedPopulation clients = scenario.run().apply(new SimulatedFleet(PolicyParameters.DEFAULT, seed));
            assertThat(clients.computeOriginShare()).as("seed %s", seed).isLessThan(maxShare);
            assertThat(clients.computeFailedShare()).as("seed %s", seed).isZero();
            clients.measureTraffic(10_000);
            assertThat(clients.computeOriginShare())
                    .as("seed %s, next 10 s", seed)
                    .isLessThan(maxShare);
        }
    }

    /** Expected to fail: journal/bug-k6-origin-stampede.md. */
    @Test
    void browsersOfOverloadedRegionsSpareTheOrigin() {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1);
        fleet.hasBrowsers = true;
        double originShare = findScenario("cpu 4 ms").run().apply(fleet).computeOriginShare();
        assertThatThrownBy(() -> assertThat(originShare).isLessThan(0.006)).isInstanceOf(AssertionError.class);
    }

    private static Scenario findScenario(String name) {
        return Scenario.ALL.stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
