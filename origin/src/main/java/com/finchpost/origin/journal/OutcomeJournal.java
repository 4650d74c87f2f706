package com.finchpost.origin.journal;

import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.outcome.OutcomeTable;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Digests of each version's outcomes, as records of the data tree. Mirrors hold no {@code OutcomeTable}, so without
 * these a restore would recover a transaction's effect but not its id, and a retry would apply it again.
 *
 * <p>The first write of a minute empties that minute's partition of the {@link JournalPartitions}.
 */
public final class OutcomeJournal {
    private static final int FORMAT = 1;
    private static final int APPLIED_TAG = 0;
    private static final int CONTENT_DIGEST_BYTES = 4;
    private static final int ENTRIES_PER_RECORD = (Limits.MAX_VALUE_BYTES - 1)
            / (OutcomeTable.ID_DIGEST_BYTES + CONTENT_DIGEST_BYTES + Outcome.ENCODED_BYTES);
    private static final Bytes MINUTE_KEY = Bytes.ofUtf8("outcome-journal-minute");

    private OutcomeJournal() {}

    public static long[] digestIds(LogEntry.Batch batch) {
        return batch.transactions().stream()
                .mapToLong(transaction -> Longs.fromByteArray(
                        OutcomeTable.digestId(transaction.id()).array()))
                .toArray();
    }

    /** Returns whether the versions up to {@code maxVersion} have an outcome for each of {@code idDigests}. */
    public static boolean containsAll(StateStore store, long maxVersion, long[] idDigests)
            throws VerificationException {
        return findMissingDigests(store, 0, maxVersion, Longs.asList(idDigests)).isEmpty();
    }

    /** Returns the {@code idDigests} without an outcome in the versions after {@code afterVersion} up to {@code maxVersion}. */
    public static Set<Long> findMissingDigests(
            StateStore store, long afterVersion, long maxVersion, Collection<Long> idDigests)
            throws VerificationException {
        Set<Long> missingDigests = new HashSet<>(idDigests);
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            for (Hash partition : JournalPartitions.OUTCOMES.getPartitions()) {
                JournalPartitions.readRecords(snapshot, partition, afterVersion, (version, value) -> {
                    if (version <= maxVersion) {
                        Map<Bytes, Bytes> entries = new HashMap<>();
                        decodeRecord(value, version, entries);
                        entries.keySet().forEach(digest -> missingDigests.remove(Longs.fromByteArray(digest.array())));
                    }
                });
            }
        }
        return missingDigests;
    }

    /** Returns the mutations that record {@code entriesById}, the {@code OutcomeTable} entries of {@code version}. */
    public static List<Mutation> createMutations(
            WriteTransaction store, long version, long timestampMillis, Map<Bytes, Bytes> entriesById) {
        if (entriesById.isEmpty()) {
            return List.of();
        }
        long minute = toMinute(timestampMillis);
        List<Mutation> mutations = new ArrayList<>();
        if (!encodeMinute(minute).equals(store.getMetadata(MINUTE_KEY))) {
            store.putMetadata(MINUTE_KEY, encodeMinute(minute));
            mutations.add(new Mutation.DeletePartition(JournalPartitions.OUTCOMES.selectPartition(timestampMillis)));
        }
        mutations.addAll(JournalPartitions.OUTCOMES.createPuts(
                version,
                timestampMillis,
                Iterables.transform(
                        Iterables.partition(entriesById.entrySet(), ENTRIES_PER_RECORD),
                        OutcomeJournal::encodeRecord)));
        return mutations;
    }

    /** Adds the outcomes of the versions after the stored head, up to which the records were rolled forward, to its table. */
    public static void importOutcomes(StateStore store, long recoveredTimestampMillis) throws VerificationException {
        StateHead head = store.readHead();
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            for (Hash partition : JournalPartitions.OUTCOMES.getPartitions()) {
                Map<Bytes, Bytes> entries = new HashMap<>();
                JournalPartitions.readRecords(
                        snapshot, partition, head.version(), (version, value) -> decodeRecord(value, version, entries));
                if (!entries.isEmpty()) {
                    try (WriteTransaction transaction = store.records().beginTransaction()) {
                        head.outcomes().putRestoredEntries(transaction, entries);
                        // The restored origin must not empty this minute's partition, which a second restore needs.
                        transaction.putMetadata(MINUTE_KEY, encodeMinute(toMinute(recoveredTimestampMillis)));
                        transaction.commit(Durability.BUFFERED);
                    }
                }
            }
        }
    }

    private static Bytes encodeRecord(List<Map.Entry<Bytes, Bytes>> entries) {
        ByteWriter writer = new ByteWriter().writeU8(FORMAT);
        for (Map.Entry<Bytes, Bytes> entry : entries) {
            byte[] tableEntry = entry.getValue().array();
            writer.writeBytes(OutcomeTable.digestId(entry.getKey()).array())
                    .writeBytes(tableEntry, 0, CONTENT_DIGEST_BYTES);
            // The record's key has the version, which is all that follows the tag of an applied transaction.
            writer.writeBytes(
                    tableEntry, Hash.BYTES, tableEntry[Hash.BYTES] == APPLIED_TAG ? 1 : Outcome.ENCODED_BYTES);
        }
        return Bytes.wrap(writer.toByteArray());
    }

    /** Adds table entries with a shortened content hash, by id digest. */
    private static void decodeRecord(Bytes record, long version, Map<Bytes, Bytes> entries)
            throws VerificationException {
        ByteReader reader = new ByteReader(record.array());
        reader.expectFormat("outcome journal", FORMAT);
        while (reader.getRemaining() > 0) {
            Bytes idDigest = Bytes.wrap(reader.readBytes(OutcomeTable.ID_DIGEST_BYTES));
            ByteWriter entry = new ByteWriter().writeBytes(reader.readBytes(CONTENT_DIGEST_BYTES));
            int tag = reader.readU8();
            entry.writeU8(tag).writeLong(tag == APPLIED_TAG ? version : reader.readLong());
            entries.put(idDigest, Bytes.wrap(entry.toByteArray()));
        }
    }

    private static long toMinute(long timestampMillis) {
        return Duration.ofMillis(timestampMillis).toMinutes();
    }

    private static Bytes encodeMinute(long minute) {
        return Bytes.wrap(Longs.toByteArray(minute));
    }
}
