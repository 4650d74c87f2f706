package com.finchpost.origin.setup;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.setup.LogReader;
import com.finchpost.origin.control.RegisterMirror;
import com.finchpost.origin.journal.OutcomeJournal;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.VersionHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes and operator commands that a stopped node's log has beyond its store. The last entries can be
 * uncommitted. Seals by size have no entry, so versions are identified by their timestamps.
 */
final class SurvivorLog {
    /** The transaction ids of each batch, by the value of {@code sealedMillis} before it. */
    private final NavigableMap<Long, long[]> idDigestsByMillis = new TreeMap<>();

    /** Each value of {@code replayedMillis} after a seal. */
    private final Set<Long> sealTimestamps = new HashSet<>();

    private final @Nullable Path logDirectory;
    private final StateHead head;

    /** The index of the last entry before the first gap. */
    private long contiguousIndex;

    private long lastIndex;
    private boolean hasGapSinceSeal;

    /** An upper bound of the timestamp of the last version that the entries so far have sealed. */
    private long sealedMillis;

    /** The value of {@code sealedMillis} before the last change that is not a batch. */
    private long lastChangeMillis = Long.MIN_VALUE;

    /** The last version that the store or a seal's proposer had applied. Another leader can have replaced later seals. */
    private long committedVersion;

    /** Lower bounds of the last version that a restart would replay, and of its timestamp. */
    private long replayedVersion;

    private long replayedMillis;
    private boolean hasGap;

    /** Reads the log beside {@code storeDirectory}, whose state is {@code head}. The log is empty for a backup or null. */
    SurvivorLog(@Nullable Path storeDirectory, StateHead head) throws IOException {
        lastIndex = head.position().index();
        sealedMillis = head.timestampMillis();
        committedVersion = head.version();
        replayedVersion = head.version();
        replayedMillis = head.timestampMillis();
        this.head = head;
        contiguousIndex = lastIndex;
        logDirectory = storeDirectory == null ? null : storeDirectory.resolve("../log");
        if (logDirectory != null && Files.exists(logDirectory.resolve("identity.json"))) {
            LogReader.readEntries(logDirectory, lastIndex, this::addEntry);
        }
    }

    /** Whether the log continues directly after the store's last entry. */
    boolean hasContiguousEntries() {
        return contiguousIndex > head.position().index();
    }

    /** Visits the entries between the store and the first gap. */
    void readContiguousEntries(LogReader.EntryVisitor visitor) throws IOException {
        LogReader.readEntries(requireNonNull(logDirectory), head.position().index(), (index, entry) -> {
            if (index <= contiguousIndex) {
                visitor.visitEntry(index, entry);
            }
        });
    }

    boolean hasGap() {
        return hasGap;
    }

    /** Whether {@code version}, whose records {@code store} has, may lack a change of the log. */
    boolean hasChangesAfter(StateStore store, long version, long timestampMillis) {
        if (hasGapSinceSeal) {
            return true;
        }
        // A seal by size can have included these batches, which only their outcomes show.
        long[] idDigests = idDigestsByMillis.tailMap(timestampMillis).values().stream()
                .flatMapToLong(Arrays::stream)
                .toArray();
        try {
            if (timestampMillis <= lastChangeMillis && !containsBatchAfterLastChange(store, version)) {
                return true;
            }
            return idDigests.length > 0 && !OutcomeJournal.containsAll(store, version, idDigests);
        } catch (VerificationException e) {
            throw new IllegalStateException("this release cannot read the outcome journal: " + e.getMessage(), e);
        }
    }

    /** Entries apply in order, so the outcome of an id that first occurs after a change shows that {@code version} has both. */
    private boolean containsBatchAfterLastChange(StateStore store, long version) throws VerificationException {
        if (hasGap) {
            return false;
        }
        Set<Long> laterDigests = new HashSet<>();
        idDigestsByMillis
                .tailMap(lastChangeMillis)
                .values()
                .forEach(batch -> Arrays.stream(batch).forEach(laterDigests::add));
        idDigestsByMillis
                .headMap(lastChangeMillis)
                .values()
                .forEach(batch -> Arrays.stream(batch).forEach(laterDigests::remove));
        return OutcomeJournal.findMissingDigests(store, head.version(), version, laterDigests)
                        .size()
                < laterDigests.size();
    }

    /** Whether a restart would replay the version of {@code header}, and not another one with its number. */
    boolean containsVersion(VersionHeader header) {
        return header.version() <= committedVersion || sealTimestamps.contains(header.timestampMillis());
    }

    /** Counts uncommitted seals too. */
    long getReplayedVersion() {
        return replayedVersion;
    }

    long getCommittedVersion() {
        return committedVersion;
    }

    Instant getReplayedTime() {
        return Instant.ofEpochMilli(replayedMillis);
    }

    /** A restored origin repeats the nodes' own commands, such as audit results. An enrolment uses up an invitation. */
    private static boolean isRepeatedAfterRestore(LogEntry.Control control) {
        return control.tokenHash() == null
                && !(control.command() instanceof RegisterMirror registration && registration.invitationHash() != null);
    }

    void addEntry(long index, byte @Nullable [] encoded) {
        hasGapSinceSeal |= index > lastIndex + 1;
        hasGap |= hasGapSinceSeal;
        lastIndex = index;
        if (!hasGap) {
            contiguousIndex = index;
        }
        if (encoded == null) {
            return;
        }
        try {
            switch (LogEntry.decode(encoded)) {
                case LogEntry.Seal seal -> {
                    sealedMillis = Math.max(seal.timestampMillis(), sealedMillis + 1);
                    if (!hasGap) {
                        committedVersion = Math.max(committedVersion, seal.proposerVersion());
                        replayedVersion = Math.max(replayedVersion, committedVersion) + 1;
                        replayedMillis = Math.max(seal.timestampMillis(), replayedMillis + 1);
                        sealTimestamps.add(replayedMillis);
                    }
                    if (hasGapSinceSeal) {
                        hasGapSinceSeal = false;
                        lastChangeMillis = sealedMillis - 1;
                    }
                }
                case LogEntry.Control control when isRepeatedAfterRestore(control) -> {}
                case LogEntry.FormatUpgrade _, LogEntry.RootCheckpoint _ -> {}
                // A seal by size can follow, with a timestamp 1 ms after the previous one.
                case LogEntry.Batch batch -> idDigestsByMillis.put(sealedMillis++, OutcomeJournal.digestIds(batch));
                default -> lastChangeMillis = sealedMillis;
            }
        } catch (VerificationException e) {
            throw new IllegalStateException("this release cannot read log entry " + index + ": " + e.getMessage(), e);
        }
    }
}
