package com.finchpost.origin.directory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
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
    private final List<Long> shardSizes;
    private final int[] worldCopies;
    private final Map<String, List<Multiset<String>>> operatorsByRegion = new HashMap<>();
    private final Map<String, SortedSet<Integer>> assignment = new TreeMap<>();

    /**
     * Limits on the total size of a holder's shards.
     *
     * @param addLimit it gains shards up to this size
     * @param keepLimit it loses shards above this size
     * @param lastCopyLimit replaces {@code keepLimit} if no other holder has any of its shards
     */
    public record Capacity(long addLimit, long keepLimit, long lastCopyLimit) {
        static final Capacity UNCHANGED = new Capacity(0, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /**
     * A mirror as the planner sees it.
     *
     * @param movable whether its shards may be exchanged for others
     */
    public record Holder(
            String id, String region, String operator, List<Integer> shards, Capacity capacity, boolean movable) {
        /** Creates a holder that must hold {@code shardCount} shards of size 1 afterwards. */
        public Holder(
                String id, String region, String operator, List<Integer> shards, int shardCount, boolean movable) {
            this(id, region, operator, shards, new Capacity(shardCount, shardCount, shardCount), movable);
        }
    }

    private ShardPlanner(List<Long> shardSizes) {
        this.shardSizes = shardSizes;
        shardCount = shardSizes.size();
        worldCopies = new int[shardCount];
    }

    /** Plans {@code shardCount} shards of size 1. Idempotent when given its own result. */
    public static Map<String, List<Integer>> planShards(int shardCount, List<Holder> holders) {
        return planShards(Collections.nCopies(shardCount, 1L), holders);
    }

    /** Returns each holder's shards, by id. Deterministic. */
    static Map<String, List<Integer>> planShards(List<Long> shardSizes, List<Holder> holders) {
        ShardPlanner planner = new ShardPlanner(shardSizes);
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
        Capacity capacity = holder.capacity();
        while (sumSizes(holder) > capacity.keepLimit()) {
            // A shard that does not fit alone goes first, because removing others would not help. Last copies go last.
            int shard = Collections.max(
                    getShards(holder),
                    Comparator.<Integer, Boolean>comparing(held -> getSize(held) > getKeepLimit(holder, held))
                            .thenComparing(held -> worldCopies[held] > 1)
                            .thenComparing(orderByPriority(holder)));
            if (sumSizes(holder) <= getKeepLimit(holder, shard)) {
                break;
            }
            removeShard(holder, shard);
        }
        for (int shard : listShardsToAdd(holder, capacity.addLimit() - sumSizes(holder))) {
            if (sumSizes(holder) + getSize(shard) <= capacity.addLimit()) {
                addShard(holder, shard);
            }
        }
    }

    private long getKeepLimit(Holder holder, int shard) {
        return worldCopies[shard] > 1
                ? holder.capacity().keepLimit()
                : holder.capacity().lastCopyLimit();
    }

    /** Terminates because each move lowers the number of shards without a holder, or else the total deficit. */
    private void repairDeficits(List<Holder> holders, boolean idealOnly) {
        for (boolean moved = true; moved; ) {
            moved = false;
            for (Holder holder : holders) {
                moved |= holder.movable() && tryMoveShard(holder, idealOnly);
            }
        }
    }

    private boolean tryMoveShard(Holder holder, boolean idealOnly) {
        long failedSize = Long.MAX_VALUE;
        for (int target : listShardsToAdd(holder, holder.capacity().keepLimit())) {
            // A target of lower priority can succeed only if it displaces less.
            if (getSize(target) < failedSize) {
                if (tryExchangeShards(holder, target, idealOnly)) {
                    return true;
                }
                failedSize = getSize(target);
            }
        }
        return false;
    }

    /** Gives {@code holder} the shard {@code target} for as many shards as it displaces, if that improves the coverage. */
    private boolean tryExchangeShards(Holder holder, int target, boolean idealOnly) {
        if (getShards(holder).isEmpty() && worldCopies[target] > 0) {
            return false;
        }
        List<Integer> sources = new ArrayList<>();
        long size = sumSizes(holder) + getSize(target);
        int cost = 0;
        for (int source : getShards(holder).stream()
                .sorted(orderByPriority(holder).reversed())
                .toList()) {
            sources.add(source);
            cost += computeBenefit(holder, source);
            size -= getSize(source);
            if (size <= holder.capacity().keepLimit()) {
                break;
            }
        }
        boolean ideal = cost == 0 && !getOperators(holder, target).contains(holder.operator());
        boolean coversMoreShards =
                worldCopies[target] == 0 && sources.stream().allMatch(source -> worldCopies[source] > 1);
        if ((computeBenefit(holder, target) <= cost && !coversMoreShards) || (idealOnly && !ideal)) {
            return false;
        }
        sources.forEach(source -> removeShard(holder, source));
        addShard(holder, target);
        return true;
    }

    /** Returns the shards of at most {@code maxSize} that {@code holder} lacks, highest priority first. */
    private List<Integer> listShardsToAdd(Holder holder, long maxSize) {
        return IntStream.range(0, shardCount)
                .filter(shard -> getSize(shard) <= maxSize && !getShards(holder).contains(shard))
                .boxed()
                .sorted(orderByPriority(holder))
                .toList();
    }

    /** At least 1, so that a limit of 0 admits no empty shard. */
    private long getSize(int shard) {
        return Math.max(1, shardSizes.get(shard));
    }

    private long sumSizes(Holder holder) {
        return getShards(holder).stream().mapToLong(this::getSize).sum();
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
