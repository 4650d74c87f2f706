package com.finchpost.store.engine;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.TreeId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The operations of one atomic write. Range deletions apply first, whenever they were added, and a key's last change
 * wins. Not thread-safe.
 */
public final class EngineBatch {
    /** A tag, a column id and two lengths. */
    private static final int OPERATION_OVERHEAD_BYTES = 12;

    /** A null {@code value} is a deletion. */
    @SuppressWarnings("ArrayRecordComponent")
    record Change(byte[] key, @Nullable Bytes value, boolean isAppend) {}

    private record RangeDeletion(Column column, Bytes fromKey, Bytes toKey) {}

    private final List<RangeDeletion> rangeDeletions = new ArrayList<>();
    private final Map<Column, ColumnChanges> changes = new EnumMap<>(Column.class);
    private long byteCount;

    public void put(Column column, byte[] key, byte[] value) {
        putOrDelete(column, key, Bytes.wrap(value));
    }

    /** Deletes the entry if {@code value} is null. */
    public void putOrDelete(Column column, byte[] key, @Nullable Bytes value) {
        addChange(column, new Change(key, value, /* isAppend= */ false));
    }

    /** Extends an entry of {@link Column#PAGES} without rewriting it. */
    public void appendToPageEntry(byte[] key, Bytes suffix) {
        addChange(Column.PAGES, new Change(key, suffix, /* isAppend= */ true));
    }

    private void addChange(Column column, Change change) {
        openColumn(column).addChange(change);
        Bytes value = change.value();
        byteCount += OPERATION_OVERHEAD_BYTES + change.key().length + (value == null ? 0 : value.length());
    }

    /** Deletes from {@code fromKey} up to, but excluding, {@code toKey} without reading the entries. */
    public void deleteRange(Column column, byte[] fromKey, byte[] toKey) {
        rangeDeletions.add(new RangeDeletion(column, Bytes.wrap(fromKey), Bytes.wrap(toKey)));
    }

    /** Adds the operations of {@code part}. Parts that are sorted in advance leave this batch only a merge. */
    public void addAll(EngineBatch part) {
        rangeDeletions.addAll(part.rangeDeletions);
        part.changes.forEach((column, partChanges) -> openColumn(column).addAll(partChanges));
        byteCount += part.byteCount;
    }

    public void sortChanges() {
        changes.values().forEach(ColumnChanges::sortByKey);
    }

    /** Writes in key order, which spares the memtable a search per entry. */
    void writeTo(Engine engine, WriteOptions options) {
        engine.run(database -> {
            try (WriteBatch buffer = new WriteBatch(estimateBytes())) {
                for (RangeDeletion range : rangeDeletions) {
                    buffer.deleteRange(
                            engine.getHandle(range.column()),
                            range.fromKey().array(),
                            range.toKey().array());
                }
                for (Map.Entry<Column, ColumnChanges> entry : changes.entrySet()) {
                    entry.getValue().copyTo(buffer, engine.getHandle(entry.getKey()));
                }
                database.write(options, buffer);
            }
        });
    }

    boolean hasRangeDeletions() {
        return !rangeDeletions.isEmpty();
    }

    boolean hasDataRecords() {
        return hasDataChange(KeySpace.PAGES, /* isDeletion= */ false)
                || hasDataChange(KeySpace.LEAF_LOGS, /* isDeletion= */ false);
    }

    boolean deletesLeafLog() {
        return hasDataChange(KeySpace.LEAF_LOGS, /* isDeletion= */ true);
    }

    private boolean hasDataChange(KeySpace keySpace, boolean isDeletion) {
        ColumnChanges column = changes.get(keySpace.getColumn());
        return column != null
                && column.sortByKey().stream()
                        .anyMatch(change -> (change.value() == null) == isDeletion
                                && keySpace.decodeBucketIndex(TreeId.DATA, 0, change.key()) == 0);
    }

    int estimateBytes() {
        return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
    }

    private ColumnChanges openColumn(Column column) {
        return changes.computeIfAbsent(column, _ -> new ColumnChanges());
    }
}
