package com.finchpost.consensus.storage;

import com.finchpost.consensus.LogPosition;
import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reduces the segment files to one intact run of entries that continues the state machine, before Ratis loads them.
 *
 * <p>One rule covers a torn tail, a damaged segment, a truncation or purge interrupted by a power loss, and a log that a
 * checkpoint has superseded. It can discard acknowledged entries, which is safe only because VoteGate treats
 * every disk as possibly old.
 */
public final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    /**
     * @param lastIndex of the last readable entry
     * @param complete closed, and holding exactly the entries that its name states
     * @param conflicting has an entry of another term at the applied index
     */
    private record Segment(
            Path file, long firstIndex, long lastIndex, long lastTerm, boolean complete, boolean conflicting) {
        boolean precedes(Segment next) {
            return complete && lastIndex + 1 == next.firstIndex;
        }
    }

    private LogRecovery() {}

    public static void recoverSegments(Path directory, LogPosition applied) throws IOException {
        List<Segment> segments = readSegments(directory, applied);
        MetadataFiles.repairTermFile(
                directory, segments.stream().mapToLong(Segment::lastTerm).reduce(applied.term(), Math::max));
        MetadataFiles.discardPartialMembershipFile(directory);
        List<Segment> retained = selectRun(segments, applied);
        for (Segment segment : segments) {
            if (!retained.contains(segment)) {
                LOG.info("Deleting log segment {}, which does not continue the state at {}", segment.file(), applied);
                Files.delete(segment.file());
            }
        }
        if (!retained.isEmpty() && !retained.getLast().complete()) {
            // Ratis truncates an open segment after its last readable entry.
            Segment last = retained.getLast();
            Files.move(last.file(), directory.resolve("log_inprogress_" + last.firstIndex()));
        }
        // After a process crash the files can be in the page cache only, yet Ratis counts all that it loads as flushed.
        DurableFiles.syncTree(directory);
    }

    private static List<Segment> selectRun(List<Segment> segments, LogPosition applied) {
        List<Segment> run = new ArrayList<>();
        for (Segment segment : segments) {
            if (run.isEmpty() || !run.getLast().precedes(segment)) {
                if (segment.firstIndex() > applied.index() + 1) {
                    break;
                }
                run.clear();
            }
            run.add(segment);
        }
        boolean continuesState = !run.isEmpty()
                && run.getLast().lastIndex() >= applied.index()
                && run.stream().noneMatch(Segment::conflicting);
        if (!continuesState) {
            run.clear();
        }
        return run;
    }

    private static List<Segment> readSegments(Path directory, LogPosition applied) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (SegmentFile named : SegmentFile.listSegments(directory)) {
            Path file = named.path();
            LogSegmentPath segmentPath = LogSegmentPath.matchLogSegment(file);
            if (segmentPath == null) {
                // An empty open segment, which Ratis has just deleted.
                continue;
            }
            AtomicBoolean conflicting = new AtomicBoolean();
            AtomicLong lastTerm = new AtomicLong();
            int entryCount = LogSegment.readSegmentFile(
                    file.toFile(),
                    segmentPath.getStartEnd(),
                    SegmentFile.MAX_RECORD_SIZE,
                    RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
                    null,
                    entry -> {
                        lastTerm.set(entry.getTerm());
                        if (entry.getIndex() == applied.index() && entry.getTerm() != applied.term()) {
                            conflicting.set(true);
                        }
                    });
            long firstIndex = named.firstIndex();
            long lastIndex = firstIndex + entryCount - 1;
            segments.add(new Segment(
                    file,
                    firstIndex,
                    lastIndex,
                    lastTerm.get(),
                    Objects.equals(named.lastIndex(), lastIndex),
                    conflicting.get()));
        }
        return segments;
    }
}
