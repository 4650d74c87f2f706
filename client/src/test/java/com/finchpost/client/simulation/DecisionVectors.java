package com.finchpost.client.simulation;

import com.finchpost.client.policy.Failure;
import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.policy.PolicyState;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.NodeAddress;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the policy's inputs and outputs in simulated faults, as test-vectors/decisions.json. */
final class DecisionVectors implements SimulatedDevice.Recorder {
    /** {@code nodes} are "id role region weight status operator"; test-vectors/README.md has the form of {@code steps}. */
    record Vector(
            String name,
            PolicyParameters parameters,
            List<String> nodes,
            @Nullable String region,
            @Nullable String regionPrior,
            List<String> steps) {}

    private final SimulatedFleet fleet;
    private final List<String> nodes = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();
    private final SimulatedDevice device;

    private DecisionVectors(SimulatedFleet fleet, String region) {
        this.fleet = fleet;
        Set<String> inactiveUrls = new HashSet<>();
        Map<String, String> operatorsByUrl = new HashMap<>();
        for (SimulatedNode node : Stream.of(fleet.mirrors, fleet.shields, fleet.origins)
                .flatMap(List::stream)
                .toList()) {
            NodeAddress address = node.address;
            boolean isInactive = !node.isOrigin && nodes.size() % 7 == 6;
            String operator = node.isOrigin ? address.url() : "operator-" + nodes.size() / 2;
            if (isInactive) {
                inactiveUrls.add(address.url());
            }
            operatorsByUrl.put(address.url(), operator);
            nodes.add("%s %s %s %s %s %s"
                    .formatted(
                            address.id(),
                            node.isOrigin ? "origin" : node.isShield ? "shield" : "mirror",
                            address.region(),
                            address.weight(),
                            isInactive ? "offline" : "online",
                            operator));
        }
        fleet.directory = fleet.createDirectory(inactiveUrls, operatorsByUrl);
        device = new SimulatedDevice(fleet, 0, region, this);
    }

    static List<Vector> listVectors() {
        List<Vector> vectors = new ArrayList<>();
        vectors.add(recordVector("reference faults and packet loss", null, Map.of(), run -> {
            run.fleet.link = new LinkModel(0.05, 10);
            run.runLookups(24, 1, 700);
            run.fleet.time.advanceTime(200_000);
            run.runLookups(2, 2, 700);
        }));
        vectors.add(recordVector("a lost region, concurrent lookups and the return", null, Map.of(), run -> {
            run.runLookups(2, 1, 1000);
            run.fleet.setMirrors(index -> index == 0, Behavior.SILENT);
            run.runLookups(3, 3, 2000);
            run.fleet.setMirrors(index -> index == 0, Behavior.HONEST);
            run.runLookups(4, 1, 5000);
        }));
        vectors.add(recordVector("a distant first winner", null, Map.of(), run -> {
            run.fleet.setMirrors(index -> index == 0, Behavior.REFUSING);
            run.runLookups(3, 1, 8000);
            run.fleet.setMirrors(index -> index == 0, Behavior.HONEST);
            run.runLookups(4, 1, 8000);
        }));
        vectors.add(recordVector("busy mirrors and the origin", "r0", Map.of(), run -> {
            run.fleet.setMirrors(_ -> true, Behavior.BUSY);
            run.runLookups(3, 1, 12_000);
            run.fleet.setOrigins(Behavior.BUSY);
            run.runLookups(1, 1, 12_000);
            run.fleet.setMirrors(index -> index > 0, Behavior.HONEST);
            run.runLookups(3, 1, 12_000);
        }));
        vectors.add(recordVector("lagging mirrors", "r0", Map.of(), run -> {
            run.fleet.setMirrors(index -> index == 0, Behavior.FROZEN);
            run.runLookups(8, 1, 15_000);
        }));
        vectors.add(recordVector("an origin outage until the roots expire", null, Map.of(), run -> {
            run.fleet.stopOrigin();
            run.runLookups(3, 1, 25_000);
            run.fleet.time.advanceTime(300_000);
            run.restartDevice();
            run.runLookups(3, 1, 20_000);
        }));
        vectors.add(recordVector("a slow link, then stalling nodes", null, Map.of(), run -> {
            run.fleet.downlink = new SimulatedDownlink(run.fleet.time, 128, 90_000);
            run.runLookups(1, 2, 40_000);
            run.fleet.setMirrors(_ -> true, Behavior.STALLING);
            run.fleet.setOrigins(Behavior.STALLING);
            run.runLookups(1, 2, 120_000);
        }));
        vectors.add(
                recordVector("a browser", null, PolicyParameters.BROWSER_VALUES, DecisionVectors::runBrowserFaults));
        vectors.add(recordVector(
                "a browser with a prior and shields",
                null,
                PolicyParameters.BROWSER_VALUES,
                DecisionVectors::runBrowserFaults));
        vectors.add(recordVector("an overload with a prior and shields", null, PolicyParameters.BROWSER_VALUES, run -> {
            run.fleet.hasBrowsers = true;
            run.fleet.mirrors.forEach(mirror -> mirror.costs = new SimulatedNode.Costs(150, 10, 20, 1));
            run.runLookups(4, 4, 2000);
            run.fleet.setRegions(_ -> true, Behavior.BUSY);
            run.fleet.setOrigins(Behavior.BUSY);
            run.runLookups(5, 1, 10_000);
            run.fleet.shields.getLast().behavior = Behavior.HONEST;
            run.runLookups(4, 1, 10_000);
        }));
        vectors.add(recordVector("no signer with a prior and shields, and a pause", null, Map.of(), run -> {
            run.fleet.stopOrigin();
            run.fleet.shields.forEach(shield -> shield.behavior = Behavior.SILENT);
            run.fleet.time.scheduleAction(7_000, () -> run.device.timerDelayMillis = 9_000);
            run.fleet.time.scheduleAction(9_000, () -> run.device.timerDelayMillis = 0);
            run.runLookups(1, 1, 25_000);
        }));
        vectors.add(recordVector(
                "a queue on the link, with a prior and shields", null, PolicyParameters.BROWSER_VALUES, run -> {
                    run.fleet.hasBrowsers = true;
                    run.fleet.sharedLink = new SimulatedSharedLink(run.fleet.time, 12, 2000);
                    run.runLookups(16, 1, 4000);
                    run.fleet.sharedLink.bytesPerMilli = 1000;
                    run.runLookups(3, 1, 1000);
                    run.fleet.setRegions(index -> index == 0, Behavior.SILENT);
                    run.runLookups(2, 2, 10_000);
                }));
        vectors.add(recordVector("a late time proof, with a prior and shields", null, Map.of(), run -> {
            run.fleet.setMirrors(_ -> true, Behavior.HONEST);
            for (SimulatedNode shield : run.fleet.shields) {
                shield.hasExternalQueue = true;
                shield.enqueueWork(3000);
            }
            run.runLookups(1, 1, 5000);
        }));
        vectors.add(recordVector("a mirror that delays its answers", "r0", Map.of(), run -> {
            run.fleet.setMirrors(_ -> true, Behavior.HONEST);
            run.runLookups(1, 1, 1000);
            SimulatedNode mirror = run.fleet.mirrors.stream()
                    .filter(node -> run.device.policy.getPreferredUrls().indexOf(node.address.url()) == 0)
                    .findFirst()
                    .orElseThrow();
            mirror.addedQueueMillis = 120;
            for (int delayMillis : new int[] {0, 520, 1400, 1400, 1400, 1400, 1400}) {
                mirror.addedDelayMillis = delayMillis;
                run.runLookups(1, 1, 6000);
            }
            run.fleet.mirrors.stream()
                    .filter(node -> run.device.policy.getPreferredUrls().indexOf(node.address.url()) == 0)
                    .forEach(node -> node.behavior = Behavior.STALLING);
            run.runLookups(1, 3, 12_000);
        }));
        vectors.add(recordVector("a late answer, then lost regions", "r0", Map.of(), run -> {
            run.fleet.setMirrors(_ -> true, Behavior.HONEST);
            run.runLookups(2, 1, 1000);
            Stream.concat(run.fleet.mirrors.stream(), run.fleet.origins.stream())
                    .forEach(node -> {
                        node.addedDelayMillis = 4500;
                        run.fleet.time.scheduleAction(4500, () -> node.addedDelayMillis = 0);
                    });
            run.runLookups(1, 1, 10_000);
            run.fleet.setMirrors(index -> index == 0, Behavior.SILENT);
            run.fleet.setOrigins(Behavior.SILENT);
            run.runLookups(1, 1, 10_000);
            run.fleet.setMirrors(_ -> true, Behavior.SILENT);
            run.runLookups(3, 1, 5000);
            run.fleet.setOrigins(Behavior.HONEST);
            run.runLookups(1, 1, 5000);
        }));
        vectors.add(recordVector("mirrors refuse, and then are silent to probes", null, Map.of(), run -> {
            run.fleet.setMirrors(_ -> true, Behavior.REFUSING);
            run.runLookups(1, 1, 11_000);
            run.fleet.setMirrors(_ -> true, Behavior.SILENT);
            run.runLookups(16, 1, 4000);
        }));
        Map<String, Integer> narrowScan = Map.of("scan_delay_millis", 2000);
        vectors.add(recordVector("overlapping lookups share a scan", "r0", narrowScan, run -> {
            run.fleet.setMirrors(_ -> true, Behavior.SILENT);
            run.fleet.setMirrors(index -> index == 1, Behavior.BUSY);
            run.fleet.setMirrors(index -> index == 2, Behavior.FROZEN);
            run.fleet.setOrigins(Behavior.REFUSING);
            run.fleet.time.advanceTime(310_000);
            for (int count = 0; count < 8; count++) {
                run.device.startLookup(3000, _ -> {});
                run.fleet.time.advanceTime(1500);
            }
        }));
        Map<String, Integer> fewConnections = Map.of("max_connection_starts", 8, "busy_search_millis", 20_000);
        vectors.add(recordVector("scans that fail", "r0", fewConnections, run -> {
            run.fleet.setMirrors(_ -> true, Behavior.FORGING);
            run.fleet.setMirrors(index -> index == 1, Behavior.BEHIND);
            run.fleet.setOrigins(Behavior.REFUSING);
            run.runLookups(2, 1, 7_000);
            run.restartDevice();
            run.runLookups(1, 2, 60_000);
        }));
        Map<String, Integer> earlyScan = Map.of("scan_delay_millis", 3000, "max_connection_starts", 16);
        vectors.add(recordVector("a scan repeats busy mirrors", "r0", earlyScan, run -> {
            run.fleet.setMirrors(_ -> true, Behavior.BUSY);
            run.fleet.setOrigins(Behavior.SILENT);
            run.runLookups(1, 2, 25_000);
        }));
        Map<String, Integer> shortSearch =
                Map.of("budget_tokens", 4, "scan_delay_millis", 2000, "unreachable_search_millis", 8000);
        for (int downtimeMillis : List.of(4000, 7700)) {
            vectors.add(recordVector("a mirror restarts in " + downtimeMillis + " ms", "r0", shortSearch, run -> {
                run.fleet.setMirrors(_ -> true, Behavior.HONEST);
                run.runLookups(1, 1, 1000);
                run.fleet.setMirrors(_ -> true, Behavior.REFUSING);
                run.fleet.setOrigins(Behavior.REFUSING);
                for (int count = 0; count < 4; count++) {
                    run.device.startLookup(20_000, _ -> {});
                }
                run.fleet.time.advanceTime(downtimeMillis);
                run.fleet.setMirrors(index -> index == 0, Behavior.HONEST);
                run.runLookups(1, 1, 20_000);
            }));
        }
        vectors.add(recordVector("concurrent lookups share their failures", "r0", shortSearch, run -> {
            run.fleet.setMirrors(_ -> true, Behavior.REFUSING);
            run.fleet.setOrigins(Behavior.REFUSING);
            run.runLookups(1, 1, 20_000);
            run.runLookups(1, 3, 20_000);
        }));
        for (int index = 0; index < 4; index++) {
            vectors.add(recordVector("random faults " + index, index % 2 == 0 ? null : "r1", Map.of(), run -> {
                run.fleet.link = new LinkModel(0.02, 10);
                for (int count = 0; count < 6; count++) {
                    Behavior[] behaviors = Behavior.values();
                    for (SimulatedNode mirror : run.fleet.mirrors) {
                        mirror.behavior = behaviors[run.fleet.random.nextInt(behaviors.length)];
                    }
                    run.fleet.overtakenShare = 0.2;
                    run.runLookups(2, 1 + count % 2, 3000);
                    if (count % 3 == 2) {
                        run.restartDevice();
                    }
                }
            }));
        }
        return vectors;
    }

    @Override
    public void recordStart(PolicyState state, int seed, long nowMillis) {
        steps.add("%s Start %s".formatted(nowMillis, seed) + (state == null ? "" : " with the exported state"));
    }

    @Override
    public void recordStep(long nowMillis, PolicyEvent event, List<PolicyAction> actions) {
        steps.add(nowMillis + " " + formatValue(event) + " -> "
                + actions.stream().map(DecisionVectors::formatValue).collect(Collectors.joining(", ")));
    }

    private static Vector recordVector(
            String name, String region, Map<String, Integer> values, Consumer<DecisionVectors> scenario) {
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT.withValues(values), name.hashCode());
        fleet.regionCount = 4;
        fleet.originCount = 3;
        fleet.hasUnevenWeights = true;
        fleet.hasShields = name.contains("with a prior and shields");
        fleet.hasRegionPriors = fleet.hasShields;
        var run = new DecisionVectors(fleet.addNodes(6), region);
        scenario.accept(run);
        run.recordState();
        return new Vector(name, fleet.parameters, run.nodes, region, run.device.regionPrior, run.steps);
    }

    private void runBrowserFaults() {
        fleet.hasBrowsers = true;
        fleet.downlink = new SimulatedDownlink(fleet.time, 256, 90_000);
        fleet.downlink.completesAbortedTransfers = true;
        runLookups(3, 1, 30_000);
        fleet.downlink = null;
        fleet.setMirrors(index -> index == 0, Behavior.SILENT);
        runLookups(4, 1, 6000);
        fleet.setMirrors(_ -> true, Behavior.REFUSING);
        runLookups(3, 1, 6000);
        fleet.setMirrors(index -> index == 1, Behavior.HONEST);
        runLookups(3, 1, 31_000);
        fleet.setMirrors(_ -> true, Behavior.HONEST);
        runLookups(8, 1, 31_000);
    }

    /** Each lookup's deadline is the start of the next. */
    private void runLookups(int roundCount, int concurrentCount, int intervalMillis) {
        for (int round = 0; round < roundCount; round++) {
            for (int index = 0; index < concurrentCount; index++) {
                device.startLookup(intervalMillis, _ -> {});
            }
            fleet.time.advanceTime(intervalMillis);
        }
    }

    private void restartDevice() {
        recordState();
        device.restartDevice();
    }

    private void recordState() {
        steps.add((long) fleet.time.nowMillis + " Export " + Json.encodeLine(device.policy.exportState()));
    }

    private static String formatValue(Object value) {
        return switch (value) {
            case NodeAddress node -> node.id();
            case Failure failure -> failure.kind().name().toLowerCase(Locale.ROOT) + " " + failure.retryAfterMillis();
            case Record compound ->
                Stream.concat(
                                Stream.of(compound.getClass().getSimpleName()),
                                Stream.of(compound.getClass().getRecordComponents())
                                        .map(component -> formatValue(readComponent(component, compound))))
                        .collect(Collectors.joining(" "));
            default -> value.toString();
        };
    }

    private static Object readComponent(RecordComponent component, Record compound) {
        try {
            return component.getAccessor().invoke(compound);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(component.getName(), e);
        }
    }
}
