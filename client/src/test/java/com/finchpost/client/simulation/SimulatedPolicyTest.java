package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.client.policy.Failure;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.policy.SelectionPolicy;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import com.finchpost.client.simulation.SimulatedNode.Costs;
import com.finchpost.client.simulation.SimulatedPopulation.ClientClass;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Waits and costs of the selection policy. Time is virtual, so the results do not depend on the machine. */
@Tag("simulation")
class SimulatedPolicyTest {

    private SimulatedFleet fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1);
    private SimulatedPopulation clients;

    /** Almost 1% of the warm lookups meet a slow holder, so their p99 needs about 20,000 lookups, which several seeds supply. */
    @ParameterizedTest
    @CsvSource({"80, 1, 5", "400, 1.3, 1"})
    void steadyTrafficMeetsTheTargetWithFewHandshakes(int clientCount, double lookupsPerClientSecond, int seedCount) {
        List<SimulatedPopulation.Outcome> earlierOutcomes = new ArrayList<>();
        for (int seed = 1; seed <= seedCount; seed++) {
            if (clients != null) {
                earlierOutcomes.addAll(clients.outcomes);
            }
            fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
            startFleet(175, _ -> true, clientCount);
            clients.lookupsPerClientSecond = lookupsPerClientSecond;
            clients.measureTraffic(50_000);
            assertThat(clients.computeWaitMillis(99)).isLessThan(300);
            // Cold and new clients, 12% of the lookups, need at least one each.
            assertThat(clients.computePerLookup(fleet.handshakeCount)).isBetween(0.1, 0.16);
        }
        clients.outcomes.addAll(earlierOutcomes);
        assertThat(clients.computeWaitMillis(99, ClientClass.WARM)).isLessThan(100);
    }

    @Test
    void warmLookupsOfTheFirstSeedAloneMeetTheTarget() {
        startFleet(175, _ -> true, 80);
        clients.lookupsPerClientSecond = 1;
        clients.measureTraffic(50_000);

        assertThat(clients.computeWaitMillis(99, ClientClass.WARM)).isLessThan(100);
    }

    @ParameterizedTest
    @CsvSource({"20, false", "20, true", "175, false", "175, true"})
    void clientsOfALostRegionReachAnotherWithinASecond(int mirrorsPerRegion, boolean restart) {
        startFleet(mirrorsPerRegion, region -> region == 0, 100);
        fleet.setMirrors(region -> region == 0, Behavior.SILENT);
        clients.restartClients(_ -> restart);
        clients.runOneLookupEach();
        assertThat(clients.computeWaitMillis(92)).isLessThan(1000);
        assertThat(clients.computePerLookup(fleet.handshakeCount)).isLessThan(3);
        assertThat(clients.computeOriginShare()).isZero();
        clients.runOneLookupEach();
        assertThat(clients.computeWaitMillis(92)).isLessThan(200);
        assertThat(clients.computePerLookup(fleet.handshakeCount)).isLessThan(0.1);
    }

    @Test
    void concurrentLookupsInALostRegionShareTheirHandshakes() {
        startFleet(175, region -> region == 0, 50);
        fleet.setMirrors(region -> region == 0, Behavior.SILENT);
        clients.runConcurrentLookups(8);
        assertThat(clients.computeWaitMillis(90)).isLessThan(1200);
        assertThat(fleet.handshakeCount).isLessThan(3 * 50);
    }

    /** The late answers raise the retry timeout, which turns off the hedges. */
    @Test
    void clientLeavesAMirrorThatStaysSlowAfterTheOthersHaveRecovered() {
        fleet.silentShare = 0;
        fleet.faultyShare = 0;
        fleet.addNodes(20);
        var slowCosts = new SimulatedNode.Costs(1_500, 0, 0, 0);
        fleet.mirrors.forEach(mirror -> mirror.costs = slowCosts);
        SimulatedDevice device = createDevice("r0");
        SimulatedNode slowMirror = null;
        for (int count = 0; count < 20; count++) {
            slowMirror = runLookup(device, 4_000);
        }
        fleet.mirrors.forEach(mirror -> mirror.costs = SimulatedNode.Costs.NONE);
        slowMirror.costs = slowCosts;
        assertThat(runLookup(device, 4_000)).isEqualTo(slowMirror);
        for (int count = 0; count < 12; count++) {
            runLookup(device, 4_000);
        }

        assertThat(runLookup(device, 300)).isNotNull().isNotEqualTo(slowMirror);
    }

    @Test
    void originAnswersInAboutTwoSecondsWhenEveryMirrorIsSilent() {
        startFleet(175, _ -> true, 80);
        fleet.setMirrors(_ -> true, Behavior.SILENT);
        clients.runOneLookupEach();
        assertThat(clients.computeOriginShare()).isEqualTo(1);
        assertThat(clients.computeWaitMillis(99)).isLessThan(2500);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void clientsDoNotCollapseMirrorsThatRunNearTheirCapacity(int seed) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        // 134 lookups/s for each of 7 honest mirrors take 84% of a processor, without any hedge.
        startOverloadedRegion(4);
        clients.measureTraffic(8_000);
        assertThat(clients.computeWaitMillis(99)).isLessThan(1000);
        assertThat(clients.computeOriginShare()).isLessThan(0.005);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void mirrorsKeepAnsweringFarAboveTheirCapacity(int seed) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        // With their handshakes, 7 honest mirrors can answer about 60% of the lookups.
        startOverloadedRegion(8);
        clients.offerTraffic(8_000);
        clients.measureTraffic(8_000);
        assertThat(clients.computeOriginShare()).isLessThan(0.7);
        assertThat(clients.computePerLookup(fleet.connectCount)).isLessThan(1.5);
        assertThat(clients.computePerLookup(fleet.reachedConnectCount)).isLessThan(0.6);
        // Expected to fail: journal/client-failover.md. Release 0.6.0 met this limit.
        assertThrows(
                AssertionError.class,
                () -> assertThat(clients.computePerLookup(fleet.connectCount)).isLessThan(1));
    }

    @ParameterizedTest
    @CsvSource({"0.5, false", "0.2, true"})
    void newClientsFindTheirRegion(double silentShare, boolean hasCloseRegions) {
        fleet.silentShare = silentShare;
        fleet.hasCloseRegions = hasCloseRegions;
        startFleet(175, _ -> true, 4_000);
        runLookupsFor(15_000);
        // From 1% on, the clients in another region set the warm p99.
        assertThat(clients.computeRemoteShare()).isLessThan(0.01);
    }

    @Test
    void newClientsFindTheirRegionWhenHalfOfTheMirrorsAreSilent() {
        fleet.silentShare = 0.5;
        startFleet(175, _ -> true, 400);
        runLookupsFor(15_000);
        clients.closeConnections();
        clients.runOneLookupEach();
        // A cold lookup in another region takes 450 ms.
        assertThat(clients.computeShare(outcome -> outcome.waitMillis() >= 450)).isLessThan(0.01);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void originAnswersWithoutASearchUntilAProbeFindsAMirror(int seed) {
        fleet = new SimulatedFleet(PolicyParameters.DEFAULT, seed);
        startFleet(20, _ -> true, 40);
        fleet.setMirrors(_ -> true, Behavior.SILENT);
        clients.runOneLookupEach();

        clients.runOneLookupEach();
        assertThat(clients.computeWaitMillis(100)).isLessThan(200);
        assertThat(clients.computePerLookup(fleet.connectCount)).isLessThanOrEqualTo(1);

        fleet.setMirrors(_ -> true, Behavior.HONEST);
        runLookupsFor(5_000);
        assertThat(clients.computeOriginShare()).isZero();
    }

    @Test
    void clientsLeaveAFrozenMirrorForANearbyOne() {
        startFleet(20, region -> region == 0, 100);
        SimulatedNode frozen = clients.outcomes.getFirst().winner();
        frozen.freezeAt(fleet.time.nowMillis);
        runLookupsFor(5_000);
        assertThat(clients.outcomes).anyMatch(outcome -> outcome.winner().equals(frozen));
        runLookupsFor(25_000);
        assertThat(clients.outcomes).noneMatch(outcome -> outcome.winner().equals(frozen));
        assertThat(clients.computeRemoteShare()).isZero();
    }

    @Test
    void clientsLeaveARegionWhoseMirrorsAllLag() {
        startFleet(20, region -> region == 0, 20);
        fleet.mirrors.stream()
                .filter(mirror -> mirror.regionIndex == 0 && mirror.behavior == Behavior.HONEST)
                .forEach(mirror -> mirror.freezeAt(fleet.time.nowMillis));
        runLookupsFor(150_000);
        assertThat(clients.computeRemoteShare()).isEqualTo(1);
    }

    @Test
    void agingRootsOfAStoppedOriginCauseFewRequestsAndNoWait() {
        startFleet(20, region -> region == 0, 20);
        fleet.stopOrigin();
        long requestCount = 0;
        int roundCount = 200;
        for (int round = 0; round < roundCount; round++) {
            clients.runOneLookupEach();
            requestCount += fleet.requestCount;
            assertThat(clients.computeWaitMillis(100)).isLessThan(300);
        }
        assertThat(clients.computePerLookup(requestCount) / roundCount).isBetween(1.01, 1.07);
    }

    @ParameterizedTest
    @CsvSource({"r0, 0.2, 0", ", 0, 0", ", 0.5, 0", "r0, 0.2, 1000", ", 0.2, 1000"})
    void startingClientInAnOriginOutageAsksAtMostFiveMirrorsAndEachOriginNodeForTheTime(
            String region, double silentShare, int offlineMillis) {
        fleet.silentShare = silentShare;
        fleet.faultyShare = silentShare / 2;
        fleet.addNodes(175);
        List<Behavior> behaviors =
                fleet.mirrors.stream().map(mirror -> mirror.behavior).toList();
        for (int count = 0; count < 90; count++) {
            fleet.stopOrigin();
            fleet.setMirrors(_ -> true, Behavior.REFUSING);
            fleet.time.scheduleAction(offlineMillis, () -> {
                for (int index = 0; index < behaviors.size(); index++) {
                    fleet.mirrors.get(index).behavior = behaviors.get(index);
                }
            });
            SimulatedDevice device = createDevice(region);
            device.timeRequestNodes = new ArrayList<>();
            assertThat(runLookup(device, 15_000)).isNotNull();
            assertThat(device.timeRequestNodes)
                    .containsOnlyOnceElementsOf(fleet.origins)
                    .hasSizeBetween(fleet.originCount + 4, fleet.originCount + 5);
        }
    }

    /** With silent mirrors, 3 s need a timeout below that. The default of 5 s is what {@link #slowMirrorsTimeProofIsAwaited} needs. */
    @ParameterizedTest
    @CsvSource({", 0, 5000", "r0, 0, 5000", "r0, 0.2, 1200"})
    void startingClientInAnOriginOutageNeedsThreeSeconds(String region, double silentShare, int attemptTimeoutMillis) {
        fleet.parameters = fleet.parameters.withValues(Map.of("attempt_timeout_millis", attemptTimeoutMillis));
        fleet.silentShare = silentShare;
        fleet.faultyShare = silentShare / 2;
        fleet.addNodes(175);
        for (int count = 0; count < 90; count++) {
            fleet.stopOrigin();
            assertThat(runLookup(createDevice(region), 3_000)).isNotNull();
        }
    }

    @Test
    void slowMirrorsTimeProofIsAwaited() {
        NodeDirectory directory = fleet.addNodes(175).directory;
        NodeAddress slowMirror = directory.getMirrors().getFirst();
        var policy = new SelectionPolicy(PolicyParameters.DEFAULT, directory, "r0", null, null, 1, 0);
        policy.handleEvent(new PolicyEvent.TimeSearchStarted(1), 0);
        List<PolicyAction> actions =
                new ArrayList<>(policy.handleEvent(new PolicyEvent.ProofAwaited(1, slowMirror), 0));
        actions.addAll(policy.handleEvent(new PolicyEvent.TimerFired(1), 295));
        for (int index = 0; index < actions.size(); index++) {
            if (actions.get(index) instanceof PolicyAction.StartAttempt start
                    && !start.node().equals(slowMirror)) {
                actions.addAll(policy.handleEvent(
                        new PolicyEvent.Failed(1, start.node(), Failure.of(Failure.Kind.BUSY)), 295));
            }
        }
        actions.addAll(policy.handleEvent(new PolicyEvent.TimerFired(1), 4_999));
        var noSigner = new PolicyAction.ReportNoSigner(1);
        assertThat(actions).doesNotContain(noSigner);
        assertThat(policy.handleEvent(new PolicyEvent.TimerFired(1), 5_000)).contains(noSigner);
    }

    @ParameterizedTest
    @CsvSource({"r0, 0.2", ", 0"})
    void startingClientInAnOriginOutageNeedsThreeSecondsUnlessATimeRequestIsUnanswered(
            String region, double silentShare) {
        fleet.silentShare = silentShare;
        fleet.faultyShare = silentShare / 2;
        fleet.addNodes(175);
        for (int count = 0; count < 90; count++) {
            fleet.stopOrigin();
            SimulatedDevice device = createDevice(region);
            List<SimulatedNode> winners = new ArrayList<>();
            device.startLookup(8_000, winners::add);
            fleet.time.advanceTime(3_000);
            // A mirror that is only slow may hold the proof that the answer has expired, so it gets its 5 s.
            if (device.hasAnswerAwaitingProof() && device.hasPendingTimeRequest()) {
                fleet.time.advanceTime(5_000);
            }
            assertThat(winners).hasSize(1).doesNotContainNull();
        }
    }

    @Test
    void mirrorsThatRefuseTheTimeDoNotShortenTheWaitForTheOrigin() {
        NodeDirectory directory = fleet.addNodes(175).directory;
        var policy = new SelectionPolicy(PolicyParameters.DEFAULT, directory, "r0", null, null, 1, 0);
        policy.handleEvent(new PolicyEvent.TimeSearchStarted(1), 0);
        Queue<PolicyAction> actions = new ArrayDeque<>(policy.handleEvent(
                new PolicyEvent.ProofAwaited(1, directory.getMirrors().getFirst()), 0));
        while (!actions.isEmpty()) {
            if (actions.remove() instanceof PolicyAction.StartAttempt start
                    && directory.getMirrors().contains(start.node())) {
                actions.addAll(
                        policy.handleEvent(new PolicyEvent.Failed(1, start.node(), Failure.of(Failure.Kind.BUSY)), 0));
            }
        }
        var noSigner = new PolicyAction.ReportNoSigner(1);
        assertThat(policy.handleEvent(new PolicyEvent.TimerFired(1), 500))
                .filteredOn(PolicyAction.StartAttempt.class::isInstance)
                .hasSize(fleet.originCount - 1);
        assertThat(policy.handleEvent(new PolicyEvent.TimerFired(1), 5_499)).doesNotContain(noSigner);
        assertThat(policy.handleEvent(new PolicyEvent.TimerFired(1), 5_500)).contains(noSigner);
    }

    @ParameterizedTest
    @CsvSource({"5, REFUSING, 1", "175, REFUSING, 100", "175, SILENT, 100"})
    void liarsWithOneExpiredRootDoNotHideAnHonestMirror(int mirrorsPerRegion, Behavior origins, int indexStep) {
        fleet.addNodes(mirrorsPerRegion).setOrigins(origins);
        fleet.time.advanceTime(310_000);
        for (int index = 0; index < fleet.mirrors.size(); index += indexStep) {
            fleet.mirrors.forEach(mirror -> mirror.freezeAt(0));
            SimulatedNode honest = fleet.mirrors.get(index);
            honest.behavior = Behavior.HONEST;
            assertThat(runLookup(createDevice("r0"), 30_000)).isEqualTo(honest);
        }
    }

    @Test
    void originThatClosesConnectionsIsBackedOff() {
        startFleet(20, _ -> true, 8);
        fleet.setMirrors(_ -> true, Behavior.SILENT);
        fleet.setOrigins(Behavior.REFUSING);
        clients.runOneLookupEach();
        clients.runOneLookupEach();
        assertThat(clients.computePerLookup(fleet.originRequestCount)).isBetween(5.0, 11.0);
    }

    @Test
    void originThatRecoversDuringItsBackoffServesTheNextLookup() {
        startFleet(1, _ -> true, 40);
        fleet.setMirrors(_ -> true, Behavior.REFUSING);
        fleet.setOrigins(Behavior.REFUSING);
        clients.runOneLookupEach();
        clients.runOneLookupEach();
        fleet.origins.getFirst().behavior = Behavior.HONEST;
        clients.runOneLookupEach();
        assertThat(clients.computeOriginShare()).isEqualTo(1);
    }

    @Test
    void clientOfABusyOriginConnectsToTwoOfItsFiveNodes() {
        startFleet(20, _ -> true, 8);
        fleet.setMirrors(_ -> true, Behavior.SILENT);
        fleet.setOrigins(Behavior.BUSY);
        clients.runOneLookupEach();
        assertThat(clients.computePerLookup(fleet.handshakeCount)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"SILENT, 0", "SILENT, 1", "REFUSING, 1", "FORGING, 1", "BUSY, 0", "BEHIND, 0"})
    void onlyHonestMirrorAmong1400IsFoundWithinOnePass(Behavior others, int shedCount) {
        for (int index = 0; index < 1400; index += 200) {
            var network = new SimulatedFleet(PolicyParameters.DEFAULT, index).addNodes(175);
            SimulatedNode honest = isolateHonestMirror(network, index, others, shedCount);
            List<SimulatedNode> winners = new ArrayList<>();
            new SimulatedDevice(network, 0, null, SimulatedDevice.Recorder.NONE).startLookup(75_000, winners::add);
            network.time.advanceTime(75_000);
            assertThat(winners).containsExactly(honest);
        }
    }

    @ParameterizedTest
    @CsvSource({"200, 0", "1000, 1"})
    void overlappingLookupsWithDeadlinesFindTheOnlyHonestMirrorWithinOnePass(int intervalMillis, int shedCount) {
        for (int index = 0; index < 1400; index += 200) {
            var network = new SimulatedFleet(PolicyParameters.DEFAULT, index).addNodes(175);
            SimulatedNode honest = isolateHonestMirror(network, index, Behavior.SILENT, shedCount);
            var device = new SimulatedDevice(network, 0, null, SimulatedDevice.Recorder.NONE);
            List<SimulatedNode> winners = new ArrayList<>();
            while (!winners.contains(honest) && network.time.nowMillis < 75_000) {
                device.startLookup(10_000, winners::add);
                network.time.advanceTime(intervalMillis);
            }
            assertThat(winners).as("mirror %s", index).contains(honest);
        }
    }

    @ParameterizedTest
    @CsvSource({"25, BUSY, 1, 30000", "25, BEHIND, 1, 30000", "175, BUSY, 1, 35000", "25, BUSY, 4, 60000"})
    void honestMirrorThatWasBusyIsFoundAmongRefusingOnes(
            int mirrorsPerRegion, Behavior others, int shedCount, int deadlineMillis) {
        for (int index = 0; index < 200; index += 20) {
            fleet = new SimulatedFleet(PolicyParameters.DEFAULT, index).addNodes(mirrorsPerRegion);
            SimulatedNode honest = isolateHonestMirror(fleet, index * mirrorsPerRegion / 25, others, shedCount);
            assertThat(runLookup(createDevice(null), deadlineMillis))
                    .as("seed %s", index)
                    .isEqualTo(honest);
        }
    }

    @Test
    void knownIssueBrowserFindsHonestMirrorThatWasBusyOnceAmong200BusyOnes() {
        List<SimulatedNode> winners = new ArrayList<>();
        for (int index = 0; index < 200; index += 20) {
            fleet = new SimulatedFleet(PolicyParameters.DEFAULT, index);
            fleet.useBrowsers();
            // The simulated node also counts a preflight toward shedCount.
            isolateHonestMirror(fleet.addNodes(25), index, Behavior.BUSY, 2);
            winners.add(runLookup(createDevice(null), 60_000));
        }
        assertThrows(AssertionError.class, () -> assertThat(winners).doesNotContainNull());
    }

    @ParameterizedTest
    @CsvSource({"3, BEHIND, 12000", "4, BUSY, 12000", "8, BUSY, 12000", "3, BEHIND, 45000", "3, REFUSING, 7000"})
    void concurrentLookupsReturnToARestartedMirror(int mirrorCount, Behavior others, int downtimeMillis) {
        fleet.regionCount = 1;
        fleet.originCount = 1;
        SimulatedNode honest = isolateHonestMirror(fleet.addNodes(mirrorCount), 0, others, 0);
        fleet.setOrigins(Behavior.REFUSING);
        SimulatedDevice device = createDevice("r0");
        assertThat(runLookup(device, 5000)).isEqualTo(honest);
        honest.behavior = others;
        List<SimulatedNode> winners = new ArrayList<>();
        for (int count = 0; count < 300; count++) {
            device.startLookup(100_000, winners::add);
        }
        fleet.time.advanceTime(6000);
        honest.behavior = Behavior.REFUSING;
        fleet.time.advanceTime(downtimeMillis);
        honest.behavior = Behavior.HONEST;
        fleet.time.advanceTime(15_000);
        assertThat(Collections.frequency(winners, honest)).isEqualTo(300);
    }

    @Test
    void exhaustedLookupAsksARecoveredMirrorOnce() {
        fleet.regionCount = 1;
        SimulatedNode mirror = isolateHonestMirror(fleet.addNodes(1), 0, Behavior.SILENT, 0);
        SimulatedDevice device = createDevice("r0");
        device.policy.setDirectory(new NodeDirectory(List.of(), List.of(mirror.address)));
        assertThat(runLookup(device, 1000)).isEqualTo(mirror);
        mirror.behavior = Behavior.REFUSING;

        // The mirror recovers during its last backoff, just before the lookup would fail.
        fleet.time.scheduleAction(14_900, () -> mirror.behavior = Behavior.HONEST);
        assertThat(runLookup(device, 16_000)).isEqualTo(mirror);

        // The mirror drops the connection for one query, and answers all others.
        mirror.behavior = Behavior.REFUSING;
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(600_000, winners::add);
        device.holder = mirror;
        for (int count = 0; count < 17; count++) {
            assertThat(runLookup(device, 1000)).isEqualTo(mirror);
        }
        assertThat(winners).containsOnlyNulls();
    }

    @Test
    void scanRepeatsBusyMirrorsOncePerScanDelay() {
        fleet.addNodes(25).setMirrors(_ -> true, Behavior.BUSY);
        fleet.setOrigins(Behavior.SILENT);
        SimulatedDevice device = createDevice("r0");
        assertThat(runLookup(device, 60_000)).isNull();
        device.askedNodes.removeAll(fleet.origins);
        // Five passes after the first 10 s, and one repeat in each idle round.
        assertThat(device.askedNodes).hasSizeBetween(4 * 200, 5 * 200 + 120);
    }

    @Test
    void shortSearchesOfRestartingClientsContinueOneScan() {
        fleet.addNodes(175).setMirrors(_ -> true, Behavior.SILENT);
        fleet.setOrigins(Behavior.SILENT);
        SimulatedDevice device = createDevice("r0");
        for (int count = 0; count < 8; count++) {
            assertThat(runLookup(device, 9_000)).isNull();
            device.restartDevice();
        }
        assertThat(device.askedNodes).containsAll(fleet.mirrors);
    }

    @Test
    void mirrorsThatSayBusyGetAtMostAQuarterOfAScan() {
        fleet.addNodes(175).setMirrors(_ -> true, Behavior.BUSY);
        fleet.setOrigins(Behavior.SILENT);
        SimulatedDevice device = createDevice("r0");
        runLookup(device, 18_000);
        int attemptCount = device.askedNodes.size();
        device.askedNodes.removeAll(fleet.origins);
        int repeatCount = device.askedNodes.size() - new HashSet<>(device.askedNodes).size();
        assertThat(repeatCount).isBetween(100, attemptCount / 4);
    }

    @ParameterizedTest
    @CsvSource({"SILENT", "BUSY", "FORGING"})
    void browserStartsAtMost32ConnectionsInFiveSeconds(Behavior behavior) {
        fleet.useBrowsers();
        // With the default silent_connection_millis, max_silent_connections would pause the scan.
        fleet.parameters = fleet.parameters.withValues(Map.of("silent_connection_millis", 0));
        fleet.addNodes(175).setMirrors(_ -> true, behavior);
        fleet.setOrigins(Behavior.SILENT);
        createDevice(null).startLookup(90_000, _ -> {});
        List<Long> connectCounts = new ArrayList<>();
        for (int count = 0; count < 18; count++) {
            fleet.resetCounters();
            fleet.time.advanceTime(4_999);
            connectCounts.add(fleet.connectCount - fleet.originRequestCount);
        }
        assertThat(Collections.max(connectCounts)).isBetween(16L, 32L);
    }

    @Test
    void browserLeavesMostOfItsSocketsToOtherPagesWhileMirrorsAreSilent() {
        fleet.useBrowsers();
        fleet.addNodes(175).setMirrors(_ -> true, Behavior.SILENT);
        fleet.setOrigins(Behavior.SILENT);
        createDevice(null).startLookup(600_000, _ -> {});
        for (int count = 0; count < 3; count++) {
            fleet.resetCounters();
            fleet.time.advanceTime(130_000);
            assertThat(fleet.connectCount - fleet.originRequestCount).isBetween(64L, 140L);
        }
    }

    @Test
    void mirrorThatCatchesUpAfterALongOutageIsFoundWithinOnePass() {
        fleet.addNodes(175).stopOrigin();
        fleet.mirrors.forEach(mirror -> mirror.freezeAt(0));
        fleet.time.advanceTime(310_000);
        SimulatedDevice device = createDevice("r0");
        for (int count = 0; count < 6; count++) {
            assertThat(runLookup(device, 15_000)).isNull();
        }
        assertThat(device.askedNodes).containsAll(fleet.mirrors);
        fleet.resumeOrigin();
        fleet.setOrigins(Behavior.REFUSING);
        fleet.mirrors.getLast().behavior = Behavior.HONEST;
        assertThat(runLookup(device, 20_000)).isEqualTo(fleet.mirrors.getLast());
    }

    @Test
    void liarsWithOneExpiredRootDoNotHideTheLastOriginNode() {
        fleet.addNodes(20).setOrigins(Behavior.SILENT);
        fleet.mirrors.forEach(mirror -> mirror.freezeAt(0));
        fleet.origins.getLast().behavior = Behavior.HONEST;
        fleet.time.advanceTime(310_000);
        for (int count = 0; count < 20; count++) {
            assertThat(runLookup(createDevice(null), 10_000)).isEqualTo(fleet.origins.getLast());
        }
    }

    private static SimulatedNode isolateHonestMirror(
            SimulatedFleet network, int index, Behavior others, int shedCount) {
        network.setMirrors(_ -> true, others);
        network.setOrigins(Behavior.SILENT);
        SimulatedNode honest = network.mirrors.get(index);
        honest.behavior = Behavior.HONEST;
        honest.shedCount = shedCount;
        return honest;
    }

    private SimulatedDevice createDevice(String configuredRegion) {
        var device = new SimulatedDevice(fleet, 0, configuredRegion, SimulatedDevice.Recorder.NONE);
        device.askedNodes = new ArrayList<>();
        return device;
    }

    /** Returns the winner, or null. */
    private SimulatedNode runLookup(SimulatedDevice device, int deadlineMillis) {
        List<SimulatedNode> winners = new ArrayList<>();
        device.startLookup(deadlineMillis, winners::add);
        fleet.time.advanceTime(deadlineMillis + 1);
        return winners.getFirst();
    }

    /** Every client makes about one lookup per second. */
    private void runLookupsFor(long durationMillis) {
        double endMillis = fleet.time.nowMillis + (double) durationMillis;
        while (fleet.time.nowMillis < endMillis) {
            clients.runOneLookupEach();
        }
    }

    private void startOverloadedRegion(int lookupMillis) {
        startFleet(10, region -> region == 0, 720);
        fleet.setMirrors(region -> region > 0, Behavior.SILENT);
        fleet.mirrors.forEach(mirror -> mirror.costs = Costs.ofExpensiveHandshakes(lookupMillis));
    }

    private void startFleet(int mirrorsPerRegion, IntPredicate hasClients, int clientCount) {
        clients = new SimulatedPopulation(fleet.addNodes(mirrorsPerRegion), hasClients, clientCount);
    }
}
