package com.finchpost.checker;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The changes of the journals' partitions. A minute's first outcome replaces earlier ones; removals stay. */
final class JournalReplay {
    private final List<Replay.Change> changes = new ArrayList<>();
    private final long completeVersion;

    JournalReplay(History history) {
        List<Event.JournalRead> reads = history.listEvents(Event.JournalRead.class);
        completeVersion = reads.stream()
                .mapToLong(Event.JournalRead::completeVersion)
                .max()
                .orElse(Long.MAX_VALUE);
        Map<String, List<Event.JournalRecord>> recordsByPartition = new HashMap<>();
        reads.stream()
                .flatMap(read -> read.records().stream())
                .filter(record -> !history.isLostVersion(parseVersion(record)))
                .sorted(Comparator.comparing(Event.JournalRecord::key))
                .forEachOrdered(record -> addRecord(
                        record, recordsByPartition.computeIfAbsent(record.partition(), _ -> new ArrayList<>())));
    }

    List<Replay.Change> getChanges() {
        return changes;
    }

    boolean isComplete(long version) {
        return version <= completeVersion;
    }

    private static long parseVersion(Event.JournalRecord record) {
        return ByteBuffer.wrap(record.key().getBytes(StandardCharsets.ISO_8859_1))
                .getLong();
    }

    private void addRecord(Event.JournalRecord record, List<Event.JournalRecord> partition) {
        long version = parseVersion(record);
        if (!record.partition().startsWith("finchpost removals ")
                && !partition.isEmpty()
                && partition.getFirst().minute() != record.minute()) {
            partition.forEach(old -> changes.add(new Replay.Change(version, old.partition(), old.key(), null, null)));
            partition.clear();
        }
        partition.add(record);
        changes.add(new Replay.Change(version, record.partition(), record.key(), record.value(), null));
    }
}
