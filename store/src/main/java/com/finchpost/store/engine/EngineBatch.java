package com.finchpost.store.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.TreeId;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The operations of one atomic write. Range deletions apply first, whenever they were added, and a key's last change
 * wins. Several threads may add operations.
 */
public final class EngineBatch {
    /** A tag, a column id and two lengths. */
    private static final int OPERATION_OVERHEAD_BYTES = 12;

    /** A null {@code value} is a deletion. */
    record Change(Bytes key, @Nullable Bytes value) {}

    private record RangeDeletion(Column column, Bytes fromKey, Bytes toKey) {}

    private final Queue<RangeDeletion> rangeDeletions = new ConcurrentLinkedQueue<>();
    private final Map<Column, Map<Bytes, Change>> changes =
            Maps.toMap(List.of(Column.values()), _ -> new ConcurrentHashMap<>());

    public void put(Column column, byte[] key, byte[] value) {
        putOrDelete(column, key, Bytes.wrap(value));
    }

    /** Deletes the entry if {@code value} is null. */
    public void putOrDelete(Column column, byte[] key, @Nullable Bytes value) {
        Change change = new Change(Bytes.wrap(key), value);
        getChanges(column).put(change.key(), change);
    }

    /** Deletes from {@code fromKey} up to, but excluding, {@code toKey} without reading the entries. */
    public void deleteRange(Column column, byte[] fromKey, byte[] toKey) {
        rangeDeletions.add(new RangeDeletion(column, Bytes.wrap(fromKey), Bytes.wrap(toKey)));
    }

    /** Returns null if the batch does not affect {@code key}. */
    @Nullable
    Change findChange(Column column, Bytes key) {
        Change change = getChanges(column).get(key);
        if (change != null) {
            return change;
        }
        for (RangeDeletion range : rangeDeletions) {
            if (range.column() == column && range.fromKey().compareTo(key) <= 0 && key.compareTo(range.toKey()) < 0) {
                return new Change(key, null);
            }
        }
        return null;
    }

    /** Writes in key order, which spares the memtable a search per entry. */
    void writeTo(Engine engine, WriteOptions options) {
        engine.run(database -> {
            try (WriteBatch batch = new WriteBatch(estimateBytes())) {
                for (RangeDeletion range : rangeDeletions) {
                    batch.deleteRange(
                            engine.getHandle(range.column()),
                            range.fromKey().array(),
                            range.toKey().array());
                }
                for (Column column : Column.values()) {
                    copyChanges(getChanges(column).values(), engine.getHandle(column), batch);
                }
                database.write(options, batch);
            }
        });
    }

    private static void copyChanges(Collection<Change> changes, ColumnFamilyHandle handle, WriteBatch batch)
            throws RocksDBException {
        Change[] sorted = changes.toArray(Change[]::new);
        Arrays.parallelSort(sorted, (first, second) -> first.key().compareTo(second.key()));
        for (Change change : sorted) {
            Bytes value = change.value();
            if (value == null) {
                batch.delete(handle, change.key().array());
            } else {
                batch.put(handle, change.key().array(), value.array());
            }
        }
    }

    boolean hasRangeDeletions() {
        return !rangeDeletions.isEmpty();
    }

    boolean hasDataPages() {
        return getChanges(Column.PAGES).values().stream()
                .anyMatch(change -> change.value() != null
                        && KeySpace.PAGES.decodeBucketIndex(
                                        TreeId.DATA, 0, change.key().array())
                                == 0);
    }

    int estimateBytes() {
        long byteCount = changes.values().stream()
                .flatMap(columnChanges -> columnChanges.values().stream())
                .mapToLong(change -> OPERATION_OVERHEAD_BYTES
                        + change.key().length()
                        + requireNonNullElse(change.value(), Bytes.EMPTY).length())
                .sum();
        return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
    }

    private Map<Bytes, Change> getChanges(Column column) {
        return requireNonNull(changes.get(column));
    }
}
