package com.finchpost.origin.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A log without gaps, and the bases from which it can be replayed. Both lists are oldest first. The archiver starts another
 * timeline when the origin cannot continue this one: after a restore, or once it has compacted the next entry.
 *
 * @param segments never empty; only the last one grows
 * @param lastTerm the Raft term of the last entry; 0 before the first
 * @param lastEntryDigest the {@link LogBatch#digestEntry} of the last entry; null before the first
 */
public record Timeline(
        UUID historyId,
        List<Base> bases,
        List<Segment> segments,
        long lastTerm,
        @Nullable String lastEntryDigest) {
    public long getFirstIndex() {
        return segments.getFirst().firstIndex();
    }

    public long getLastIndex() {
        return segments.getLast().lastIndex();
    }

    LogPosition getLastPosition() {
        return new LogPosition(lastTerm, getLastIndex());
    }

    Timeline withBases(List<Base> newBases) {
        return new Timeline(historyId, newBases, segments, lastTerm, lastEntryDigest);
    }

    Timeline withSegments(List<Segment> newSegments) {
        return new Timeline(historyId, bases, newSegments, lastTerm, lastEntryDigest);
    }

    /** Records that the last segment has {@code byteCount} bytes, which end with {@code batch}. */
    Timeline withBatch(LogBatch batch, long byteCount) {
        checkArgument(
                batch.getFirstIndex() == getLastIndex() + 1,
                "the batch starts at index %s, expected %s",
                batch.getFirstIndex(),
                getLastIndex() + 1);
        List<Segment> extended = new ArrayList<>(segments);
        Segment last = extended.removeLast();
        extended.add(new Segment(last.fileNumber(), last.firstIndex(), batch.getLastIndex(), byteCount));
        CommittedEntry lastEntry = batch.entries().getLast();
        return new Timeline(historyId, bases, extended, lastEntry.position().term(), LogBatch.digestEntry(lastEntry));
    }
}
