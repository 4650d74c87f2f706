package com.finchpost.mirror.storage;

import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.version.VersionHeader;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recently applied versions, and the keys that their deltas have touched. A repair patch of one of them must skip the
 * keys of all later ones. Keys are kept as fingerprints: a collision only leaves a bucket for the next pass. Not
 * thread-safe.
 */
final class WriteHistory {
    /** Exceeds the versions that pass during the slowest repair step. */
    private static final int MAX_VERSION_COUNT = 64;

    /** 4 MiB of fingerprints. */
    static final int MAX_KEY_COUNT = 1 << 19;

    /** {@code fingerprints} has one sorted array for each commit. */
    record AppliedVersion(VersionHeader header, long appliedNanos, List<long[]> fingerprints) {}

    /** Oldest first. No patch is older than the first version, so its keys are not kept. */
    private final List<AppliedVersion> versions = new ArrayList<>();

    private int keyCount;

    List<AppliedVersion> getVersions() {
        return Collections.unmodifiableList(versions);
    }

    void clear() {
        versions.clear();
        keyCount = 0;
    }

    void addVersion(VersionHeader header) {
        versions.add(new AppliedVersion(header, System.nanoTime(), new ArrayList<>()));
        removeOldVersions();
    }

    /** Records {@code mutations} as a part of the newest version. */
    void recordMutations(List<Mutation> mutations) {
        if (versions.size() > 1 && !mutations.isEmpty()) {
            versions.getLast()
                    .fingerprints()
                    .add(mutations.stream()
                            .mapToLong(WriteHistory::computeFingerprint)
                            .sorted()
                            .toArray());
            keyCount += mutations.size();
            removeOldVersions();
        }
    }

    /** Returns the mutations of {@code patch} that no version after {@code pinned} overrides, or null if that is unknown. */
    @Nullable
    List<Mutation> filterPatch(VersionHeader pinned, List<Mutation> patch) {
        int pinIndex = Iterables.indexOf(versions, version -> version.header().equals(pinned));
        if (pinIndex < 0) {
            return null;
        }
        List<long[]> later = versions.stream()
                .skip(pinIndex + 1L)
                .flatMap(version -> version.fingerprints().stream())
                .toList();
        return patch.stream()
                .filter(mutation -> !containsFingerprint(later, computeFingerprint(mutation))
                        && !containsFingerprint(
                                later, computeFingerprint(new Mutation.DeletePartition(mutation.partitionHash()))))
                .toList();
    }

    private void removeOldVersions() {
        while (versions.size() > MAX_VERSION_COUNT || keyCount > MAX_KEY_COUNT) {
            versions.removeFirst();
            List<long[]> unneeded = versions.getFirst().fingerprints();
            keyCount -= unneeded.stream().mapToInt(array -> array.length).sum();
            unneeded.clear();
        }
    }

    private static boolean containsFingerprint(List<long[]> sortedArrays, long fingerprint) {
        return sortedArrays.stream().anyMatch(array -> Arrays.binarySearch(array, fingerprint) >= 0);
    }

    private static long computeFingerprint(Mutation mutation) {
        return mutation.partitionHash().word1()
                ^ switch (mutation) {
                    case Mutation.Put put -> hashSortKey(put.key());
                    case Mutation.Delete delete -> hashSortKey(delete.key());
                    case Mutation.DeletePartition _ -> 0;
                };
    }

    private static long hashSortKey(RecordKey key) {
        return Hashing.farmHashFingerprint64().hashBytes(key.sortKey().array()).asLong();
    }
}
