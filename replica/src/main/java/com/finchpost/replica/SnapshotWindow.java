package com.finchpost.replica;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Owns the recent store snapshots of a {@link Replica}. Reads take no lock; the caller serialises changes. */
final class SnapshotWindow {
    /** Ordered from newest to oldest. */
    private volatile List<StoreSnapshot> snapshots = List.of();

    /** Adds the newest snapshot, and closes the oldest ones beyond {@code windowSize}. */
    void addSnapshot(StoreSnapshot snapshot, int windowSize) {
        prependSnapshots(List.of(snapshot), Math.min(snapshots.size(), windowSize - 1), snapshots.size());
    }

    /** Replaces the newest snapshot, or closes {@code snapshot} if the window is empty. */
    void replaceLatest(StoreSnapshot snapshot) {
        if (snapshots.isEmpty()) {
            snapshot.close();
        } else {
            prependSnapshots(List.of(snapshot), 0, 1);
        }
    }

    void closeAll() {
        prependSnapshots(List.of(), 0, snapshots.size());
    }

    /** Returns whether one snapshot holds every bucket of the tree with {@code dataRoot}. */
    boolean containsDataRoot(Hash dataRoot) {
        return snapshots.stream().anyMatch(snapshot -> hasDataRoot(snapshot, dataRoot));
    }

    boolean hasLatestDataRoot(Hash dataRoot) {
        return !snapshots.isEmpty() && hasDataRoot(snapshots.getFirst(), dataRoot);
    }

    /** Returns the newest snapshot that passes {@code filter}. The caller closes it. */
    @Nullable
    StoreSnapshot acquireFirst(Predicate<StoreSnapshot> filter) {
        for (StoreSnapshot snapshot : snapshots) {
            if (filter.test(snapshot)) {
                // A snapshot is closed only after it left the list, so the retry reads a newer list.
                return snapshot.tryRetain() ? snapshot : acquireFirst(filter);
            }
        }
        return null;
    }

    private static boolean hasDataRoot(StoreSnapshot snapshot, Hash dataRoot) {
        return snapshot.getTopTree(TreeId.DATA).getRootHash().equals(dataRoot);
    }

    /** Prepends {@code added} and closes the snapshots at the indexes {@code [fromEvicted, toEvicted)}. */
    private void prependSnapshots(List<StoreSnapshot> added, int fromEvicted, int toEvicted) {
        List<StoreSnapshot> retained = new ArrayList<>(snapshots);
        List<StoreSnapshot> evicted = snapshots.subList(fromEvicted, toEvicted);
        retained.subList(fromEvicted, toEvicted).clear();
        retained.addAll(0, added);
        snapshots = List.copyOf(retained);
        evicted.forEach(StoreSnapshot::close);
    }
}
