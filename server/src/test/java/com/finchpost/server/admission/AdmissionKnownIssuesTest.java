package com.finchpost.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.UplinkSimulation.Source;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Expected failures for docs/known-issues.md. Each test passes only while its last assertion fails. */
@Tag("simulation")
class AdmissionKnownIssuesTest {
    private final UplinkSimulation simulation = new UplinkSimulation();

    @Test
    void clientsBehindOneAddressGetAnEqualShareWhileTheyAreHalfOfTheLoad() {
        Source shared = new Source(TrafficClass.CLIENT, 0, 1, 600, 10_000);
        shared.connectionCount = 400;
        Source others = new Source(TrafficClass.CLIENT, 1, 400, 600, 10_000);
        simulation.runTraffic(shared, others);
        assertThat(shared.getUplinkShare()).isGreaterThan(0.19);

        assertThatThrownBy(() -> assertThat(shared.getAdmittedRatio()).isGreaterThan(0.9 * others.getAdmittedRatio()))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void writerConnectsDuringAHandshakeFloodFromManyKnownAddresses() {
        Source flooders = new Source(TrafficClass.OPERATIONS, 0, 5000, 5000, 100);
        Source writer = new Source(TrafficClass.WRITE, 5000, 1, 2, 500);
        for (Source source : new Source[] {flooders, writer}) {
            source.knownClient = true;
            source.handshakeBytes = 5300;
        }
        simulation.runTraffic(flooders, writer);
        assertThat(writer.admittedCount).isPositive();

        assertThatThrownBy(() -> assertThat(writer.getTimelyRatio()).isGreaterThan(0.95))
                .isInstanceOf(AssertionError.class);
    }

    /** A client of 0.6.0 makes ten attempts per lookup at twice the capacity. */
    @Test
    void retriesOfOldClientsLeaveTheUplinkToAnswers() {
        Source clients = new Source(TrafficClass.CLIENT, 0, 10_000, 10_000, 10_000);
        clients.overheadBytes = 120;
        simulation.runTraffic(clients);
        assertThat(clients.getUplinkShare()).isGreaterThan(0.7);

        assertThatThrownBy(() -> assertThat(clients.getUplinkShare()).isGreaterThan(0.9))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void floodWhoseRefusalsAloneExceedTheUplinkLeavesOtherClientsServed() {
        Source flooders = new Source(TrafficClass.CLIENT, 0, 10_000, 18_000, 10_000);
        flooders.overheadBytes = 350;
        Source clients = new Source(TrafficClass.CLIENT, 10_000, 1000, 10, 10_000);
        simulation.runTraffic(flooders, clients);
        assertThat(clients.offeredCount).isPositive();

        assertThatThrownBy(() -> assertThat(clients.getTimelyRatio()).isGreaterThan(0.9))
                .isInstanceOf(AssertionError.class);
    }
}
