package com.finchpost.client.simulation;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedPopulation.ClientClass;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Prints the simulated waits and costs that docs/performance/client.md and journal/client-policy.md quote. */
final class SimulationReport {
    private static final double TARGET_FORWARDED_SHARE = 0.28;

    private static final String JAVA_PROFILE = "java";

    private SimulationReport() {}

    /**
     * The first argument is a regular expression that selects scenarios by name. Each further one is a variant to
     * compare with the browser's parameters, such as {@code race_width=1,cold_width=1}. {@code java=1} starts from the Java
     * client's parameters and connections instead.
     */
    static void main(String[] arguments) {
        Pattern filter = Pattern.compile(arguments.length == 0 ? "" : arguments[0]);
        List<String> variants =
                new ArrayList<>(List.of(arguments).subList(Math.min(1, arguments.length), arguments.length));
        variants.addFirst("");
        List<Supplier<String>> rows = new ArrayList<>();
        for (Scenario scenario : Scenario.ALL) {
            if (filter.matcher(scenario.name()).find()) {
                variants.forEach(variant -> rows.add(() -> formatRow(scenario, variant)));
            }
        }
        IO.println("Waits are in ms, shares in percent, and counts per lookup.");
        IO.println("scenario               p50   p99 p99.9 warm_p99 new_p50 new_p99 failed origin remote frozen"
                + " requests connects handshakes to_origin key_checks variant");
        rows.parallelStream().map(Supplier::get).forEachOrdered(IO::println);
    }

    private static String formatRow(Scenario scenario, String variant) {
        var values =
                Splitter.on(',').omitEmptyStrings().withKeyValueSeparator('=').split(variant);
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, 1).modelOriginLoad();
        if (!values.containsKey(JAVA_PROFILE)) {
            fleet.useBrowsers();
        }
        fleet.parameters = fleet.parameters.withValues(
                Maps.transformValues(Maps.filterKeys(values, name -> !name.equals(JAVA_PROFILE)), Integer::valueOf));
        fleet.forwardedShare = TARGET_FORWARDED_SHARE;
        SimulatedPopulation clients = scenario.run().apply(fleet);
        return "%-20s %5.0f %5.0f %5.0f %8.0f %7.0f %7.0f %6.2f %6.2f %6.2f %6.2f %8.2f %8.3f %10.3f %9.3f %10.3f %s"
                .formatted(
                        scenario.name(),
                        clients.computeWaitMillis(50),
                        clients.computeWaitMillis(99),
                        clients.computeWaitMillis(99.9),
                        clients.computeWaitMillis(99, ClientClass.WARM),
                        clients.computeWaitMillis(50, ClientClass.NEW),
                        clients.computeWaitMillis(99, ClientClass.NEW),
                        100 * clients.computeFailedShare(),
                        100 * clients.computeOriginShare(),
                        100 * clients.computeRemoteShare(),
                        100
                                * clients.computeShare(outcome -> outcome.winner() != null
                                        && outcome.winner().behavior == SimulatedNode.Behavior.FROZEN),
                        clients.computePerLookup(fleet.requestCount),
                        clients.computePerLookup(fleet.connectCount),
                        clients.computePerLookup(fleet.handshakeCount),
                        clients.computePerLookup(fleet.originRequestCount),
                        clients.computePerLookup(fleet.keyEpochRequestCount),
                        variant)
                .replace("Infinity", "  inf");
    }
}
