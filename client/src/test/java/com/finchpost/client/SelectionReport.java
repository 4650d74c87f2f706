package com.finchpost.client;

import static com.finchpost.client.SimulatedFleet.REGIONS;

import com.finchpost.client.FakeNetwork.Behavior;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** Prints the simulated waits and costs that journal/failover.md and journal/tail-latency.md quote. */
final class SelectionReport {
    /** As in the fleet run: 150,000 lookups/s from 115,000 clients. */
    private static final double LOOKUPS_PER_CLIENT_SECOND = 1.3;

    private static final List<String> LOST_REGION = REGIONS.subList(0, 1);

    private final Pattern rowFilter;
    private int mirrorsPerRegion = 175;
    private double silentShare = SimulatedFleet.REFERENCE_SILENT_SHARE;
    private int clientCount = 2000;

    private SelectionReport(Pattern rowFilter) {
        this.rowFilter = rowFilter;
    }

    /** The optional argument is a regular expression that selects scenarios by name. */
    static void main(String[] arguments) {
        new SelectionReport(Pattern.compile(arguments.length == 0 ? "" : arguments[0])).printTable();
    }

    private void printTable() {
        IO.println("Waits are in ms, and counts are per lookup.");
        IO.println(
                "scenario                      p50   p92   p99 warm_p99 cold_p99  >240ms     >1s  origin requests connects handshakes origin_requests");
        printRow("steady", REGIONS, (_, clients) -> clients.runTraffic(LOOKUPS_PER_CLIENT_SECOND, 40_000));
        printRow("return after an hour", REGIONS, (fleet, clients) -> {
            fleet.time.advanceTime(3_500_000);
            shuffleBehaviors(fleet);
            clients.disconnectClients();
            clients.runOneLookupEach();
        });
        printLoss("region lost", LOST_REGION, LOST_REGION, false);
        printLoss("lost, restart", LOST_REGION, LOST_REGION, true);
        printLoss("2 lost, restart", LOST_REGION, REGIONS.subList(0, 2), true);
        printLoss("all lost, restart", REGIONS, REGIONS, true);
        printRow("all lost, origin refuses", REGIONS, (fleet, clients) -> {
            fleet.silenceRegions(REGIONS);
            fleet.origins.forEach(origin -> origin.behavior = FakeNetwork.REFUSING);
            clients.runOneLookupEach();
        });
        silentShare = 0.5;
        printRow("half silent", REGIONS, (_, clients) -> clients.runTraffic(LOOKUPS_PER_CLIENT_SECOND, 40_000));
        printLoss("half silent, lost", LOST_REGION, LOST_REGION, false);
        silentShare = SimulatedFleet.REFERENCE_SILENT_SHARE;
        mirrorsPerRegion = 20;
        printLoss("160 mirrors, restart", LOST_REGION, LOST_REGION, true);
        // 134 lookups/s for each honest mirror.
        mirrorsPerRegion = 3;
        clientCount = 1650;
        for (double requestMillis : List.of(3.0, 4.0, 5.0, 8.0, 15.0)) {
            printRow("cpu %.0f ms".formatted(requestMillis), REGIONS, (fleet, clients) -> {
                fleet.limitMirrorProcessors(new SimulatedProcessor.Settings(requestMillis, 200));
                // The first interval is the transient after the step.
                clients.runTraffic(LOOKUPS_PER_CLIENT_SECOND, 12_000);
                clients.runTraffic(LOOKUPS_PER_CLIENT_SECOND, 30_000);
            });
        }
    }

    private void printLoss(String name, List<String> clientRegions, List<String> lostRegions, boolean restart) {
        BiConsumer<SimulatedFleet, SimulatedPopulation> loseRegions = (fleet, clients) -> {
            clients.runTraffic(LOOKUPS_PER_CLIENT_SECOND, 5_000);
            fleet.silenceRegions(lostRegions);
            if (restart) {
                clients.restartClients();
            }
        };
        printRow(name + ": first", clientRegions, loseRegions.andThen((_, clients) -> clients.runOneLookupEach()));
        printRow(
                name + ": 10 s",
                clientRegions,
                loseRegions.andThen((_, clients) -> clients.runTraffic(LOOKUPS_PER_CLIENT_SECOND, 10_000)));
    }

    private void printRow(
            String name, List<String> clientRegions, BiConsumer<SimulatedFleet, SimulatedPopulation> scenario) {
        if (!rowFilter.matcher(name).find()) {
            return;
        }
        var fleet = new SimulatedFleet(mirrorsPerRegion, silentShare, 1);
        var clients = new SimulatedPopulation(fleet, clientRegions, clientCount);
        scenario.accept(fleet, clients);
        IO.println("%-27s %5.0f %5.0f %5.0f %8.0f %8.0f %6.2f%% %6.2f%% %6.2f%% %8.2f %8.3f %10.3f %15.3f"
                .formatted(
                        name,
                        clients.computeWaitMillis(50),
                        clients.computeWaitMillis(92),
                        clients.computeWaitMillis(99),
                        clients.computeWaitMillis(99, SimulatedPopulation.ClientClass.WARM),
                        clients.computeWaitMillis(99, SimulatedPopulation.ClientClass.COLD),
                        100 * clients.computeShare(outcome -> outcome.waitMillis() > 240),
                        100 * clients.computeShare(outcome -> outcome.waitMillis() > 1000),
                        100 * clients.computeOriginShare(),
                        clients.computePerLookup(fleet.requestCount),
                        clients.computePerLookup(fleet.connectCount),
                        clients.computePerLookup(fleet.handshakeCount),
                        clients.computePerLookup(fleet.originRequestCount)));
    }

    /** Makes each mirror's fault independent of what the clients have learned about it. */
    private static void shuffleBehaviors(SimulatedFleet fleet) {
        List<Behavior> behaviors = new ArrayList<>();
        fleet.network.mirrors.forEach(mirror -> behaviors.add(mirror.behavior));
        Collections.shuffle(behaviors, fleet.time.getRandom());
        fleet.network.mirrors.forEach(mirror -> mirror.behavior = behaviors.removeLast());
    }
}
