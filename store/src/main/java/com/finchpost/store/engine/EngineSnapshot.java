package com.finchpost.store.engine;

import com.finchpost.store.StoreException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A consistent view of all columns. Thread-safe, but {@link #close} must not overlap a read. */
public final class EngineSnapshot implements AutoCloseable {
    private final Engine engine;
    private final Snapshot snapshot;
    private final ReadOptions readOptions;
    private volatile boolean closed;

    EngineSnapshot(Engine engine, Snapshot snapshot) {
        this.engine = engine;
        this.snapshot = snapshot;
        this.readOptions = new ReadOptions().setSnapshot(snapshot).setPrefixSameAsStart(true);
    }

    public byte @Nullable [] get(Column column, byte[] key) {
        checkOpen();
        return engine.call(database -> database.get(engine.getHandle(column), readOptions, key));
    }

    /** Returns up to {@code count} consecutive values of one partition, starting at {@code firstKey}. */
    public Queue<byte[]> readAdjacentValues(byte[] firstKey, int count) {
        checkOpen();
        return engine.call(database -> {
            Queue<byte[]> values = new ArrayDeque<>(count);
            try (RocksIterator iterator = database.newIterator(engine.getHandle(Column.VALUES), readOptions)) {
                for (iterator.seek(firstKey); iterator.isValid(); iterator.next()) {
                    values.add(iterator.value());
                    if (values.size() == count) {
                        break;
                    }
                }
                iterator.status();
            }
            return values;
        });
    }

    /** Visits the entries from {@code fromKey} up to, but excluding, {@code toKey} while the visitor returns true. */
    public void scanRange(Column column, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        checkOpen();
        engine.run(database -> {
            try (Slice upperBound = new Slice(toKey);
                    ReadOptions scanOptions = new ReadOptions()
                            .setSnapshot(snapshot)
                            .setTotalOrderSeek(true)
                            .setIterateUpperBound(upperBound);
                    RocksIterator iterator = database.newIterator(engine.getHandle(column), scanOptions)) {
                iterator.seek(fromKey);
                while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
                    iterator.next();
                }
                iterator.status();
            }
        });
    }

    private void checkOpen() {
        if (closed) {
            throw new StoreException("snapshot of store " + engine.directory + " is closed");
        }
    }

    void freeNativeObjects(RocksDB database) {
        closed = true;
        database.releaseSnapshot(snapshot);
        readOptions.close();
    }

    @Override
    public void close() {
        engine.releaseSnapshot(this);
    }
}
