package com.finchpost.origin.directory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns shards so that each region holds every shard several times, under distinct operators. It starts from the
 * current assignment, and moves a shard only to repair a deficit, because each move is a download of gigabytes.
 */
public final class ShardPlanner {
    /** Copies, and distinct operators, per shard and region, below which shards are moved. */
    static final int TARGET_COPIES = 3;

    /** Makes a missing copy outweigh any lack of distinct operators. */
    private static final int COPY_DEFICIT_FACTOR = TARGET_COPIES * TARGET_COPIES + 1;

    private final int shardCount;
    private final int[] worldCopies;
    private final Map<String, List<Multiset<String>>> operatorsByRegion = new HashMap<>();
    private final Map<String, SortedSet<Integer>> assignment = new TreeMap<>();

    /**
     * A mirror as the planner sees it.
     *
     * @param capacity the number of shards that it must hold afterwards
     * @param movable whether its shards may be exchanged for others
     */
    public record Holder(
            String id, String region, String operator, List<Integer> shards, int capacity, boolean movable) {}

    private ShardPlanner(int shardCount) {
        this.shardCount = shardCount;
        worldCopies = new int[shardCount];
    }

    /** Returns each holder's shards, by id. Deterministic, and idempotent when given its own result. */
    public static Map<String, List<Integer>> planShards(int shardCount, List<Holder> holders) {
        ShardPlanner planner = new ShardPlanner(shardCount);
        holders.forEach(holder -> holder.shards().forEach(shard -> planner.addShard(holder, shard)));
        holders.forEach(planner::fitToCapacity);
        // A move that repeats an operator or leaves a deficit behind causes another move, so those come last.
        planner.repairDeficits(holders, true);
        planner.repairDeficits(holders, false);
        Map<String, List<Integer>> result = new TreeMap<>();
        holders.forEach(holder -> result.put(holder.id(), List.copyOf(planner.getShards(holder))));
        return result;
    }

    private void fitToCapacity(Holder holder) {
        while (getShards(holder).size() > holder.capacity()) {
            removeShard(holder, selectShardToRemove(holder));
        }
        while (getShards(holder).size() < Math.min(holder.capacity(), shardCount)) {
            addShard(holder, selectShardToAdd(holder));
        }
    }

    /** Terminates because each move lowers the total deficit. */
    private void repairDeficits(List<Holder> holders, boolean idealOnly) {
        for (boolean moved = true; moved; ) {
            moved = false;
            for (Holder holder : holders) {
                moved |= holder.movable() && tryMoveShard(holder, idealOnly);
            }
        }
    }

    private boolean tryMoveShard(Holder holder, boolean idealOnly) {
        if (getShards(holder).isEmpty() || getShards(holder).size() == shardCount) {
            return false;
        }
        int source = selectShardToRemove(holder);
        int target = selectShardToAdd(holder);
        int cost = computeBenefit(holder, source);
        boolean ideal = cost == 0 && !getOperators(holder, target).contains(holder.operator());
        if (computeBenefit(holder, target) <= cost || (idealOnly && !ideal)) {
            return false;
        }
        removeShard(holder, source);
        addShard(holder, target);
        return true;
    }

    private int selectShardToRemove(Holder holder) {
        return Collections.max(getShards(holder), orderByPriority(holder));
    }

    private int selectShardToAdd(Holder holder) {
        return IntStream.range(0, shardCount)
                .boxed()
                .filter(shard -> !getShards(holder).contains(shard))
                .min(orderByPriority(holder))
                .orElseThrow();
    }

    /** The last criterion differs by holder, so that mirrors that enrol concurrently choose different shards. */
    private Comparator<Integer> orderByPriority(Holder holder) {
        return Comparator.<Integer>comparingInt(shard -> -computeBenefit(holder, shard))
                .thenComparingInt(shard -> getOperators(holder, shard).size())
                .thenComparingInt(shard -> worldCopies[shard])
                .thenComparingInt(shard -> Math.floorMod(shard - holder.id().hashCode(), shardCount));
    }

    /** Returns how much lower the region's deficit is with {@code holder}'s copy of {@code shard} than without. */
    private int computeBenefit(Holder holder, int shard) {
        Multiset<String> operators = getOperators(holder, shard);
        int ownCopies = getShards(holder).contains(shard) ? 1 : 0;
        int otherCopies = operators.size() - ownCopies;
        int addedOperators = operators.count(holder.operator()) == ownCopies ? 1 : 0;
        int otherOperators = operators.elementSet().size() - ownCopies * addedOperators;
        return computeDeficit(otherCopies, otherOperators)
                - computeDeficit(otherCopies + 1, otherOperators + addedOperators);
    }

    /** Squares make the first copy worth more than the second. */
    private static int computeDeficit(int copyCount, int operatorCount) {
        int missingCopies = Math.max(0, TARGET_COPIES - copyCount);
        int missingOperators = Math.max(0, TARGET_COPIES - operatorCount);
        return COPY_DEFICIT_FACTOR * missingCopies * missingCopies + missingOperators * missingOperators;
    }

    private void addShard(Holder holder, int shard) {
        getShards(holder).add(shard);
        getOperators(holder, shard).add(holder.operator());
        worldCopies[shard]++;
    }

    private void removeShard(Holder holder, int shard) {
        getShards(holder).remove(shard);
        getOperators(holder, shard).remove(holder.operator());
        worldCopies[shard]--;
    }

    private SortedSet<Integer> getShards(Holder holder) {
        return assignment.computeIfAbsent(holder.id(), _ -> new TreeSet<>());
    }

    /** Returns the operator of each copy of {@code shard} in the holder's region. */
    private Multiset<String> getOperators(Holder holder, int shard) {
        return operatorsByRegion
                .computeIfAbsent(
                        holder.region(),
                        _ -> Stream.<Multiset<String>>generate(HashMultiset::create)
                                .limit(shardCount)
                                .toList())
                .get(shard);
    }
}
