package com.finchpost.store.engine;

import com.finchpost.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The operations of one atomic write. They are collected first, so that the native buffer never has to grow. */
public final class EngineBatch {
    /** A tag, a column id and two lengths. */
    private static final int OPERATION_OVERHEAD_BYTES = 12;

    private interface Operation {
        void addTo(WriteBatch batch) throws RocksDBException;
    }

    private final Engine engine;
    private final List<Operation> operations = new ArrayList<>();
    private long byteCount;

    EngineBatch(Engine engine) {
        this.engine = engine;
    }

    public void put(Column column, byte[] key, byte[] value) {
        addOperation(key.length + value.length, batch -> batch.put(engine.getHandle(column), key, value));
    }

    /** Deletes the entry if {@code value} is null. */
    public void putOrDelete(Column column, byte[] key, @Nullable Bytes value) {
        if (value == null) {
            addOperation(key.length, batch -> batch.delete(engine.getHandle(column), key));
        } else {
            put(column, key, value.array());
        }
    }

    /** Deletes from {@code fromKey} up to, but excluding, {@code toKey} without reading the entries. */
    public void deleteRange(Column column, byte[] fromKey, byte[] toKey) {
        addOperation(
                fromKey.length + toKey.length, batch -> batch.deleteRange(engine.getHandle(column), fromKey, toKey));
    }

    int estimateBytes() {
        return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
    }

    void copyTo(WriteBatch batch) throws RocksDBException {
        for (Operation operation : operations) {
            operation.addTo(batch);
        }
    }

    private void addOperation(int contentBytes, Operation operation) {
        byteCount += contentBytes + OPERATION_OVERHEAD_BYTES;
        operations.add(operation);
    }
}
