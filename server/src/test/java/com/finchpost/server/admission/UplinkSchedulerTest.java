package com.finchpost.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.UplinkSimulation.Source;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated uplink carries 500 responses of 10,000 bytes per second. */
@Tag("simulation")
class UplinkSchedulerTest {
    private final UplinkSimulation simulation = new UplinkSimulation();

    @Test
    void nothingIsShedBelowTheCap() {
        Source clients = new Source(TrafficClass.CLIENT, 0, 1, 450, 10_000);
        simulation.runTraffic(clients);
        assertThat(clients.getAdmittedRatio()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 500})
    void overloadUsesTheWholeUplinkForAnyClientCount(int clientCount) {
        Source clients = new Source(TrafficClass.CLIENT, 0, clientCount, 5000, 10_000);
        simulation.runTraffic(clients);
        assertThat(clients.getUplinkShare()).isCloseTo(1, withinPercentage(2));
    }

    @ParameterizedTest
    @EnumSource
    void floodingClientInAnyClassLeavesOtherClientsServed(TrafficClass floodedClass) {
        Source flooder = new Source(floodedClass, 0, 1, 5000, 10_000);
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        Source peers = new Source(TrafficClass.SYNC, 400, 8, 16, 25_000);
        simulation.runTraffic(flooder, clients, peers);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.999);
        assertThat(peers.getAdmittedRatio()).isEqualTo(1);
        assertThat(flooder.getUplinkShare() + clients.getUplinkShare() + peers.getUplinkShare())
                .isCloseTo(1, withinPercentage(2));
    }

    @ParameterizedTest
    @EnumSource
    void floodOfLargeResponsesLeavesOtherClientsServed(TrafficClass floodedClass) {
        Source flooder = new Source(floodedClass, 0, 1, 50, 1_000_000);
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        simulation.runTraffic(flooder, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.99);
    }

    @Test
    void handshakeFloodStaysWithinTheCapAndLeavesColdClientsServed() {
        Source flooder = new Source(TrafficClass.CLIENT, 0, 1, 5000, 10_000);
        Source coldClients = new Source(TrafficClass.CLIENT, 1, 300, 15, 10_000);
        Source warmClients = new Source(TrafficClass.CLIENT, 1, 300, 120, 10_000);
        flooder.handshakeBytes = 3000;
        coldClients.handshakeBytes = 3000;
        simulation.runTraffic(flooder, coldClients, warmClients);
        assertThat(List.of(coldClients, warmClients))
                .extracting(Source::getAdmittedRatio)
                .containsOnly(1.0);
        assertThat(flooder.getUplinkShare() + coldClients.getUplinkShare() + warmClients.getUplinkShare())
                .isCloseTo(1, withinPercentage(2));
    }

    @Test
    void saturatedLastResortNodeCompletesHandshakesSoThatItCanSendRetryAfter() {
        simulation.handshakeClass = ServiceClass.LAST_RESORT_HANDSHAKE;
        Source warmClients = new Source(TrafficClass.CLIENT, 0, 300, 2000, 10_000);
        Source coldClients = new Source(TrafficClass.CLIENT, 0, 300, 400, 10_000);
        coldClients.handshakeBytes = 3000;
        simulation.runTraffic(warmClients, coldClients);
        assertThat(coldClients.handshakeCount).isEqualTo(coldClients.offeredCount);
        assertThat(warmClients.getUplinkShare() + coldClients.getUplinkShare()).isCloseTo(1, withinPercentage(2));
    }

    @ParameterizedTest
    @EnumSource(names = {"CLIENT", "FORWARDED", "REPAIR"})
    void responsesThatEachTakeSecondsLeaveOtherClientsServed(TrafficClass floodedClass) {
        Source flooder = new Source(floodedClass, 0, 1, 50, 8_000_000);
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        simulation.runTraffic(flooder, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.99);
        assertThat(flooder.getUplinkShare() + clients.getUplinkShare()).isCloseTo(1, withinPercentage(4));
    }

    @Test
    void floodLeavesOtherClientsBehindItsAddressServed() {
        Source flooder = new Source(TrafficClass.CLIENT, 0, 1, 5000, 10_000);
        Source sameAddress = new Source(TrafficClass.CLIENT, 0, 1, 30, 10_000);
        sameAddress.connectionCount = 100;
        Source others = new Source(TrafficClass.CLIENT, 1, 300, 100, 10_000);
        simulation.runTraffic(flooder, sameAddress, others);
        assertThat(List.of(sameAddress, others)).allMatch(source -> source.getAdmittedRatio() > 0.99);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void floodOverManyConnectionsLeavesOtherClientsServed(int addressCount) {
        Source flooders = new Source(TrafficClass.CLIENT, 0, addressCount, 5000, 10_000);
        flooders.connectionCount = 1000;
        Source clients = new Source(TrafficClass.CLIENT, 100, 400, 134, 10_000);
        simulation.runTraffic(flooders, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(addressCount == 1 ? 0.999 : 0.9);
    }

    @Test
    void floodSpreadOverClassesLeavesOtherClientsServed() {
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        simulation.runTraffic(
                new Source(TrafficClass.SYNC, 0, 1, 300, 10_000),
                new Source(TrafficClass.FORWARDED, 0, 1, 3000, 10_000),
                clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.999);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void higherClassesAreServedFullyUnderLookupOverload(int clientsPerClass) {
        // With one client per class, all classes share one address, as on a local cluster.
        int keyStep = clientsPerClass == 1 ? 0 : clientsPerClass;
        Source sync = new Source(TrafficClass.SYNC, 0, clientsPerClass, 40, 50_000);
        Source time = new Source(TrafficClass.TIME, keyStep, clientsPerClass, 100, 500);
        Source forwarded = new Source(TrafficClass.FORWARDED, 2 * keyStep, clientsPerClass, 100, 10_000);
        Source clients = new Source(TrafficClass.CLIENT, 3 * keyStep, clientsPerClass, 5000, 10_000);
        simulation.runTraffic(sync, time, forwarded, clients);
        assertThat(List.of(sync, time, forwarded))
                .extracting(Source::getAdmittedRatio)
                .containsOnly(1.0);
        assertThat(clients.getUplinkShare()).isBetween(0.35, 0.45);
    }

    @Test
    void refreshBatchesAreShedBeforeLookups() {
        Source clients = new Source(TrafficClass.CLIENT, 0, 300, 400, 10_000);
        Source batches = new Source(TrafficClass.REFRESH, 300, 45, 200, 10_000);
        simulation.runTraffic(clients, batches);
        assertThat(clients.getAdmittedRatio()).isEqualTo(1.0);
        assertThat(batches.getAdmittedRatio()).isBetween(0.3, 0.6);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORWARDED", "CLIENT"})
    void repairKeepsAMinorityShareUnderLookupOverload(TrafficClass lookupClass) {
        Source lookups = new Source(lookupClass, 0, 300, 2000, 10_000);
        Source repair = new Source(TrafficClass.REPAIR, 300, 20, 10, 1_000_000);
        Source sync = new Source(TrafficClass.SYNC, 400, 8, 16, 25_000);
        Source time = new Source(TrafficClass.TIME, 0, 300, 100, 500);
        simulation.runTraffic(lookups, repair, sync, time);
        assertThat(repair.getUplinkShare()).isBetween(0.2, 0.4);
        assertThat(lookups.getUplinkShare()).isGreaterThan(0.5);
        assertThat(List.of(sync, time)).extracting(Source::getAdmittedRatio).containsOnly(1.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 200})
    void repairKeepsItsShareUnderASyncFlood(int addressCount) {
        Source flooders = new Source(TrafficClass.SYNC, 0, addressCount, 5000, 10_000);
        Source repair = new Source(TrafficClass.REPAIR, 300, 1, 10, 450_000);
        simulation.runTraffic(flooders, repair);
        assertThat(repair.getUplinkShare()).as("of a weight of 8 in 36").isGreaterThan(0.2);
    }

    @ParameterizedTest
    @CsvSource({"SYNC,2", "SYNC,8", "OPERATIONS,3", "OPERATIONS,200", "WRITE,3", "TIME,3", "FORWARDED,3"})
    void higherClassFloodFromSeveralAddressesLeavesLookupsAndSyncServed(TrafficClass floodedClass, int addressCount) {
        Source flooders = new Source(floodedClass, 0, addressCount, 5000, 10_000);
        flooders.connectionCount = 100;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        Source peers = new Source(TrafficClass.SYNC, 500, 8, 16, 25_000);
        simulation.runTraffic(flooders, clients, peers);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.99);
        assertThat(peers.getAdmittedRatio()).isGreaterThan(addressCount == 8 ? 0.9 : 0.99);
        assertThat(flooders.getUplinkShare() + clients.getUplinkShare() + peers.getUplinkShare())
                .isBetween(0.98, 1.02);
    }

    @ParameterizedTest
    @CsvSource({"SYNC,2", "OPERATIONS,3", "TIME,3", "FORWARDED,3"})
    void refusalsOfAHigherClassFloodLeaveLookupsServed(TrafficClass floodedClass, int addressCount) {
        Source flooders = new Source(floodedClass, 0, addressCount, 18_000, 10_000);
        flooders.overheadBytes = 150;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        clients.overheadBytes = 150;
        simulation.runTraffic(flooders, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.99);
    }

    @Test
    void refusalsOfALookupFloodFromSeveralAddressesLeaveLookupsServed() {
        Source flooders = new Source(TrafficClass.CLIENT, 0, 3, 18_000, 10_000);
        flooders.overheadBytes = 350;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        simulation.runTraffic(flooders, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.9);
    }

    @Test
    void overloadOfAllReservedSharesLeavesSyncAndWritesServed() {
        simulation.handshakeClass = ServiceClass.LAST_RESORT_HANDSHAKE;
        Source coldClients = new Source(TrafficClass.CLIENT, 0, 300, 2000, 10_000);
        coldClients.handshakeBytes = 3000;
        Source sync = new Source(TrafficClass.SYNC, 400, 8, 60, 25_000);
        Source writes = new Source(TrafficClass.WRITE, 410, 2, 100, 5000);
        simulation.runTraffic(
                coldClients,
                new Source(TrafficClass.FORWARDED, 300, 100, 2000, 10_000),
                new Source(TrafficClass.TIME, 0, 300, 5000, 1000),
                sync,
                writes);
        assertThat(List.of(sync, writes)).extracting(Source::getAdmittedRatio).containsOnly(1.0);
    }

    @Test
    void floodFromHundredsOfAddressesLeavesOtherClientsServed() {
        Source flooders = new Source(TrafficClass.CLIENT, 0, 300, 5000, 10_000);
        flooders.connectionCount = 100;
        Source clients = new Source(TrafficClass.CLIENT, 300, 200, 134, 10_000);
        simulation.runTraffic(flooders, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.9);
    }

    @Test
    void clientsBehindOneAddressGetAnEqualShareWhileTheyAreAFifthOfTheLoad() {
        Source shared = new Source(TrafficClass.CLIENT, 0, 1, 150, 10_000);
        shared.connectionCount = 100;
        Source others = new Source(TrafficClass.CLIENT, 1, 400, 600, 10_000);
        simulation.runTraffic(shared, others);
        assertThat(shared.getAdmittedRatio()).isGreaterThan(0.9 * others.getAdmittedRatio());
    }

    @Test
    void refusalsToTensOfAddressesLeaveLookupsServed() {
        Source flooders = new Source(TrafficClass.SYNC, 0, 30, 18_000, 10_000);
        flooders.overheadBytes = 150;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        simulation.runTraffic(flooders, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @CsvSource({"REFRESH,20,10000", "REPAIR,0.5,1000000", "CLIENT,0.25,2000000"})
    void higherClassFloodLeavesRefreshRepairAndBulkResponsesServed(
            TrafficClass trafficClass, double requestsPerSecond, int responseBytes) {
        Source flooders = new Source(TrafficClass.SYNC, 0, 3, 5000, 10_000);
        Source clients = new Source(trafficClass, 200, 20, requestsPerSecond, responseBytes);
        Source baseline = new Source(trafficClass, 200, 20, requestsPerSecond, responseBytes);
        simulation.runTraffic(baseline);
        assertThat(baseline.getAdmittedRatio()).isGreaterThan(0.9);
        simulation.runTraffic(flooders, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.5);
    }

    @ParameterizedTest
    @CsvSource({"1,0", "100,0", "1,150"})
    void tenfoldFloodFromAThousandAddressesLeavesClientsBelowTheirShareServed(int connectionCount, int handlerMillis) {
        Source flooders = new Source(TrafficClass.CLIENT, 0, 1000, 5000, 10_000);
        flooders.connectionCount = connectionCount;
        // Half of the fair share of 500 / 1,100 lookups per second.
        Source clients = new Source(TrafficClass.CLIENT, 1000, 100, 22, 10_000);
        for (Source source : List.of(flooders, clients)) {
            source.overheadBytes = 120;
            source.handlerMillis = handlerMillis;
        }
        simulation.runTraffic(flooders, clients);
        assertThat(clients.getTimelyRatio()).isGreaterThan(0.95);
        assertThat(flooders.getUplinkShare() + clients.getUplinkShare()).isGreaterThan(0.85);
    }

    @Test
    void clientsBelowTheirShareAreServedInTheFirstSecondsOfAFlood() {
        int offeredCount = 0;
        int timelyCount = 0;
        // Each pause ends the overload, so each round is a new flood.
        for (int round = 0; round < 10; round++) {
            Source clients = new Source(TrafficClass.CLIENT, 1000, 100, 22, 10_000);
            simulation.runTraffic(5, round, new Source(TrafficClass.CLIENT, 0, 1000, 5000, 10_000), clients);
            offeredCount += (int) clients.offeredCount;
            timelyCount += (int) clients.timelyCount;
        }
        assertThat((double) timelyCount / offeredCount).isGreaterThan(0.9);
    }

    @Test
    void addressesGetTheirMaxMinShares() {
        Source light = new Source(TrafficClass.CLIENT, 0, 100, 100, 10_000);
        Source heavy = new Source(TrafficClass.CLIENT, 100, 50, 1000, 10_000);
        Source heavier = new Source(TrafficClass.CLIENT, 150, 50, 4000, 40_000);
        simulation.runTraffic(light, heavy, heavier);
        assertThat(light.getAdmittedRatio()).isGreaterThan(0.99);
        for (Source source : List.of(heavy, heavier)) {
            // The 100 addresses divide the four fifths of 300 MB that the light ones leave.
            assertThat(Arrays.stream(source.admittedCountsByClient).mapToDouble(count -> count * source.responseBytes))
                    .allSatisfy(byteCount -> assertThat(byteCount).isCloseTo(2.4e6, withinPercentage(5)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8})
    void stampedeOfDistinctClientsIsAnsweredAtCapacityAndThenLeavesNoQueue(int loadFactor) {
        Source warmClients = new Source(TrafficClass.CLIENT, 0, 100_000, 450 * loadFactor, 10_000);
        Source coldClients = new Source(TrafficClass.CLIENT, 100_000, 100_000, 50 * loadFactor, 10_000);
        coldClients.handshakeBytes = 5300;
        warmClients.overheadBytes = 120;
        Source audits = new Source(TrafficClass.CLIENT, 200_000, 1, 2, 10_000);
        Source writers = new Source(TrafficClass.WRITE, 200_001, 2, 5, 500);
        for (Source source : List.of(audits, writers)) {
            source.knownClient = true;
            source.handshakeBytes = 5300;
        }
        simulation.runTraffic(warmClients, coldClients, audits, writers);
        double timelyCount = (double) (warmClients.timelyCount + coldClients.timelyCount);
        assertThat(timelyCount / UplinkSimulation.SECONDS).isGreaterThan(0.8 * 500);
        assertThat(List.of(audits, writers)).extracting(Source::getTimelyRatio).containsOnly(1.0);
        assertThat(simulation.getQueueNanos()).isZero();
    }

    @Test
    void burstOfSlowRequestsForLargePagesLeavesOtherClientsServed() {
        Source flooder = new Source(TrafficClass.CLIENT, 0, 1, 5000, 150_000);
        flooder.handlerMillis = 100;
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        simulation.runTraffic(flooder, clients);
        assertThat(clients.getAdmittedRatio()).isGreaterThan(0.99);
        assertThat(flooder.getUplinkShare() + clients.getUplinkShare()).isCloseTo(1, withinPercentage(2));
    }

    @Test
    void queueTracksABoundedNumberOfClients() {
        FairQueue queue = new FairQueue(1, 1, 1);
        for (int clientKey = 0; clientKey < 3 * FairQueue.MAX_TRACKED_COUNT; clientKey++) {
            queue.addRequest(new Ticket(ServiceClass.CLIENT, clientKey, clientKey, false), 1, 0);
            assertThat(queue.takeTurn().startedJob()).isNotNull();
        }
        assertThat(queue.getTrackedCount()).isEqualTo(FairQueue.MAX_TRACKED_COUNT);
    }
}
