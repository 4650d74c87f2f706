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

    private static final String SHIELDS = "shields";
    private static final String HONEST_MIRROR = "honest-mirror";
    private static final String SEED = "seed";

    private SimulationReport() {}

    /**
     * The first argument is a regular expression that selects scenarios by name. Each further one is a variant to
     * compare with the browser's parameters, such as {@code race_width=1,cold_width=1}. {@code java=1} starts from the Java
     * client's parameters and connections instead, {@code shields=1} adds a shield to each region, and {@code seed=2} draws
     * other numbers. The single argument {@code honest-mirror} prints the {@link HonestMirrorReport}.
     */
    static void main(String[] arguments) {
        if (List.of(arguments).equals(List.of(HONEST_MIRROR))) {
            HonestMirrorReport.printReport();
            return;
        }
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
        IO.println("scenario               p50   p99 p99.9 warm_p99 new_p50 new_p99 failed origin shield remote frozen"
                + " attempts connects handshakes kilobytes to_origin goodput variant");
        rows.parallelStream().map(Supplier::get).forEachOrdered(IO::println);
    }

    private static String formatRow(Scenario scenario, String variant) {
        var values =
                Splitter.on(',').omitEmptyStrings().withKeyValueSeparator('=').split(variant);
        var fleet = new SimulatedFleet(PolicyParameters.DEFAULT, Integer.parseInt(values.getOrDefault(SEED, "1")))
                .modelOriginLoad();
        fleet.hasShields = values.containsKey(SHIELDS);
        if (!values.containsKey(JAVA_PROFILE)) {
            fleet.useBrowsers();
        }
        fleet.parameters = fleet.parameters.withValues(Maps.transformValues(
                Maps.filterKeys(
                        values, name -> !List.of(JAVA_PROFILE, SHIELDS, SEED).contains(name)),
                Integer::valueOf));
        fleet.forwardedShare = TARGET_FORWARDED_SHARE;
        SimulatedPopulation clients = scenario.run().apply(fleet);
        return "%-20s %5.0f %5.0f %5.0f %8.0f %7.0f %7.0f %6.2f %6.2f %6.2f %6.2f %6.2f %8.2f %8.3f %10.3f %9.1f %9.3f %7.2f %s"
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
                        100 * clients.computeShieldShare(),
                        100 * clients.computeRemoteShare(),
                        100
                                * clients.computeShare(outcome -> outcome.winner() != null
                                        && outcome.winner().behavior == SimulatedNode.Behavior.FROZEN),
                        clients.computePerLookup(fleet.lookupAttemptCount),
                        clients.computePerLookup(fleet.connectCount),
                        clients.computePerLookup(fleet.handshakeCount),
                        clients.computePerLookup(fleet.byteCount) / 1000,
                        clients.computePerLookup(fleet.originRequestCount),
                        clients.computeTimelyGoodputRatio(),
                        variant)
                .replace("Infinity", "  inf");
    }
}
