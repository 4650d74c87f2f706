package com.finchpost.chaos;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.chaos.fault.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a {@link ChaosRun}.
 *
 * @param duration no scenario starts after it; if null, each of {@code scenarios} runs once
 * @param scenarios if empty, all that are possible and take less than five minutes
 */
public record ChaosOptions(
        long seed,
        @Nullable Duration duration,
        List<Scenario> scenarios,
        int originCount,
        int mirrorCount,
        double mirrorCoverage,
        boolean loopDisks) {
    public ChaosOptions {
        checkArgument(originCount == 3 || originCount == 5, "origins is %s; expected 3 or 5", originCount);
        checkArgument(mirrorCount >= 2, "mirrors is %s; expected at least 2", mirrorCount);
        checkArgument(duration == null || duration.isPositive(), "duration must be positive");
        Predicate<Scenario> isPossible = scenario -> loopDisks || scenario.getKind() != Scenario.Kind.LOOP_DISK;
        scenarios.forEach(scenario -> checkArgument(isPossible.test(scenario), "%s needs --loop-disks", scenario));
        if (scenarios.isEmpty()) {
            scenarios = Stream.of(Scenario.values())
                    .filter(isPossible)
                    .filter(scenario -> scenario.getKind() != Scenario.Kind.LONG)
                    .toList();
        }
    }
}
