package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.directory.ShardPlanner.Holder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardPlannerTest {
    private static final int SHARD_COUNT = 16;

    @Test
    void fullFleetCoversEveryShardEvenlyWithDistinctOperators() {
        List<Holder> fleet = applyPlan(createFleet(1_400, 8, 1));
        for (List<Holder> region :
                fleet.stream().collect(Collectors.groupingBy(Holder::region)).values()) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                List<String> operators = listOperators(region, shard);
                assertThat(operators).hasSizeBetween(10, 11);
                assertThat(Set.copyOf(operators)).hasSizeGreaterThanOrEqualTo(ShardPlanner.TARGET_COPIES);
            }
        }
    }

    @Test
    void losingAFifthOfTheFleetMovesNothing() {
        List<Holder> fleet = new ArrayList<>(applyPlan(createFleet(1_400, 8, 1)));
        Collections.shuffle(fleet, new Random(1));
        List<Holder> survivors = fleet.subList(0, 1_120);
        assertThat(applyPlan(survivors)).isEqualTo(survivors);
    }

    @Test
    void losingEveryHolderOfAShardMovesOnlyTheMissingCopies() {
        List<Holder> survivors = applyPlan(createFleet(100, 1, 1)).stream()
                .filter(holder -> !holder.shards().contains(5))
                .toList();
        List<Holder> repaired = applyPlan(survivors);
        assertThat(Set.copyOf(listOperators(repaired, 5))).hasSize(ShardPlanner.TARGET_COPIES);
        assertThat(repaired).filteredOn(holder -> !survivors.contains(holder)).hasSize(ShardPlanner.TARGET_COPIES);
    }

    @Test
    void regionsTooSmallForAllShardsCoverThemTogether() {
        assertThat(applyPlan(createFleet(4, 4, 4)).stream().flatMap(holder -> holder.shards().stream()))
                .doesNotHaveDuplicates()
                .hasSize(SHARD_COUNT);
    }

    @Test
    void reducedCapacityKeepsASubsetOfTheHeldShards() {
        Holder holder = new Holder("mirror", "region", "operator", List.of(1, 5, 9), 2, true);
        assertThat(applyPlan(List.of(holder)).getFirst().shards()).hasSize(2).isSubsetOf(holder.shards());
    }

    /** Each operator runs 40 consecutive mirrors. */
    private static List<Holder> createFleet(int mirrorCount, int regionCount, int capacity) {
        return IntStream.range(0, mirrorCount)
                .mapToObj(index -> new Holder(
                        "mirror-" + index,
                        "region-" + index % regionCount,
                        "operator-" + index / 40,
                        List.of(),
                        capacity,
                        true))
                .toList();
    }

    private static List<Holder> applyPlan(List<Holder> holders) {
        Map<String, List<Integer>> plan = ShardPlanner.planShards(SHARD_COUNT, holders);
        return holders.stream()
                .map(holder -> new Holder(
                        holder.id(),
                        holder.region(),
                        holder.operator(),
                        plan.get(holder.id()),
                        holder.capacity(),
                        true))
                .toList();
    }

    private static List<String> listOperators(List<Holder> holders, int shard) {
        return holders.stream()
                .filter(holder -> holder.shards().contains(shard))
                .map(Holder::operator)
                .toList();
    }
}
