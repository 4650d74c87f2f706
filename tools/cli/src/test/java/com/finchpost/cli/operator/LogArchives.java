package com.finchpost.cli.operator;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.setup.LogReader;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.ArchiveWriter;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.LogBatch;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Builds archives from a stopped node's log, so that a test decides at which entry one ends. */
final class LogArchives {
    static final UUID HISTORY_ID = new UUID(0, 1);

    private LogArchives() {}

    static List<CommittedEntry> readLog(Path nodeDirectory) throws IOException {
        List<CommittedEntry> entries = new ArrayList<>();
        LogReader.readEntries(
                nodeDirectory.resolve("data/log"),
                0,
                (index, entry) -> entries.add(new CommittedEntry(new LogPosition(1, index), entry)));
        return entries;
    }

    /** Creates {@code archive} and the key in {@code network/offline}, with one segment for each of {@code segments}. */
    static ArchiveWriter createArchive(Path directory, List<List<CommittedEntry>> segments, Path... backups)
            throws IOException {
        ArchiveKey key = ArchiveKey.generate();
        key.writeFile(directory.resolve("network/offline").resolve(ArchiveKey.FILE_NAME));
        ArchiveWriter writer = ArchiveWriter.open(directory.resolve("archive"), key);
        writer.startTimeline(
                HISTORY_ID, segments.getFirst().getFirst().position().index());
        for (List<CommittedEntry> entries : segments) {
            writer.startSegment();
            writer.appendBatch(new LogBatch(writer.listTimelines().getLast().lastEntryDigest(), entries));
        }
        for (Path backup : backups) {
            StateHead head;
            try (StateStore store = StateStore.open(backup)) {
                head = store.readHead();
            }
            writer.addBase(writer.listTimelines().getLast(), backup, head, new Base.Cutoff(0, 0));
        }
        return writer;
    }
}
