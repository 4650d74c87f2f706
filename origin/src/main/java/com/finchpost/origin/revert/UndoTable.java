package com.finchpost.origin.revert;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.WriteTransaction;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The earlier value of each record that a reverted edit changed, and the last other edit of each id and company. They are the
 * metadata of a temporary store, so memory does not depend on their number. Not thread-safe.
 */
final class UndoTable implements AutoCloseable {
    private static final Bytes RUN_PREFIX = Bytes.ofUtf8("run/");
    private static final Bytes OTHER_EDIT_PREFIX = Bytes.ofUtf8("other/");

    private static final Bytes ADDITION_PREFIX = Bytes.ofUtf8("added/");
    private static final Bytes REMOVAL_PREFIX = Bytes.ofUtf8("removed/");

    /** An id and value that more companies gained or lost do not identify one review. */
    private static final int MAX_COPY_COUNT = 8;

    private static final int ROW_OVERHEAD_BYTES = 400;
    private static final int MAX_UNCOMMITTED_BYTES = 8 << 20;
    private static final int ROWS_PER_PAGE = 128;

    private final MerkleStore store;
    private WriteTransaction transaction;
    private long uncommittedBytes;
    private long sequence;

    /** The reverted edits of one record since the last other edit. {@code sequence} is that of the first. */
    record Run(long sequence, String key, @Nullable String earlierValue) {}

    /** The runs of all forms of one id in one company, and the digests of the reviews that they added and removed. */
    record IdRuns(List<Run> runs, Set<Long> addedDigests, Set<Long> removedDigests) {}

    /** @param isCopyEdited whether {@code laterEdit} belongs to another company of the same group */
    record Undo(
            RecordKey key, @Nullable String earlierValue, Reversal.@Nullable Edit laterEdit, boolean isCopyEdited) {}

    UndoTable(Path directory) {
        store = MerkleStore.open(directory, StoreOptions.forMirror(0));
        transaction = store.beginTransaction();
    }

    /** A null value is an absent record. */
    void addRevertedEdit(RecordKey key, @Nullable Bytes previousValue, @Nullable Bytes newValue) {
        IdRuns row = readRuns(key);
        String sortKey = key.sortKey().toUtf8();
        List<Run> runs = new ArrayList<>(row.runs());
        runs.removeIf(run -> run.key().equals(sortKey) && findLaterEdit(key, run.sequence()) != null);
        if (runs.stream().noneMatch(run -> run.key().equals(sortKey))) {
            runs.add(new Run(++sequence, sortKey, previousValue == null ? null : previousValue.toUtf8()));
        }
        Set<Long> addedDigests = new TreeSet<>(row.addedDigests());
        Set<Long> removedDigests = new TreeSet<>(row.removedDigests());
        Bytes value = newValue != null ? newValue : previousValue;
        if (value != null && sortKey.startsWith(CompanyKeys.REVIEW_PREFIX)) {
            long digest = new ByteWriter()
                    .writeHash(TreeHashes.hashValue(value))
                    .writeBytes(canonicalizeId(key).array())
                    .digestBytes()
                    .word0();
            (newValue != null ? addedDigests : removedDigests).add(digest);
            ByteWriter copyKey = writeCopyPrefix(newValue != null ? ADDITION_PREFIX : REMOVAL_PREFIX, digest);
            putRow(Bytes.wrap(copyKey.writeHash(key.partitionHash()).toByteArray()), List.of());
        }
        putRow(encodeIdKey(RUN_PREFIX, key), new IdRuns(runs, addedDigests, removedDigests));
    }

    /** An empty sort key denotes the deletion of a company. */
    void addOtherEdit(RecordKey key, long version, String credential) {
        // An edit before the first run interrupts none.
        if (sequence > 0) {
            putRow(encodeIdKey(OTHER_EDIT_PREFIX, key), new Reversal.Edit(++sequence, version, credential));
        }
    }

    /**
     * Visits each id of each company, or only of {@code company}, in the order of companies. {@code visitor} gets the company
     * and the id's group: the runs of all its forms, also in the companies between which the reverted edits moved its review.
     */
    void visitGroups(@Nullable Hash company, BiConsumer<Hash, List<Undo>> visitor) {
        commitRows();
        Bytes prefix = company == null
                ? RUN_PREFIX
                : Bytes.wrap(new ByteWriter()
                        .writeBytes(RUN_PREFIX.array())
                        .writeHash(company)
                        .toByteArray());
        NavigableMap<Bytes, Bytes> page = transaction.scanMetadata(prefix, prefix, ROWS_PER_PAGE);
        while (!page.isEmpty()) {
            page.forEach((rowKey, row) -> {
                Hash owner = Hash.read(rowKey.array(), RUN_PREFIX.length());
                visitor.accept(owner, listUndos(collectGroup(owner, Json.decode(row.array(), IdRuns.class))));
            });
            page = transaction.scanMetadata(prefix, page.lastKey().appendByte(0), ROWS_PER_PAGE);
        }
    }

    @Override
    public void close() {
        transaction.close();
        store.close();
    }

    /** Returns the same group whichever of its members is {@code company}. */
    private SortedMap<Hash, IdRuns> collectGroup(Hash company, IdRuns row) {
        Bytes id = Bytes.ofUtf8(row.runs().getFirst().key());
        SortedMap<Hash, IdRuns> group = new TreeMap<>(Map.of(company, row));
        Queue<IdRuns> unvisited = new ArrayDeque<>(List.of(row));
        for (IdRuns member = unvisited.poll(); member != null; member = unvisited.poll()) {
            List<Hash> counterparts = new ArrayList<>();
            member.addedDigests()
                    .forEach(digest -> counterparts.addAll(listCounterparts(REMOVAL_PREFIX, ADDITION_PREFIX, digest)));
            member.removedDigests()
                    .forEach(digest -> counterparts.addAll(listCounterparts(ADDITION_PREFIX, REMOVAL_PREFIX, digest)));
            for (Hash counterpart : counterparts) {
                if (!group.containsKey(counterpart)) {
                    IdRuns runs = readRuns(new RecordKey(counterpart, id));
                    group.put(counterpart, runs);
                    unvisited.add(runs);
                }
            }
        }
        return group;
    }

    private List<Hash> listCounterparts(Bytes counterpartTable, Bytes ownTable, long digest) {
        List<Hash> companies = scanCopies(counterpartTable, digest);
        return companies.isEmpty()
                        || companies.size() > MAX_COPY_COUNT
                        || scanCopies(ownTable, digest).size() > MAX_COPY_COUNT
                ? List.of()
                : companies;
    }

    private List<Hash> scanCopies(Bytes table, long digest) {
        Bytes prefix = Bytes.wrap(writeCopyPrefix(table, digest).toByteArray());
        return transaction.scanMetadata(prefix, prefix, MAX_COPY_COUNT + 1).keySet().stream()
                .map(key -> Hash.read(key.array(), prefix.length()))
                .toList();
    }

    /** Another edit of any copy of a moved review forbids the whole group's undo. */
    private List<Undo> listUndos(SortedMap<Hash, IdRuns> group) {
        Run firstRun = group.values().stream()
                .flatMap(member -> member.runs().stream())
                .min(Comparator.comparingLong(Run::sequence))
                .orElseThrow();
        Reversal.Edit copyEdit = group.size() == 1
                ? null
                : group.keySet().stream()
                        .map(company -> findLaterEdit(
                                new RecordKey(company, Bytes.ofUtf8(firstRun.key())), firstRun.sequence()))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
        List<Undo> undos = new ArrayList<>();
        group.forEach((company, member) -> {
            for (Run run : member.runs()) {
                RecordKey key = new RecordKey(company, Bytes.ofUtf8(run.key()));
                Reversal.Edit ownEdit = findLaterEdit(key, run.sequence());
                undos.add(new Undo(
                        key,
                        run.earlierValue(),
                        ownEdit != null ? ownEdit : copyEdit,
                        ownEdit == null && copyEdit != null));
            }
        });
        return undos;
    }

    private IdRuns readRuns(RecordKey key) {
        Bytes row = transaction.getMetadata(encodeIdKey(RUN_PREFIX, key));
        return row == null ? new IdRuns(List.of(), Set.of(), Set.of()) : Json.decode(row.array(), IdRuns.class);
    }

    private Reversal.@Nullable Edit findLaterEdit(RecordKey key, long runSequence) {
        return Stream.of(key, new RecordKey(key.partitionHash(), Bytes.EMPTY))
                .map(edited -> transaction.getMetadata(encodeIdKey(OTHER_EDIT_PREFIX, edited)))
                .filter(Objects::nonNull)
                .map(row -> Json.decode(row.array(), Reversal.Edit.class))
                .filter(edit -> edit.sequence() > runSequence)
                .max(Comparator.comparingLong(Reversal.Edit::sequence))
                .orElse(null);
    }

    private void putRow(Bytes key, Object value) {
        byte[] row = Json.encode(value);
        transaction.putMetadata(key, Bytes.wrap(row));
        uncommittedBytes += ROW_OVERHEAD_BYTES + row.length;
        if (uncommittedBytes >= MAX_UNCOMMITTED_BYTES) {
            commitRows();
        }
    }

    private void commitRows() {
        transaction.commit(Durability.BUFFERED);
        transaction = store.beginTransaction();
        uncommittedBytes = 0;
    }

    private static Bytes encodeIdKey(Bytes table, RecordKey key) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(table.array())
                .writeHash(key.partitionHash())
                .writeBytes(canonicalizeId(key).array())
                .toByteArray());
    }

    private static ByteWriter writeCopyPrefix(Bytes table, long digest) {
        return new ByteWriter().writeBytes(table.array()).writeLong(digest);
    }

    private static Bytes canonicalizeId(RecordKey key) {
        return Bytes.ofUtf8(AscendingIds.canonicalizeKey(key.sortKey().toUtf8()));
    }
}
