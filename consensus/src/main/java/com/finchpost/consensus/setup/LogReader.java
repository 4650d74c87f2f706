package com.finchpost.consensus.setup;

import com.finchpost.consensus.ratis.StateMachineAdapter;
import com.finchpost.consensus.storage.SegmentFile;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.jspecify.annotations.Nullable;

/** Reads the log of a stopped node, without changing it. */
public final class LogReader {
    /** Receives entries in index order. */
    public interface EntryVisitor {
        /** {@code entry} is null unless it is for the state machine. */
        void visitEntry(long index, byte @Nullable [] entry);
    }

    private LogReader() {}

    /** Visits the readable entries after {@code appliedIndex}. Damage leaves gaps, and the last can be uncommitted. */
    public static void readEntries(Path logDirectory, long appliedIndex, EntryVisitor visitor) throws IOException {
        for (LogSegmentPath segment : listSegments(logDirectory)) {
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    SegmentFile.MAX_RECORD_SIZE,
                    RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
                    null,
                    entry -> {
                        if (entry.getIndex() > appliedIndex) {
                            visitor.visitEntry(entry.getIndex(), StateMachineAdapter.extractContent(entry));
                        }
                    });
        }
    }

    private static List<LogSegmentPath> listSegments(Path logDirectory) throws IOException {
        // Ratis deletes an empty open segment when it matches the name.
        try (Stream<Path> files = Files.find(
                logDirectory,
                Integer.MAX_VALUE,
                (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0,
                FileVisitOption.FOLLOW_LINKS)) {
            return files.map(LogSegmentPath::matchLogSegment)
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                    .toList();
        }
    }
}
