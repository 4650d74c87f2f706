package com.finchpost.replica;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Owns the recent store snapshots of a {@link Replica}. Reads take no lock; the caller serialises changes. */
final class SnapshotWindow {
    /** A snapshot, and the newest published version at the time when it was added. */
    record Entry(StoreSnapshot snapshot, long version) {
        TopTree getTopTree() {
            return snapshot.getTopTree(TreeId.DATA);
        }
    }

    /** Ordered from newest to oldest. */
    private volatile List<Entry> entries = List.of();

    /** The entry that {@link #addSnapshot} does not evict. */
    private @Nullable Entry pinnedEntry;

    /** The data root whose newest snapshot {@link #addSnapshot} does not evict either. */
    private @Nullable Hash servedDataRoot;

    void setServedDataRoot(@Nullable Hash dataRoot) {
        servedDataRoot = dataRoot;
    }

    /** Pins the newest snapshot with {@code dataRoot} instead of the pinned one, and returns its tree. Null pins none. */
    @Nullable
    TopTree pinSnapshot(@Nullable Hash dataRoot) {
        pinnedEntry = findEntry(dataRoot);
        return pinnedEntry == null ? null : pinnedEntry.getTopTree();
    }

    List<Entry> getEntries() {
        return entries;
    }

    /** Adds the newest snapshot, and closes the unpinned ones beyond {@link Replica#WINDOW_SIZE}. */
    void addSnapshot(StoreSnapshot snapshot, long version) {
        Stream<Entry> window = Stream.concat(Stream.of(new Entry(snapshot, version)), entries.stream())
                .limit(Replica.WINDOW_SIZE);
        Entry servedEntry = findEntry(servedDataRoot);
        Stream<Entry> pinned = entries.stream()
                .skip(Replica.WINDOW_SIZE - 1)
                .filter(entry -> entry.equals(pinnedEntry) || entry.equals(servedEntry));
        replaceEntries(Stream.concat(window, pinned).toList());
    }

    /** Replaces the newest snapshot if it was added at {@code version}. */
    void replaceLatest(StoreSnapshot snapshot, long version) {
        List<Entry> current = entries;
        if (current.isEmpty() || current.getFirst().version() != version) {
            addSnapshot(snapshot, version);
        } else {
            replaceEntries(Stream.concat(
                            Stream.of(new Entry(snapshot, version)),
                            current.stream().skip(1))
                    .toList());
        }
    }

    /** Closes the snapshots that fail {@code filter}. */
    void retainEntries(Predicate<Entry> filter) {
        replaceEntries(entries.stream().filter(filter).toList());
    }

    /** Returns whether one snapshot holds every bucket of the tree with {@code dataRoot}. */
    boolean containsDataRoot(Hash dataRoot) {
        return entries.stream().anyMatch(entry -> hasDataRoot(entry, dataRoot));
    }

    boolean hasLatestDataRoot(Hash dataRoot) {
        return !entries.isEmpty() && hasDataRoot(entries.getFirst(), dataRoot);
    }

    /** Returns the newest snapshot that passes {@code filter}. The caller closes it. */
    @Nullable
    StoreSnapshot acquireFirst(Predicate<StoreSnapshot> filter) {
        for (Entry entry : entries) {
            StoreSnapshot snapshot = entry.snapshot();
            if (filter.test(snapshot)) {
                // A snapshot is closed only after it left the list, so the retry reads a newer list.
                return snapshot.tryRetain() ? snapshot : acquireFirst(filter);
            }
        }
        return null;
    }

    private @Nullable Entry findEntry(@Nullable Hash dataRoot) {
        return entries.stream()
                .filter(entry -> dataRoot != null && hasDataRoot(entry, dataRoot))
                .findFirst()
                .orElse(null);
    }

    private static boolean hasDataRoot(Entry entry, Hash dataRoot) {
        return entry.getTopTree().getRootHash().equals(dataRoot);
    }

    /** Each entry owns one reference, and two entries may be equal. */
    private void replaceEntries(List<Entry> retained) {
        Set<Entry> evicted = Sets.newIdentityHashSet();
        evicted.addAll(entries);
        retained.forEach(evicted::remove);
        entries = retained;
        evicted.forEach(entry -> entry.snapshot().close());
    }
}
