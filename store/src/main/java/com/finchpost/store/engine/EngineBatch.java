package com.finchpost.store.engine;

import com.finchpost.protocol.codec.Bytes;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/** The operations of one atomic write. Valid only inside {@link Engine#writeBatch}. */
public final class EngineBatch {
    private final Engine engine;
    private final WriteBatch batch;

    EngineBatch(Engine engine, WriteBatch batch) {
        this.engine = engine;
        this.batch = batch;
    }

    public void put(Column column, byte[] key, byte[] value) {
        engine.run(_ -> batch.put(engine.getHandle(column), key, value));
    }

    /** Deletes the entry if {@code value} is null. */
    public void putOrDelete(Column column, byte[] key, @Nullable Bytes value) {
        if (value == null) {
            engine.run(_ -> batch.delete(engine.getHandle(column), key));
        } else {
            put(column, key, value.array());
        }
    }

    /** Deletes from {@code fromKey} up to, but excluding, {@code toKey} without reading the entries. */
    public void deleteRange(Column column, byte[] fromKey, byte[] toKey) {
        engine.run(_ -> batch.deleteRange(engine.getHandle(column), fromKey, toKey));
    }
}
