package com.finchpost.origin.revert;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.WriteTransaction;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The earlier value of each record that a reverted edit changed, and the last other edit of each id and company. They are the
 * metadata of a temporary store, so memory does not depend on their number. Not thread-safe.
 */
final class UndoTable implements AutoCloseable {
    private static final Bytes RUN_PREFIX = Bytes.ofUtf8("run/");
    private static final Bytes OTHER_EDIT_PREFIX = Bytes.ofUtf8("other/");

    /** Not in any UTF-8 text. */
    private static final int KEY_SEPARATOR = 0xFF;

    private static final int ROW_OVERHEAD_BYTES = 400;
    private static final int MAX_UNCOMMITTED_BYTES = 8 << 20;
    private static final int ROWS_PER_PAGE = 128;

    private final MerkleStore store;
    private WriteTransaction transaction;
    private long uncommittedBytes;
    private long sequence;

    /** The reverted edits of one record since the last other edit. {@code sequence} is that of the first. */
    record Run(long sequence, String key, @Nullable String earlierValue) {}

    interface RunVisitor {
        void visitRun(RecordKey key, @Nullable String earlierValue, Reversal.@Nullable Edit laterEdit);
    }

    UndoTable(Path directory) {
        store = MerkleStore.open(directory, StoreOptions.forMirror(0));
        transaction = store.beginTransaction();
    }

    /** @param previousValue returns the record's value just before this edit, or null if it was absent */
    void addRevertedEdit(RecordKey key, Supplier<@Nullable Bytes> previousValue) {
        Bytes rowKey = Bytes.wrap(writeIdKey(RUN_PREFIX, key)
                .writeU8(KEY_SEPARATOR)
                .writeBytes(key.sortKey().array())
                .toByteArray());
        Bytes row = transaction.getMetadata(rowKey);
        if (row == null || findLaterEdit(key, Json.decode(row.array(), Run.class)) != null) {
            Bytes value = previousValue.get();
            putRow(rowKey, new Run(++sequence, key.sortKey().toUtf8(), value == null ? null : value.toUtf8()));
        }
    }

    /** An empty sort key denotes the deletion of a company. */
    void addOtherEdit(RecordKey key, long version, String credential) {
        // An edit before the first run interrupts none.
        if (sequence > 0) {
            putRow(encodeOtherEditKey(key), new Reversal.Edit(++sequence, version, credential));
        }
    }

    /** Visits the runs by company. Those of the forms of one id are adjacent. */
    void visitRuns(RunVisitor visitor) {
        commitRows();
        NavigableMap<Bytes, Bytes> page = transaction.scanMetadata(RUN_PREFIX, RUN_PREFIX, ROWS_PER_PAGE);
        while (!page.isEmpty()) {
            page.forEach((rowKey, row) -> {
                Run run = Json.decode(row.array(), Run.class);
                RecordKey key = new RecordKey(Hash.read(rowKey.array(), RUN_PREFIX.length()), Bytes.ofUtf8(run.key()));
                visitor.visitRun(key, run.earlierValue(), findLaterEdit(key, run));
            });
            Bytes nextKey = Bytes.wrap(
                    Arrays.copyOf(page.lastKey().array(), page.lastKey().length() + 1));
            page = transaction.scanMetadata(RUN_PREFIX, nextKey, ROWS_PER_PAGE);
        }
    }

    @Override
    public void close() {
        transaction.close();
        store.close();
    }

    private Reversal.@Nullable Edit findLaterEdit(RecordKey key, Run run) {
        return Stream.of(key, new RecordKey(key.partitionHash(), Bytes.EMPTY))
                .map(edited -> transaction.getMetadata(encodeOtherEditKey(edited)))
                .filter(Objects::nonNull)
                .map(row -> Json.decode(row.array(), Reversal.Edit.class))
                .filter(edit -> edit.sequence() > run.sequence())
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

    private static Bytes encodeOtherEditKey(RecordKey key) {
        return Bytes.wrap(writeIdKey(OTHER_EDIT_PREFIX, key).toByteArray());
    }

    private static ByteWriter writeIdKey(Bytes prefix, RecordKey key) {
        return new ByteWriter()
                .writeBytes(prefix.array())
                .writeHash(key.partitionHash())
                .writeBytes(
                        Bytes.ofUtf8(AscendingIds.canonicalizeKey(key.sortKey().toUtf8()))
                                .array());
    }
}
