package com.finchpost.origin.apply;

import com.finchpost.origin.log.LogEntry;
import com.finchpost.protocol.codec.Hash;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The hashes of this node's latest manifests, and whether another node contradicts them. Each manifest has the hash of
 * the previous one, so nodes that agree on a version agree on all before it. Thread-safe.
 */
final class ManifestHistory {
    private static final int COMPARED_VERSION_COUNT = 256;
    private static final long UNDISPUTED = -1;

    record Entry(long version, Hash manifestHash) {}

    private final NavigableMap<Long, Hash> hashByVersion = new TreeMap<>();
    private long disputedVersion = UNDISPUTED;

    /** Whether this node or another one has diverged, and no majority has yet decided which. */
    synchronized boolean isDisputed() {
        return disputedVersion != UNDISPUTED;
    }

    synchronized void addVersion(long version, Hash manifestHash) {
        hashByVersion.put(version, manifestHash);
        hashByVersion.headMap(version - COMPARED_VERSION_COUNT, true).clear();
    }

    /** A seal follows its proposer's latest version in the log, so every correct node already has that version. */
    synchronized void compareSeal(LogEntry.Seal seal) {
        long latestVersion = hashByVersion.lastKey();
        if (seal.proposerVersion() > latestVersion) {
            disputeVersion(latestVersion + 1);
        } else if (contradicts(new Entry(seal.proposerVersion(), seal.proposerManifestHash()))) {
            disputeVersion(seal.proposerVersion());
        }
    }

    /** Returns the latest entry up to {@code version}. */
    synchronized Optional<Entry> findEntryThrough(long version) {
        return Optional.ofNullable(hashByVersion.floorEntry(version))
                .map(entry -> new Entry(entry.getKey(), entry.getValue()));
    }

    synchronized boolean contains(Entry entry) {
        return entry.manifestHash().equals(hashByVersion.get(entry.version()));
    }

    synchronized boolean contradicts(Entry entry) {
        return hashByVersion.containsKey(entry.version()) && !contains(entry);
    }

    synchronized void disputeVersion(long version) {
        disputedVersion = Math.max(disputedVersion, version);
    }

    /** Records that a majority has this node's manifest of {@code version}. */
    synchronized void confirmVersion(long version) {
        if (version >= disputedVersion) {
            disputedVersion = UNDISPUTED;
        }
    }
}
