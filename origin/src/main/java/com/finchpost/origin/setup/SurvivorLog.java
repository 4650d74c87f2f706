package com.finchpost.origin.setup;

import com.finchpost.consensus.LogReader;
import com.finchpost.origin.state.LogEntry;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The writes and operator commands that a stopped node's log has beyond its store. They are not replayed, because a
 * log's last entries can be uncommitted. Seals by size have no entry, so versions are identified by their timestamps.
 */
final class SurvivorLog {
    private long lastIndex;
    private boolean hasGapSinceSeal;

    /** An upper bound of the timestamp of the last version that the entries so far have sealed. */
    private long sealedMillis;

    /** The value of {@code sealedMillis} before the last change. */
    private long lastChangeMillis = Long.MIN_VALUE;

    /** Lower bounds of the last version that a restart would replay, and of its timestamp. They count no seal by size. */
    private long replayedVersion;

    private long replayedMillis;
    private boolean hasGap;

    /** Reads the log beside {@code storeDirectory}, whose state is {@code head}. A backup has no log. */
    SurvivorLog(Path storeDirectory, StateHead head) throws IOException {
        lastIndex = head.position().index();
        sealedMillis = head.timestampMillis();
        replayedVersion = head.version();
        replayedMillis = head.timestampMillis();
        Path logDirectory = storeDirectory.resolve("../log");
        if (Files.exists(logDirectory.resolve("identity.json"))) {
            LogReader.readEntries(logDirectory, lastIndex, this::addEntry);
        }
    }

    /** Whether the version with {@code timestampMillis} may lack a change of the log. */
    boolean hasChangesAfter(long timestampMillis) {
        return hasGapSinceSeal || timestampMillis <= lastChangeMillis;
    }

    boolean reachesTimestamp(long timestampMillis) {
        return timestampMillis <= replayedMillis;
    }

    boolean reachesVersion(long version) {
        return version <= replayedVersion;
    }

    Instant getReplayedTime() {
        return Instant.ofEpochMilli(replayedMillis);
    }

    private void addEntry(long index, byte @Nullable [] encoded) {
        hasGapSinceSeal |= index > lastIndex + 1;
        hasGap |= hasGapSinceSeal;
        lastIndex = index;
        if (encoded == null) {
            return;
        }
        try {
            switch (LogEntry.decode(encoded)) {
                case LogEntry.Seal seal -> {
                    sealedMillis = Math.max(seal.timestampMillis(), sealedMillis + 1);
                    if (!hasGap) {
                        replayedVersion++;
                        replayedMillis = Math.max(seal.timestampMillis(), replayedMillis + 1);
                    }
                    if (hasGapSinceSeal) {
                        hasGapSinceSeal = false;
                        lastChangeMillis = sealedMillis - 1;
                    }
                }
                // A restored origin repeats the nodes' own commands, such as audit results.
                case LogEntry.Control control when control.tokenHash() == null -> {}
                case LogEntry.FormatUpgrade _ -> {}
                // A seal by size can follow, with a timestamp 1 ms after the previous one.
                default -> lastChangeMillis = sealedMillis++;
            }
        } catch (VerificationException e) {
            throw new IllegalStateException("this release cannot read log entry " + index + ": " + e.getMessage(), e);
        }
    }
}
