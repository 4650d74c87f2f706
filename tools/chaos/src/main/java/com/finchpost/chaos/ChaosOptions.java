package com.finchpost.chaos;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.chaos.scenario.Scenario;
import com.finchpost.harness.network.EmulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a {@link ChaosRun}.
 *
 * @param duration no scenario starts after it; if null, each of {@code scenarios} runs once
 * @param scenarios if empty, all that are possible and take less than five minutes; with {@code shields}, all of theirs
 * @param webDirectory the checkout's {@code web} directory, or null to run no TypeScript clients
 */
public record ChaosOptions(
        long seed,
        @Nullable Duration duration,
        List<Scenario> scenarios,
        int originCount,
        int mirrorCount,
        double mirrorCoverage,
        boolean archive,
        boolean shields,
        boolean loopDisks,
        boolean breakpoints,
        boolean bursts,
        @Nullable Path webDirectory) {
    public ChaosOptions {
        checkArgument(originCount == 3 || originCount == 5, "origins is %s; expected 3 or 5", originCount);
        checkArgument(mirrorCount >= 2, "mirrors is %s; expected at least 2", mirrorCount);
        checkArgument(duration == null || duration.isPositive(), "duration must be positive");
        checkArgument(
                !breakpoints || ModuleLayer.boot().findModule("jdk.jdi").isPresent(), "--breakpoints needs a full JDK");
        Function<Scenario, Optional<String>> findMissingOption = scenario -> {
            if (scenario.hasTrait(Scenario.Trait.ARCHIVE) && !archive) {
                return Optional.of("--archive");
            }
            if (scenario.hasTrait(Scenario.Trait.SHIELDS) && !shields) {
                return Optional.of("--shields");
            }
            if (scenario.hasTrait(Scenario.Trait.LOOP_DISKS) && !loopDisks) {
                return Optional.of("--loop-disks");
            }
            if (scenario.hasTrait(Scenario.Trait.BREAKPOINTS) && !breakpoints) {
                return Optional.of("--breakpoints");
            }
            if (scenario.hasTrait(Scenario.Trait.EMULATED_NETWORK) && !EmulatedNetwork.isActive()) {
                return Optional.of("to run under 'finchpost emulate-network'");
            }
            return scenario.hasTrait(Scenario.Trait.FIVE_ORIGINS) && originCount < 5
                    ? Optional.of("--origins 5")
                    : Optional.empty();
        };
        for (Scenario scenario : scenarios) {
            findMissingOption.apply(scenario).ifPresent(option -> {
                throw new IllegalArgumentException(scenario + " needs " + option);
            });
        }
        if (scenarios.isEmpty()) {
            scenarios = Stream.of(Scenario.values())
                    .filter(scenario -> findMissingOption.apply(scenario).isEmpty())
                    .filter(scenario -> !scenario.hasTrait(Scenario.Trait.LONG))
                    .filter(scenario -> scenario.hasTrait(Scenario.Trait.SHIELDS) == shields)
                    .toList();
        }
    }
}
