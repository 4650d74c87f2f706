package com.finchpost.mirror.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.transport.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HolderTableTest {
    private final SimulatedFleet fleet = new SimulatedFleet(_ -> null);

    @Test
    void overloadedHoldersGetOnlyTheMinimumOfProbesPerSecond() {
        SimulatedFleet.Node overloaded = _ -> SimulatedFleet.createResponse(503, new byte[0]);
        // Each successful probe of the origin would raise the next round's budget.
        fleet.replaceNode(SimulatedFleet.ORIGIN_URL, overloaded);
        addHolders(overloaded);

        fleet.scheduler.advanceTime(Duration.ofMillis(59_500));

        assertThat(listProbeUrls()).hasSize(60 * Prober.MIN_ROUND_PROBES);
    }

    @Test
    void readyHoldersOfEveryShardAreProbedWithoutAnyLookup() {
        addHolders(SimulatedFleet.withProbes(true, _ -> null));

        fleet.scheduler.advanceTime(Duration.ofSeconds(30));

        assertThat(Set.copyOf(listProbeUrls())).hasSize(SimulatedFleet.SHARD_COUNT * HolderTable.WARM_HOLDER_COUNT);
    }

    @Test
    void holdersAreUsableWithinSecondsAfterALocalFailureEnds() {
        for (int shard = 0; shard < SimulatedFleet.SHARD_COUNT; shard++) {
            fleet.addMirror(shard, SimulatedFleet.withProbes(true, _ -> null));
        }
        assertThat(countUsableHoldersAfter(5)).isEqualTo(SimulatedFleet.SHARD_COUNT);
        fleet.failsLocally = true;
        assertThat(countUsableHoldersAfter(120)).isZero();

        fleet.failsLocally = false;

        assertThat(countUsableHoldersAfter(5)).isEqualTo(SimulatedFleet.SHARD_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html>\n", "{\"format\":2,\"latest_version\":1,\"shard_count\":1,\"shards\":[]}"})
    void unreadableProbeResponseIsLoggedOnce(String body) {
        String url = fleet.addMirror(0, _ -> SimulatedFleet.createResponse(200, body.getBytes(UTF_8)))
                .url();
        try (var log = new CapturedLog()) {
            fleet.scheduler.advanceTime(Duration.ofMinutes(5));

            assertThat(log.readLines(url)).singleElement().asString().contains("WARN", "unreadable");
        }
    }

    /** Selects one holder of each shard once per second, and returns the number found in the last second. */
    private int countUsableHoldersAfter(int durationSeconds) {
        int usableCount = 0;
        for (int second = 0; second < durationSeconds; second++) {
            fleet.scheduler.advanceTime(Duration.ofSeconds(1));
            usableCount = 0;
            for (int shard = 0; shard < SimulatedFleet.SHARD_COUNT; shard++) {
                usableCount += fleet.holders
                        .selectHolders(shard, 1, _ -> true)
                        .usable()
                        .size();
            }
        }
        return usableCount;
    }

    private void addHolders(SimulatedFleet.Node node) {
        for (int index = 0; index < 8 * SimulatedFleet.SHARD_COUNT; index++) {
            fleet.addMirror(index % SimulatedFleet.SHARD_COUNT, node);
        }
    }

    private List<String> listProbeUrls() {
        return fleet.requests.stream()
                .map(HttpRequest::url)
                .filter(url -> !url.startsWith(SimulatedFleet.ORIGIN_URL))
                .toList();
    }
}
