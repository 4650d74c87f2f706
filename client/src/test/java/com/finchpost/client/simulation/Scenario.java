package com.finchpost.client.simulation;

import com.finchpost.client.simulation.SimulatedNode.Behavior;
import com.finchpost.client.simulation.SimulatedNode.Costs;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A simulated run, which builds its fleet and returns the population whose outcomes are the result. */
record Scenario(String name, Function<SimulatedFleet, SimulatedPopulation> run) {
    private static final int CLIENT_COUNT = 2000;

    /** 7 of 10 mirrors per region are honest, and each gets 134 lookups/s from these clients. */
    private static final int PEAK_CLIENT_COUNT = 5_770;

    /** The ratios that were measured on a small mirror, scaled so that it is full at about 2.7 times its share. */
    private static final Costs SMALL_MIRROR_COSTS = new Costs(2, 0.7, 3, 0.7);

    /** The full fleet's shields carried about 1,500 connections/s. A simulated region has a twentieth of its clients. */
    private static final Costs FLEET_SHIELD_COSTS = new Costs(2, 2, 10, 2);

    private static final LinkModel LOSSY_LINK = new LinkModel(0.01, 32);

    static final List<Scenario> ALL = List.of(
            ofSteadyTraffic("steady", _ -> {}),
            ofSteadyTraffic("1% loss", fleet -> fleet.link = LOSSY_LINK),
            ofSteadyTraffic("no faults", fleet -> {
                fleet.silentShare = 0;
                fleet.faultyShare = 0;
            }),
            ofSteadyTraffic("close regions", fleet -> fleet.hasCloseRegions = true),
            ofSteadyTraffic("half silent", fleet -> fleet.silentShare = 0.5),
            ofSteadyTraffic("busy hosts", fleet -> {
                fleet.delayedShare = 0.4;
                fleet.sourcelessShare = 0.002;
            }),
            ofSteadyTraffic("untuned", Scenario::removeTuning),
            ofSteadyTraffic(
                    "untuned, 1% loss",
                    fleet -> {
                        fleet.link = LOSSY_LINK;
                        removeTuning(fleet);
                    }),
            new Scenario("new, half silent", fleet -> {
                fleet.silentShare = 0.5;
                var clients = new SimulatedPopulation(fleet.addNodes(175), _ -> true, 5 * CLIENT_COUNT);
                for (int round = 0; round < 15; round++) {
                    clients.runOneLookupEach();
                }
                return clients;
            }),
            new Scenario("after an hour", fleet -> {
                var clients = new SimulatedPopulation(fleet.addNodes(175), _ -> true, 5 * CLIENT_COUNT);
                fleet.time.advanceTime(3_600_000);
                fleet.shuffleBehaviors();
                clients.closeConnections();
                clients.runOneLookupEach();
                return clients;
            }),
            ofFault("origin down", 60_000, (fleet, _) -> fleet.stopOrigin()),
            ofFault("origin silent", 60_000, (fleet, _) -> {
                fleet.stopOrigin();
                fleet.setOrigins(Behavior.SILENT);
            }),
            ofFault("2 regions lost", 10_000, (fleet, _) -> fleet.setRegions(index -> index < 2, Behavior.SILENT)),
            ofFault("2 lost, restart", 10_000, (fleet, clients) -> {
                fleet.setRegions(index -> index < 2, Behavior.SILENT);
                clients.restartClients(index -> index < 2);
            }),
            ofFault(
                    "shield stalls",
                    10_000,
                    (fleet, _) -> fleet.shields.stream().limit(1).forEach(shield -> {
                        shield.hasExternalQueue = true;
                        shield.enqueueWork(20_000);
                    })),
            ofRegionLoss("bench, 2 lost", 2, (_, _) -> {}),
            ofRegionLoss("bench, 4 lost", 4, (_, _) -> {}),
            ofRegionLoss("429s, 4 lost", 4, (fleet, _) -> fleet.sourcelessShare = 0.05),
            ofRegionLoss("busy, 4 lost", 4, (fleet, clients) -> {
                fleet.mirrors.forEach(mirror -> mirror.shedCount = 10);
                clients.offerTraffic(5_000);
            }),
            ofFault("region busy", 10_000, (fleet, _) -> fleet.setMirrors(index -> index < 1, Behavior.BUSY)),
            ofFault("region back", 20_000, (fleet, clients) -> {
                fleet.setRegions(index -> index < 2, Behavior.SILENT);
                clients.offerTraffic(10_000);
                fleet.setRegions(index -> index < 2, Behavior.HONEST);
            }),
            ofFault("long loss, back", 10_000, (fleet, clients) -> {
                List<Behavior> behaviors =
                        fleet.mirrors.stream().map(mirror -> mirror.behavior).toList();
                fleet.setMirrors(index -> index < 2, Behavior.SILENT);
                fleet.shields.stream().limit(2).forEach(shield -> shield.behavior = Behavior.SILENT);
                clients.offerTraffic(40_000);
                for (int index = 0; index < behaviors.size(); index++) {
                    fleet.mirrors.get(index).behavior = behaviors.get(index);
                }
                fleet.shields.forEach(shield -> shield.behavior = Behavior.HONEST);
                clients.offerTraffic(20_000);
            }),
            ofFault("mirrors lag", 60_000, (fleet, _) -> {
                for (int index = 0; index < fleet.mirrors.size(); index += 10) {
                    fleet.mirrors.get(index).freezeAt(fleet.time.nowMillis);
                }
            }),
            ofFault("all lost", 10_000, (fleet, _) -> fleet.setMirrors(_ -> true, Behavior.SILENT)),
            ofFault("roots expired", 20_000, (fleet, _) -> {
                fleet.stopOrigin();
                fleet.time.advanceTime(310_000);
            }),
            new Scenario("expired, 1 lookup", fleet -> {
                var clients = new SimulatedPopulation(fleet.addNodes(175), _ -> true, CLIENT_COUNT / 10);
                fleet.stopOrigin();
                fleet.time.advanceTime(310_000);
                clients.runOneLookupEach();
                clients.runOneLookupEach();
                return clients;
            }),
            ofPeakFault("peak, origin back", (fleet, clients) -> {
                fleet.stopOrigin();
                fleet.time.advanceTime(310_000);
                clients.offerTraffic(30_000);
                fleet.resumeOrigin();
                clients.offerTraffic(10_000);
            }),
            ofPeakFault("peak, 4 regions lost", (fleet, _) -> fleet.setRegions(index -> index < 4, Behavior.SILENT)),
            ofPeakFault("peak, 2 regions lost", (fleet, _) -> fleet.setRegions(index -> index < 2, Behavior.SILENT)),
            ofPeakFault("fleet, steady", Scenario::useFleetShields),
            ofPeakFault("fleet, 2 regions lost", (fleet, clients) -> {
                useFleetShields(fleet, clients);
                fleet.setRegions(index -> index < 2, Behavior.SILENT);
            }),
            ofPeakFault("peak, every 2nd lost", (fleet, _) -> {
                for (int index = 0; index < fleet.mirrors.size(); index += 2) {
                    fleet.mirrors.get(index).behavior = Behavior.SILENT;
                }
            }),
            ofPeakFault("peak, all back", (fleet, clients) -> {
                List<Behavior> behaviors =
                        fleet.mirrors.stream().map(mirror -> mirror.behavior).toList();
                fleet.setMirrors(_ -> true, Behavior.SILENT);
                fleet.setOrigins(Behavior.BUSY);
                clients.offerTraffic(15_000);
                for (int index = 0; index < behaviors.size(); index++) {
                    fleet.mirrors.get(index).behavior = behaviors.get(index);
                }
                clients.offerTraffic(10_000);
            }),
            ofRegionalOverload(4),
            ofRegionalOverload(8),
            ofOverload(4),
            ofOverload(5),
            ofOverload(8),
            ofOverload(15),
            ofStampede(2, 1.3),
            ofStampede(4, 1.3),
            ofStampede(8, 1.3),
            ofStampede(2, 0.15),
            ofStampede(4, 0.15),
            ofStampede(8, 0.15));

    private interface Fault {
        void inject(SimulatedFleet fleet, SimulatedPopulation clients);
    }

    /** The kernel's initial window, and a mirror that forwards whatever it does not hold or cache. */
    private static void removeTuning(SimulatedFleet fleet) {
        fleet.link = new LinkModel(fleet.link.lossRate(), 10);
        fleet.forwardedShare = 0.69;
    }

    private static void useFleetShields(SimulatedFleet fleet, SimulatedPopulation clients) {
        for (SimulatedNode shield : fleet.shields) {
            shield.costs = FLEET_SHIELD_COSTS;
            shield.hasExternalQueue = true;
        }
        clients.offerTraffic(3_000);
    }

    /** A small mirror carries 2.7 shares of the peak, and a shield half of its region's shares. */
    private static void setCosts(SimulatedFleet fleet, Costs costs) {
        fleet.mirrors.forEach(mirror -> mirror.costs = costs);
        double shareCount = 0.7 * fleet.mirrors.size() / fleet.regionCount / 2;
        fleet.shields.forEach(shield -> shield.costs = costs.scaleCapacity(shareCount / 2.7));
    }

    /** Offers {@code loadFactor} times what the uplinks can send. Measures the 30 s from 5 s after the step. */
    private static Scenario ofStampede(int loadFactor, double lookupsPerClientSecond) {
        return new Scenario("stampede %dx, %s/s".formatted(loadFactor, lookupsPerClientSecond), fleet -> {
            fleet.regionCount = 4;
            fleet.addNodes(10);
            Costs costs = Costs.ofUplink(2);
            double nodeCount = fleet.regionCount * (7 + (fleet.hasShields ? 3.5 / 2.7 : 0));
            double lookupsPerSecond = loadFactor * nodeCount * 1000 / costs.lookupMillis();
            var clients = new SimulatedPopulation(fleet, _ -> true, (int) (lookupsPerSecond / lookupsPerClientSecond));
            clients.lookupsPerClientSecond = lookupsPerClientSecond;
            setCosts(fleet, costs);
            fleet.origins.forEach(origin -> origin.costs = costs.scaleCapacity(2.5));
            clients.offerTraffic(5_000);
            clients.measureTraffic(30_000);
            return clients;
        });
    }

    private static Scenario ofSteadyTraffic(String name, Consumer<SimulatedFleet> settings) {
        return new Scenario(name, fleet -> {
            settings.accept(fleet);
            var clients = new SimulatedPopulation(fleet.addNodes(175), _ -> true, CLIENT_COUNT);
            clients.offerTraffic(10_000);
            clients.measureTraffic(40_000);
            return clients;
        });
    }

    private static Scenario ofFault(String name, long durationMillis, Fault fault) {
        return new Scenario(name, fleet -> {
            var clients = new SimulatedPopulation(fleet.addNodes(175), _ -> true, CLIENT_COUNT);
            clients.offerTraffic(15_000);
            fault.inject(fleet, clients);
            clients.measureTraffic(durationMillis);
            return clients;
        });
    }

    /** The fleet and the rate of {@code bench network}. */
    private static Scenario ofRegionLoss(String name, int lostRegionCount, Fault earlierFault) {
        return new Scenario(name, fleet -> {
            var clients = new SimulatedPopulation(fleet.addNodes(20), _ -> true, CLIENT_COUNT);
            clients.lookupsPerClientSecond = 0.5;
            clients.offerTraffic(10_000);
            earlierFault.inject(fleet, clients);
            clients.offerTraffic(10_000);
            fleet.setRegions(index -> index < lostRegionCount, Behavior.SILENT);
            clients.measureTraffic(10_000);
            return clients;
        });
    }

    private static Scenario ofPeakFault(String name, Fault fault) {
        return new Scenario(name, fleet -> {
            var clients = new SimulatedPopulation(fleet.addNodes(10), _ -> true, PEAK_CLIENT_COUNT);
            clients.offerTraffic(5_000);
            setCosts(fleet, SMALL_MIRROR_COSTS);
            clients.offerTraffic(5_000);
            fault.inject(fleet, clients);
            clients.measureTraffic(10_000);
            return clients;
        });
    }

    /** The workload of the overload cases of {@link SimulatedPolicyTest}, for longer. */
    private static Scenario ofRegionalOverload(int requestMillis) {
        return new Scenario("1 region, cpu %d ms".formatted(requestMillis), fleet -> {
            var clients = new SimulatedPopulation(fleet.addNodes(10), index -> index == 0, 720);
            fleet.setRegions(index -> index > 0, Behavior.SILENT);
            setCosts(fleet, Costs.ofExpensiveHandshakes(requestMillis));
            clients.measureTraffic(30_000);
            return clients;
        });
    }

    /** Two honest mirrors per region get 134 lookups/s each. The first 12 s after the step are not measured. */
    private static Scenario ofOverload(int requestMillis) {
        return new Scenario("cpu %d ms".formatted(requestMillis), fleet -> {
            var clients = new SimulatedPopulation(fleet.addNodes(3), _ -> true, 1650);
            setCosts(fleet, Costs.ofExpensiveHandshakes(requestMillis));
            clients.offerTraffic(12_000);
            clients.measureTraffic(30_000);
            return clients;
        });
    }
}
