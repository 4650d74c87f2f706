package com.finchpost.client;

import static com.finchpost.client.SimulatedFleet.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Waits and costs of the selection policy. Time is virtual, so the results do not depend on the machine. */
class SimulatedFailoverTest {
    private SimulatedFleet fleet;
    private SimulatedPopulation clients;

    @Test
    void originThatClosesConnectionsIsBackedOff() {
        startFleet(20, REGIONS, 8);
        fleet.silenceRegions(REGIONS);
        fleet.origins.forEach(origin -> origin.behavior = FakeNetwork.REFUSING);
        clients.runOneLookupEach();
        clients.runOneLookupEach();
        // Without a backoff, a lookup asks an origin node every 500 ms: 14 times or more in its 10 s.
        assertThat(clients.computePerLookup(fleet.originRequestCount)).isBetween(5.0, 11.0);
    }

    @Test
    void originThatRecoversDuringItsBackoffServesTheNextLookup() {
        startFleet(1, REGIONS, 40);
        fleet.network.mirrors.forEach(mirror -> mirror.behavior = FakeNetwork.REFUSING);
        fleet.origins.forEach(origin -> origin.behavior = FakeNetwork.REFUSING);
        clients.runOneLookupEach();
        clients.runOneLookupEach();
        fleet.origins.getFirst().behavior = FakeNetwork.HONEST;
        clients.runOneLookupEach();
        assertThat(clients.computeOriginShare()).isEqualTo(1);
    }

    @Test
    void clientOfABusyOriginConnectsToTwoOfItsFiveNodes() {
        startFleet(20, REGIONS, 8);
        fleet.silenceRegions(REGIONS);
        fleet.origins.forEach(origin -> origin.behavior = FakeNetwork.BUSY);
        clients.runOneLookupEach();
        assertThat(clients.computePerLookup(fleet.handshakeCount)).isEqualTo(2);
    }

    private void startFleet(int mirrorsPerRegion, List<String> clientRegions, int clientCount) {
        fleet = new SimulatedFleet(mirrorsPerRegion, 1);
        fleet.signVersions(2, Long.MAX_VALUE);
        clients = new SimulatedPopulation(fleet, clientRegions, clientCount);
    }
}
