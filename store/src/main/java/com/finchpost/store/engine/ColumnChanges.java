package com.finchpost.store.engine;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.engine.EngineBatch.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** A batch's changes to one column. They are sorted on first use, which is cheap if they arrived nearly in order. */
final class ColumnChanges {
    private final List<Change> changes = new ArrayList<>();
    private int sortedCount;

    void addChange(Change change) {
        changes.add(change);
    }

    void addAll(ColumnChanges other) {
        changes.addAll(other.changes);
    }

    /** Returns the changes in key order. Those of one key keep their order. */
    List<Change> sortByKey() {
        if (sortedCount != changes.size()) {
            changes.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
            sortedCount = changes.size();
        }
        return changes;
    }

    void copyTo(WriteBatch batch, ColumnFamilyHandle handle) throws RocksDBException {
        for (Change change : sortByKey()) {
            Bytes value = change.value();
            if (value == null) {
                batch.delete(handle, change.key());
            } else if (change.isAppend()) {
                batch.merge(handle, change.key(), value.array());
            } else {
                batch.put(handle, change.key(), value.array());
            }
        }
    }
}
