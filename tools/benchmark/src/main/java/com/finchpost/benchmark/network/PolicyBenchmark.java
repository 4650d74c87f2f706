package com.finchpost.benchmark.network;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.IntervalStatistics;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.load.VerifyingClientFactory;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** Changes one part of the client's policy at a time, on one fleet with the reference faults. */
public final class PolicyBenchmark {
    /** The default client, and one change to it each. */
    public enum Variant {
        DEFAULT,
        KNOWN_REGION,
        NO_TIME_ZONE,
        REGION_RACE_1,
        REGION_RACE_3,
        LATE_HEDGES,
        NO_HEDGES
    }

    private PolicyBenchmark() {}

    public static BenchmarkResult run(FleetSettings settings, List<Variant> variants, Consumer<String> progress)
            throws IOException, InterruptedException, ExecutionException {
        try (Fleet fleet = Fleet.start(settings.createClusterSpec().referenceFaults())) {
            // Without an unreported first run, the first variant would pay for JIT compilation.
            long wrongAnswerCount =
                    measureVariant(settings, fleet, Variant.DEFAULT).countWrongAnswers();
            Figures figures = new Figures();
            for (Variant variant : variants) {
                String name = variant.name().toLowerCase(Locale.ROOT);
                progress.accept("Measuring " + name);
                LoadReport report = measureVariant(settings, fleet, variant);
                wrongAnswerCount += report.countWrongAnswers();
                putVariant(figures, name, report.getTotal());
            }
            return new BenchmarkResult(
                    figures.putCount("wrong_answers", wrongAnswerCount), List.of(), wrongAnswerCount);
        }
    }

    private static LoadReport measureVariant(FleetSettings settings, Fleet fleet, Variant variant)
            throws IOException, InterruptedException, ExecutionException {
        VerifyingClientFactory clients = fleet.createClientFactory(settings);
        SimulatedClient.Factory variantClients = switch (variant) {
            case DEFAULT -> clients;
            case KNOWN_REGION -> clients.withOptions((builder, index) -> builder.region(fleet.getClientRegion(index)));
            case NO_TIME_ZONE -> clients.withOptions((builder, _) -> builder.timeZone(ZoneOffset.UTC));
            case REGION_RACE_1 -> applyParameter(clients, "race_width", 1);
            case REGION_RACE_3 -> applyParameter(clients, "race_width", 3);
            case LATE_HEDGES -> applyParameter(clients, "hedge_percentile", 95);
            case NO_HEDGES -> applyParameter(clients, "min_hedge_millis", 5_000);
        };
        return fleet.runLoad(settings, settings.startSchedule(), variantClients);
    }

    private static SimulatedClient.Factory applyParameter(VerifyingClientFactory clients, String name, int value) {
        PolicyParameters parameters = clients.profile().getParameters().withValues(Map.of(name, value));
        return clients.withOptions((builder, _) -> builder.parameters(parameters));
    }

    private static void putVariant(Figures figures, String name, IntervalStatistics total) {
        figures.putRounded(name + "_p50_ms", total.computeWaitMillis(50, ClientClass.values()))
                .putRounded(name + "_p90_ms", total.computeWaitMillis(90, ClientClass.values()))
                .putRounded(name + "_p99_ms", total.computeWaitMillis(99, ClientClass.values()))
                .putRounded(name + "_p999_ms", total.computeWaitMillis(99.9, ClientClass.values()))
                .putRounded(name + "_warm_p99_ms", total.computeWaitMillis(99, ClientClass.WARM))
                .putRounded(name + "_bytes_per_lookup", total.computePerLookup(LoadCounter.BYTES_RECEIVED))
                .putRounded(name + "_handshakes_per_lookup", total.computePerLookup(LoadCounter.HANDSHAKES));
    }
}
