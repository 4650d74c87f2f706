package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Mirrors from which to draw by weight. Immutable. */
final class WeightedMirrors {
    static final WeightedMirrors EMPTY = new WeightedMirrors(List.of());

    private static final int MAX_REJECTED_DRAWS = 16;

    private final List<NodeAddress> mirrors;
    private final NavigableMap<Long, NodeAddress> mirrorsByCumulativeWeight = new TreeMap<>();

    WeightedMirrors(Collection<NodeAddress> mirrors) {
        this.mirrors = List.copyOf(mirrors);
        long cumulativeWeight = 0;
        for (NodeAddress mirror : mirrors) {
            if (mirror.weight() > 0) {
                cumulativeWeight += mirror.weight();
                mirrorsByCumulativeWeight.put(cumulativeWeight, mirror);
            }
        }
    }

    /**
     * Returns an eligible mirror with probability proportional to its weight, or null if none is eligible. Takes
     * logarithmic time while many are eligible.
     */
    @Nullable
    NodeAddress drawMirror(Predicate<NodeAddress> isEligible, RandomGenerator random) {
        for (int count = 0; count < MAX_REJECTED_DRAWS && !mirrorsByCumulativeWeight.isEmpty(); count++) {
            long position = random.nextLong(mirrorsByCumulativeWeight.lastKey());
            NodeAddress mirror = mirrorsByCumulativeWeight.higherEntry(position).getValue();
            if (isEligible.test(mirror)) {
                return mirror;
            }
        }
        NodeAddress selected = null;
        long totalWeight = 0;
        for (NodeAddress mirror : mirrors) {
            if (isEligible.test(mirror)) {
                totalWeight += mirror.weight();
                if (totalWeight == 0 || random.nextLong(totalWeight) < mirror.weight()) {
                    selected = mirror;
                }
            }
        }
        return selected;
    }
}
