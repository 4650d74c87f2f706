package com.finchpost.store.engine;

import com.finchpost.files.DiskUsage;
import com.finchpost.store.DiskQuota;
import java.util.concurrent.TimeUnit;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Admits a write only if the quota also has space for every flush and compaction that can follow. Thread-safe.
 *
 * <p>A compaction needs space for its output until it deletes its input. One that reads level 0 writes at most the size
 * of that level and the base level; {@link EngineOptions} limits all others. See journal/disk-quota.md.
 */
final class SpaceReservations {
    /** In the write-ahead log, a flushed file and the output of a compaction. */
    private static final int COPY_COUNT = 3;

    /** Other writers of the directory are noticed after this time. */
    private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    private final Engine engine;
    private final DiskQuota quota;

    /** The last measurement, plus the copies of each write since then. */
    private long reservedBytes;

    private long expiryNanos = System.nanoTime();

    SpaceReservations(Engine engine, DiskQuota quota) {
        this.engine = engine;
        this.quota = quota;
    }

    /** Call before each write. Only data records are refused, so that a full store can still drop a shard. */
    synchronized void reserveSpace(EngineBatch batch) {
        long batchBytes = (long) COPY_COUNT * batch.estimateBytes();
        if (getReservedBytes() + batchBytes > quota.maxBytes() && batch.hasDataPages()) {
            measureReservedBytes();
            if (reservedBytes + batchBytes > quota.maxBytes()) {
                throw new DiskQuota.ExceededException(quota, reservedBytes + batchBytes);
            }
        }
        reservedBytes += batchBytes;
    }

    synchronized long getReservedBytes() {
        if (System.nanoTime() - expiryNanos >= 0) {
            measureReservedBytes();
        }
        return reservedBytes;
    }

    /** Reads in the order in which bytes move (memtables, upper levels, files), so that none is missed. */
    private void measureReservedBytes() {
        long pendingBytes = engine.call(this::measurePendingBytes);
        reservedBytes =
                pendingBytes + engine.options.getMaxCompactionOutputBytes() + DiskUsage.measureBytes(quota.directory());
        expiryNanos = System.nanoTime() + MEASUREMENT_LIFETIME_NANOS;
    }

    private long measurePendingBytes(RocksDB database) throws RocksDBException {
        long byteCount = (COPY_COUNT - 1) * database.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables");
        for (Column column : Column.values()) {
            ColumnFamilyHandle handle = engine.getHandle(column);
            long baseLevel = database.getLongProperty(handle, "rocksdb.base-level");
            byteCount += database.getColumnFamilyMetaData(handle).levels().stream()
                    .filter(level -> level.level() <= baseLevel)
                    .mapToLong(LevelMetaData::size)
                    .sum();
        }
        return byteCount;
    }
}
