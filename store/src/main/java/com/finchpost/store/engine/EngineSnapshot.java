package com.finchpost.store.engine;

import com.finchpost.store.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A consistent view of all columns. Thread-safe, but {@link #close} must not overlap a read. */
public final class EngineSnapshot implements AutoCloseable {
    /** A seek reads a block of every level, where a point read of an absent key reads only filters. */
    private static final int MIN_KEYS_PER_SEEK = 32;

    private final Engine engine;
    private final @Nullable Snapshot snapshot;
    private final ReadOptions readOptions;
    private final long sequence;
    private volatile boolean closed;

    /** {@code snapshot} is null only if {@code engine} was never open. */
    EngineSnapshot(Engine engine, @Nullable Snapshot snapshot) {
        this.engine = engine;
        this.snapshot = snapshot;
        this.readOptions = new ReadOptions().setSnapshot(snapshot).setPrefixSameAsStart(true);
        sequence = snapshot == null ? Long.MAX_VALUE : snapshot.getSequenceNumber();
    }

    public Engine getEngine() {
        return engine;
    }

    /** Returns the sequence number of the last write that this view shows. */
    public long getSequence() {
        return sequence;
    }

    public byte @Nullable [] get(Column column, byte[] key) {
        checkOpen();
        return engine.call(database -> database.get(engine.getHandle(column), readOptions, key));
    }

    /**
     * Passes each of {@code keys} that has an entry to {@code visitor}. One seek rules out all keys in a gap between two
     * entries. RocksDB's {@code multiGetAsList} is no alternative, because it reports a failed read as an absent key.
     */
    public void getAllMetadata(List<byte[]> keys, BiConsumer<byte[], byte[]> visitor) {
        checkOpen();
        List<byte[]> sortedKeys = new ArrayList<>(keys);
        sortedKeys.sort(Arrays::compareUnsigned);
        for (byte[] key : sortedKeys.subList(countLeadingAbsentKeys(sortedKeys), sortedKeys.size())) {
            byte[] value = get(Column.METADATA, key);
            if (value != null) {
                visitor.accept(key, value);
            }
        }
    }

    /** Returns a lower bound: it stops when the seeks rule out too few keys to be worth their cost. */
    private int countLeadingAbsentKeys(List<byte[]> sortedKeys) {
        if (sortedKeys.size() < MIN_KEYS_PER_SEEK) {
            return 0;
        }
        return engine.call(database -> {
            try (RocksIterator iterator = database.newIterator(engine.getHandle(Column.METADATA), readOptions)) {
                int absentCount = 0;
                for (int seekCount = 0;
                        absentCount < sortedKeys.size() && absentCount >= (seekCount - 1) * MIN_KEYS_PER_SEEK;
                        seekCount++) {
                    iterator.seek(sortedKeys.get(absentCount));
                    if (!iterator.isValid()) {
                        iterator.status();
                        return sortedKeys.size();
                    }
                    byte[] storedKey = iterator.key();
                    while (absentCount < sortedKeys.size()
                            && Arrays.compareUnsigned(sortedKeys.get(absentCount), storedKey) < 0) {
                        absentCount++;
                    }
                }
                return absentCount;
            }
        });
    }

    /** Returns up to {@code count} consecutive values of one partition, starting at {@code firstKey}. */
    public Queue<byte[]> readAdjacentValues(byte[] firstKey, int count) {
        if (count == 1) {
            // A point read stops at the first level that has the key, where a seek opens all of them.
            byte[] value = get(Column.VALUES, firstKey);
            return new ArrayDeque<>(value == null ? List.of() : List.of(value));
        }
        return scanPartition(firstKey, count, RocksIterator::value);
    }

    /** Returns the keys and values of up to {@code count} consecutive entries of one partition, from {@code firstKey}. */
    public Queue<Map.Entry<byte[], byte[]>> readAdjacentEntries(byte[] firstKey, int count) {
        return scanPartition(firstKey, count, iterator -> Map.entry(iterator.key(), iterator.value()));
    }

    private <T> Queue<T> scanPartition(byte[] firstKey, int count, Function<RocksIterator, T> entryReader) {
        checkOpen();
        return engine.call(database -> {
            Queue<T> entries = new ArrayDeque<>(count);
            try (RocksIterator iterator = database.newIterator(engine.getHandle(Column.VALUES), readOptions)) {
                for (iterator.seek(firstKey); iterator.isValid(); iterator.next()) {
                    entries.add(entryReader.apply(iterator));
                    if (entries.size() == count) {
                        break;
                    }
                }
                iterator.status();
            }
            return entries;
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

    /** Returns the approximate size of table files with only the entries that {@link #scanRange} visits. */
    public long measureLiveBytes(Column column, byte[] fromKey, byte[] toKey) throws InterruptedException {
        TableSizeCounter counter = new TableSizeCounter(column);
        scanRange(column, fromKey, toKey, (key, value) -> {
            counter.addEntry(key, value);
            return !engine.isClosed() && !Thread.currentThread().isInterrupted();
        });
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        if (engine.isClosed()) {
            throw new StoreException("store " + engine.directory + " was closed during a scan");
        }
        return counter.countBytes();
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
