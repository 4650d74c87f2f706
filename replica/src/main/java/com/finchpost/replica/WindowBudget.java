package com.finchpost.replica;

import com.finchpost.store.TopTree;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the versions and snapshots whose top trees fit in a {@link Replica}'s share of the heap. Trees share their
 * unchanged nodes, so each costs what no tree of a higher priority has.
 */
record WindowBudget(long heapBytes) {
    /** The limit for all trees, apart from the newest. It exceeds one whole tree on a default mirror. */
    private static final double HEAP_SHARE = 0.3;

    /** The part of it for versions that are neither served nor about to be. */
    private static final double OPTIONAL_HEAP_SHARE = 0.125;

    /**
     * Returns the trees to retain.
     *
     * @param ownerTrees the trees that are on the heap anyway; the first is free
     * @param required the versions that are served or await their roots, in descending priority
     * @param versions all versions, newest first
     */
    Set<TopTree> selectTrees(
            List<TopTree> ownerTrees,
            List<PublishedVersion> required,
            List<PublishedVersion> versions,
            List<SnapshotWindow.Entry> snapshots) {
        // TopTree does not override equals.
        Set<TopTree> ordered = new LinkedHashSet<>(ownerTrees);
        int ownerCount = ordered.size();
        required.forEach(version -> addTrees(ordered, version, snapshots));
        int requiredCount = ordered.size();
        versions.forEach(version -> addTrees(ordered, version, snapshots));
        snapshots.forEach(snapshot -> ordered.add(snapshot.getTopTree()));
        if (ordered.size() * ownerTrees.getFirst().getMaxHeapBytes() <= OPTIONAL_HEAP_SHARE * heapBytes) {
            return ordered;
        }
        List<TopTree> trees = List.copyOf(ordered);
        long[] byteCounts = TopTree.measureUnsharedBytes(trees);
        long totalBytes = 0;
        long optionalBytes = 0;
        for (int index = 0; index < trees.size(); index++) {
            totalBytes += byteCounts[index];
            optionalBytes += index < requiredCount ? 0 : byteCounts[index];
            if (index >= ownerCount
                    && byteCounts[index] > 0
                    && (totalBytes > HEAP_SHARE * heapBytes || optionalBytes > OPTIONAL_HEAP_SHARE * heapBytes)) {
                return Set.copyOf(trees.subList(0, index));
            }
        }
        return ordered;
    }

    /** Adds the tree of {@code version}, and those of the snapshots that most likely have its buckets. */
    private static void addTrees(Set<TopTree> trees, PublishedVersion version, List<SnapshotWindow.Entry> snapshots) {
        trees.add(version.topTree());
        snapshots.stream()
                .filter(snapshot -> snapshot.version() == version.getVersion()
                        || snapshot.getTopTree()
                                .getRootHash()
                                .equals(version.header().dataRoot()))
                .forEach(snapshot -> trees.add(snapshot.getTopTree()));
    }
}
