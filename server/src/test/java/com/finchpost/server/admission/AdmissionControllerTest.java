package com.finchpost.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.server.Metrics;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Offers Poisson traffic to a node with a 40 Mbit/s uplink, on a simulated clock. */
class AdmissionControllerTest {
    private static final double UPLINK_BYTES_PER_SECOND = 5_000_000;
    private static final int SECONDS = 60;
    private static final int STEPS_PER_SECOND = 20_000;

    @TempDir
    Path directory;

    private long nowNanos;
    private final Metrics metrics = new Metrics();
    private final TrafficMeter meter = new TrafficMeter(40.0, metrics, () -> nowNanos);

    /** Requests spread evenly over the client slots from {@code firstSlot}. */
    private static final class Source {
        final TrafficClass trafficClass;
        final int firstSlot;
        final int clientCount;
        final double requestsPerSecond;
        final int responseBytes;
        int handshakeBytes;

        /** Charged for each response and refusal. */
        int overheadBytes;

        long handshakeCount;
        long offeredCount;
        long admittedCount;

        /** The open connections of each address, among which its requests are spread. */
        int connectionCount = 1;

        final Map<Integer, ConnectionDemand> demands = new HashMap<>();

        Source(TrafficClass trafficClass, int firstSlot, int clientCount, double requestsPerSecond, int responseBytes) {
            this.trafficClass = trafficClass;
            this.firstSlot = firstSlot;
            this.clientCount = clientCount;
            this.requestsPerSecond = requestsPerSecond;
            this.responseBytes = responseBytes;
        }

        double admittedRatio() {
            return (double) admittedCount / offeredCount;
        }

        double uplinkShare() {
            return (admittedCount * responseBytes + handshakeCount * handshakeBytes)
                    / UPLINK_BYTES_PER_SECOND
                    / SECONDS;
        }
    }

    @Test
    void oneClientCanHoldTheLargestWriteRequestWithASmallHeap() {
        MemoryBudget budget = new MemoryBudget(AdmissionController.computeWriteMemoryBytes(1L << 30));

        assertThat(budget.new Pool().openAccount(0).tryCharge(WriteRequest.MAX_BODY_BYTES + 64 * 1024))
                .isTrue();
    }

    @Test
    void nothingIsShedBelowTheCap() throws IOException {
        Source clients = new Source(TrafficClass.CLIENT, 0, 1, 450, 10_000);
        simulateTraffic(clients);
        assertThat(clients.admittedRatio()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 500})
    void overloadUsesTheWholeUplinkForAnyClientCount(int clientCount) throws IOException {
        Source clients = new Source(TrafficClass.CLIENT, 0, clientCount, 5000, 10_000);
        simulateTraffic(clients);
        assertThat(clients.uplinkShare()).isCloseTo(1, withinPercentage(2));
    }

    @ParameterizedTest
    @EnumSource
    void floodingClientInAnyClassLeavesOtherClientsServed(TrafficClass floodedClass) throws IOException {
        Source flooder = new Source(floodedClass, 0, 1, 5000, 10_000);
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        Source peers = new Source(TrafficClass.SYNC, 400, 8, 16, 25_000);
        simulateTraffic(flooder, clients, peers);
        assertThat(clients.admittedRatio()).isGreaterThan(0.999);
        assertThat(peers.admittedRatio()).isEqualTo(1);
        assertThat(flooder.uplinkShare() + clients.uplinkShare() + peers.uplinkShare())
                .isCloseTo(1, withinPercentage(2));
    }

    @ParameterizedTest
    @EnumSource
    void floodOfLargeResponsesLeavesOtherClientsServed(TrafficClass floodedClass) throws IOException {
        Source flooder = new Source(floodedClass, 0, 1, 50, 1_000_000);
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        simulateTraffic(flooder, clients);
        assertThat(clients.admittedRatio()).isGreaterThan(0.99);
    }

    @Test
    void handshakeFloodStaysWithinTheCapAndLeavesColdClientsServed() throws IOException {
        Source flooder = new Source(TrafficClass.CLIENT, 0, 1, 5000, 10_000);
        Source coldClients = new Source(TrafficClass.CLIENT, 1, 300, 15, 10_000);
        Source warmClients = new Source(TrafficClass.CLIENT, 1, 300, 120, 10_000);
        flooder.handshakeBytes = 3000;
        coldClients.handshakeBytes = 3000;
        simulateTraffic(flooder, coldClients, warmClients);
        assertThat(List.of(coldClients, warmClients))
                .extracting(Source::admittedRatio)
                .containsOnly(1.0);
        assertThat(flooder.uplinkShare() + coldClients.uplinkShare() + warmClients.uplinkShare())
                .isCloseTo(1, withinPercentage(2));
    }

    @Test
    void saturatedLastResortNodeCompletesHandshakesSoThatItCanSendRetryAfter() throws IOException {
        meter.useLastResortHandshakeShare();
        Source warmClients = new Source(TrafficClass.CLIENT, 0, 300, 2000, 10_000);
        Source coldClients = new Source(TrafficClass.CLIENT, 0, 300, 400, 10_000);
        coldClients.handshakeBytes = 3000;
        simulateTraffic(warmClients, coldClients);
        assertThat(coldClients.handshakeCount).isEqualTo(coldClients.offeredCount);
        assertThat(warmClients.uplinkShare() + coldClients.uplinkShare()).isCloseTo(1, withinPercentage(2));
    }

    @ParameterizedTest
    @EnumSource(names = {"CLIENT", "FORWARDED", "REPAIR"})
    void responsesThatEachTakeSecondsLeaveOtherClientsServed(TrafficClass floodedClass) throws IOException {
        Source flooder = new Source(floodedClass, 0, 1, 50, 8_000_000);
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        simulateTraffic(flooder, clients);
        assertThat(clients.admittedRatio()).isGreaterThan(0.99);
        assertThat(flooder.uplinkShare() + clients.uplinkShare()).isCloseTo(1, withinPercentage(4));
    }

    @Test
    void clientsBehindOneAddressKeepAShareInAnOverload() throws IOException {
        Source shared = new Source(TrafficClass.CLIENT, 0, 1, 150, 10_000);
        shared.connectionCount = 100;
        Source others = new Source(TrafficClass.CLIENT, 1, 400, 600, 10_000);
        simulateTraffic(shared, others);
        assertThat(shared.admittedRatio()).isGreaterThan(others.admittedRatio() / 3);
    }

    @Test
    void floodLeavesOtherClientsBehindItsAddressServed() throws IOException {
        Source flooder = new Source(TrafficClass.CLIENT, 0, 1, 5000, 10_000);
        Source sameAddress = new Source(TrafficClass.CLIENT, 0, 1, 30, 10_000);
        sameAddress.connectionCount = 100;
        Source others = new Source(TrafficClass.CLIENT, 1, 300, 100, 10_000);
        simulateTraffic(flooder, sameAddress, others);
        assertThat(List.of(sameAddress, others)).allMatch(source -> source.admittedRatio() > 0.99);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void floodOverManyConnectionsLeavesOtherClientsServed(int addressCount) throws IOException {
        Source flooders = new Source(TrafficClass.CLIENT, 0, addressCount, 5000, 10_000);
        flooders.connectionCount = 1000;
        Source clients = new Source(TrafficClass.CLIENT, 100, 400, 134, 10_000);
        simulateTraffic(flooders, clients);
        assertThat(clients.admittedRatio()).isGreaterThan(addressCount == 1 ? 0.999 : 0.9);
    }

    @Test
    void floodSpreadOverClassesLeavesOtherClientsServed() throws IOException {
        Source clients = new Source(TrafficClass.CLIENT, 1, 300, 134, 10_000);
        simulateTraffic(
                new Source(TrafficClass.SYNC, 0, 1, 300, 10_000),
                new Source(TrafficClass.FORWARDED, 0, 1, 3000, 10_000),
                clients);
        assertThat(clients.admittedRatio()).isGreaterThan(0.999);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void higherClassesAreServedFullyUnderLookupOverload(int clientsPerClass) throws IOException {
        // With one client per class, all classes share one address, as on a local cluster.
        int slotStep = clientsPerClass == 1 ? 0 : clientsPerClass;
        Source sync = new Source(TrafficClass.SYNC, 0, clientsPerClass, 40, 50_000);
        Source time = new Source(TrafficClass.TIME, slotStep, clientsPerClass, 100, 500);
        Source forwarded = new Source(TrafficClass.FORWARDED, 2 * slotStep, clientsPerClass, 100, 10_000);
        Source clients = new Source(TrafficClass.CLIENT, 3 * slotStep, clientsPerClass, 5000, 10_000);
        simulateTraffic(sync, time, forwarded, clients);
        assertThat(List.of(sync, time, forwarded))
                .extracting(Source::admittedRatio)
                .containsOnly(1.0);
        assertThat(clients.uplinkShare()).isBetween(0.35, 0.45);
    }

    @Test
    void refreshBatchesAreShedBeforeLookups() throws IOException {
        Source clients = new Source(TrafficClass.CLIENT, 0, 300, 400, 10_000);
        Source batches = new Source(TrafficClass.REFRESH, 300, 45, 200, 10_000);
        simulateTraffic(clients, batches);
        assertThat(clients.admittedRatio()).isEqualTo(1.0);
        assertThat(batches.admittedRatio()).isBetween(0.3, 0.6);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORWARDED", "CLIENT"})
    void repairKeepsAMinorityShareUnderLookupOverload(TrafficClass lookupClass) throws IOException {
        Source lookups = new Source(lookupClass, 0, 300, 2000, 10_000);
        Source repair = new Source(TrafficClass.REPAIR, 300, 20, 10, 1_000_000);
        Source sync = new Source(TrafficClass.SYNC, 400, 8, 16, 25_000);
        Source time = new Source(TrafficClass.TIME, 0, 300, 100, 500);
        simulateTraffic(lookups, repair, sync, time);
        assertThat(repair.uplinkShare()).isBetween(0.2, 0.4);
        assertThat(lookups.uplinkShare()).isGreaterThan(0.5);
        assertThat(List.of(sync, time)).extracting(Source::admittedRatio).containsOnly(1.0);
    }

    @ParameterizedTest
    @CsvSource({"SYNC,2", "SYNC,8", "OPERATIONS,3", "OPERATIONS,200", "WRITE,3", "TIME,3", "FORWARDED,3"})
    void higherClassFloodFromSeveralAddressesLeavesLookupsAndSyncServed(TrafficClass floodedClass, int addressCount)
            throws IOException {
        Source flooders = new Source(floodedClass, 0, addressCount, 5000, 10_000);
        flooders.connectionCount = 100;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        Source peers = new Source(TrafficClass.SYNC, 500, 8, 16, 25_000);
        simulateTraffic(flooders, clients, peers);
        assertThat(clients.admittedRatio()).isGreaterThan(0.99);
        assertThat(peers.admittedRatio()).isGreaterThan(addressCount == 8 ? 0.9 : 0.99);
        // The highest band allows a backlog of 20 s.
        assertThat(flooders.uplinkShare() + clients.uplinkShare() + peers.uplinkShare())
                .isBetween(0.98, 1 + 20.2 / SECONDS);
    }

    @ParameterizedTest
    @CsvSource({"SYNC,2", "OPERATIONS,3", "TIME,3", "FORWARDED,3"})
    void refusalsOfAHigherClassFloodLeaveLookupsServed(TrafficClass floodedClass, int addressCount) throws IOException {
        Source flooders = new Source(floodedClass, 0, addressCount, 18_000, 10_000);
        flooders.overheadBytes = 150;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        clients.overheadBytes = 150;
        simulateTraffic(flooders, clients);
        assertThat(clients.admittedRatio()).isGreaterThan(0.99);
    }

    @Test
    void refusalsOfALookupFloodFromSeveralAddressesLeaveLookupsServed() throws IOException {
        Source flooders = new Source(TrafficClass.CLIENT, 0, 3, 18_000, 10_000);
        flooders.overheadBytes = 350;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        simulateTraffic(flooders, clients);
        assertThat(clients.admittedRatio()).isGreaterThan(0.9);
    }

    @Test
    void overloadOfAllReservedSharesLeavesSyncAndWritesServed() throws IOException {
        meter.useLastResortHandshakeShare();
        Source coldClients = new Source(TrafficClass.CLIENT, 0, 300, 2000, 10_000);
        coldClients.handshakeBytes = 3000;
        Source sync = new Source(TrafficClass.SYNC, 400, 8, 60, 25_000);
        Source writes = new Source(TrafficClass.WRITE, 410, 2, 100, 5000);
        simulateTraffic(
                coldClients,
                new Source(TrafficClass.FORWARDED, 300, 100, 2000, 10_000),
                new Source(TrafficClass.TIME, 0, 300, 5000, 1000),
                sync,
                writes);
        assertThat(List.of(sync, writes)).extracting(Source::admittedRatio).containsOnly(1.0);
    }

    @Test
    void knownIssueFloodFromSeveralAddressesLeavesOtherClientsServed() throws IOException {
        Source flooders = new Source(TrafficClass.CLIENT, 0, 300, 5000, 10_000);
        flooders.connectionCount = 100;
        Source clients = new Source(TrafficClass.CLIENT, 300, 200, 134, 10_000);
        simulateTraffic(flooders, clients);
        assertThrows(
                AssertionError.class, () -> assertThat(clients.admittedRatio()).isGreaterThan(0.9));
    }

    @Test
    void knownIssueClientsBehindOneAddressGetAnEqualShareInAnOverload() throws IOException {
        Source shared = new Source(TrafficClass.CLIENT, 0, 1, 150, 10_000);
        shared.connectionCount = 100;
        Source others = new Source(TrafficClass.CLIENT, 1, 400, 600, 10_000);
        simulateTraffic(shared, others);
        assertThrows(
                AssertionError.class,
                () -> assertThat(shared.admittedRatio()).isGreaterThan(0.9 * others.admittedRatio()));
    }

    @Test
    void knownIssueRefusalsToTensOfAddressesLeaveLookupsServed() throws IOException {
        Source flooders = new Source(TrafficClass.SYNC, 0, 30, 18_000, 10_000);
        flooders.overheadBytes = 150;
        Source clients = new Source(TrafficClass.CLIENT, 200, 300, 134, 10_000);
        simulateTraffic(flooders, clients);
        assertThrows(
                AssertionError.class, () -> assertThat(clients.admittedRatio()).isGreaterThan(0.9));
    }

    @ParameterizedTest
    @CsvSource({"REFRESH,20,10000", "REPAIR,0.5,1000000", "CLIENT,0.25,2000000"})
    void knownIssueHigherClassFloodLeavesRefreshRepairAndBulkResponsesServed(
            TrafficClass trafficClass, double requestsPerSecond, int responseBytes) throws IOException {
        Source flooders = new Source(TrafficClass.SYNC, 0, 3, 5000, 10_000);
        Source clients = new Source(trafficClass, 200, 20, requestsPerSecond, responseBytes);
        Source baseline = new Source(trafficClass, 200, 20, requestsPerSecond, responseBytes);
        simulateTraffic(baseline);
        assertThat(baseline.admittedRatio()).isGreaterThan(0.9);
        simulateTraffic(flooders, clients);
        assertThrows(
                AssertionError.class, () -> assertThat(clients.admittedRatio()).isGreaterThan(0.5));
    }

    @Test
    void knownIssueFloodingAddressTakesNoOtherAddressesQuota() {
        ClientKey key = new ClientKey();
        FairQuota quota = new FairQuota(100);
        assertThat(quota.tryAcquire(key.computeSlot(InetAddresses.fromInteger(0)), 80))
                .isTrue();
        List<Integer> refusedAddresses = new ArrayList<>();
        for (int address = 1; address <= 20_000; address++) {
            int slot = key.computeSlot(InetAddresses.fromInteger(address));
            if (quota.tryAcquire(slot, 1)) {
                quota.release(slot, 1);
            } else {
                refusedAddresses.add(address);
            }
        }
        assertThrows(AssertionError.class, () -> assertThat(refusedAddresses).isEmpty());
    }

    private void simulateTraffic(Source... sources) throws IOException {
        MonthlyTraffic monthly =
                MonthlyTraffic.open(directory.resolve("traffic"), null, meter::getTotalBytes, Clock.systemUTC());
        AdmissionController controller =
                new AdmissionController(ServerConfig.Limits.DEFAULT, meter, monthly, metrics, () -> nowNanos);
        EventLoopDelay idleLoop = new EventLoopDelay(probe -> {}, () -> nowNanos);
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < SECONDS * STEPS_PER_SECOND; step++) {
            nowNanos += 1_000_000_000 / STEPS_PER_SECOND;
            for (Source source : sources) {
                if (random.nextDouble() * STEPS_PER_SECOND >= source.requestsPerSecond) {
                    continue;
                }
                int slot = source.firstSlot + random.nextInt(source.clientCount);
                source.offeredCount++;
                if (source.handshakeBytes > 0) {
                    if (controller
                            .admitConnection(
                                    InetAddress.getLoopbackAddress(), slot, source.handshakeBytes, idleLoop, nowNanos)
                            .isEmpty()) {
                        continue;
                    }
                    source.handshakeCount++;
                    meter.recordSent(source.handshakeBytes);
                    controller.getConnectionQuota().release(slot, 1);
                }
                if (source.overheadBytes > 0) {
                    if (controller.causesExcessOverhead(slot, false, nowNanos)) {
                        continue;
                    }
                    controller.chargeOverhead(slot, source.overheadBytes, nowNanos);
                }
                ConnectionDemand demand = source.demands.computeIfAbsent(
                        slot * source.connectionCount + random.nextInt(source.connectionCount),
                        _ -> new ConnectionDemand(nowNanos));
                if (controller.admitRequest(source.trafficClass, slot, demand, 0, nowNanos) == null) {
                    if (controller.admitResponse(source.trafficClass, slot, demand, source.responseBytes, nowNanos)) {
                        source.admittedCount++;
                        controller.chargeResponse(source.trafficClass, slot, demand, source.responseBytes, nowNanos);
                    }
                    controller.releaseRequest(source.trafficClass, slot);
                }
            }
        }
    }
}
