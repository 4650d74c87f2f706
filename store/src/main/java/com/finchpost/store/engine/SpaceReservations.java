package com.finchpost.store.engine;

import com.finchpost.files.DiskUsage;
import com.finchpost.store.DiskQuota;
import java.util.concurrent.TimeUnit;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Divides a disk quota between writes and compactions, each of which is admitted before it uses space. Thread-safe.
 *
 * <p>A compaction needs space for its output until its input is deleted. Writes leave enough for one that reads level 0
 * and the base level, and for the others as {@link EngineOptions} limits them. Until the next measurement, writes and
 * compactions may each use half of the remaining space. See journal/disk-quota.md.
 */
final class SpaceReservations {
    /** In the write-ahead log, a flushed file and the output of a compaction. */
    private static final int COPY_COUNT = 3;

    /** Other writers of the directory are noticed after this time. */
    private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    /** At 36, RocksDB would block the writer for as long as compactions are refused. */
    private static final int MAX_LEVEL_0_FILES = 30;

    private final Engine engine;
    private final DiskQuota quota;
    private final CompactionLimit compactionLimit;

    private long reservedBytes;

    /** What writes may still reserve before the next measurement. */
    private long writableBytes;

    private int level0FileCount;
    private long expiryNanos = System.nanoTime();
    private volatile long rangeDeletionSequence;

    SpaceReservations(Engine engine, DiskQuota quota, CompactionLimit compactionLimit) {
        this.engine = engine;
        this.quota = quota;
        this.compactionLimit = compactionLimit;
    }

    /** Call before each write. Only data records are refused, so that a full store can still drop a shard. */
    void reserveSpace(EngineBatch batch) {
        engine.run(database -> reserveSpace(database, batch));
    }

    long getReservedBytes() {
        return engine.call(this::refreshMeasurement);
    }

    CompactionLimit getCompactionLimit() {
        return compactionLimit;
    }

    /** Returns a sequence number that only snapshots after the last range deletion reach. */
    long getRangeDeletionSequence() {
        return rangeDeletionSequence;
    }

    /** Updates the compaction limit if the last measurement has expired, and returns the reserved bytes. */
    synchronized long refreshMeasurement(RocksDB database) throws RocksDBException {
        if (hasMeasurementExpired()) {
            measureSpace(database, 0);
        }
        return reservedBytes;
    }

    private synchronized void reserveSpace(RocksDB database, EngineBatch batch) throws RocksDBException {
        long batchBytes = (long) COPY_COUNT * batch.estimateBytes();
        if (batchBytes <= writableBytes && !hasMeasurementExpired()) {
            writableBytes -= batchBytes;
        } else {
            measureSpace(database, batchBytes);
            long requiredBytes = reservedBytes + batchBytes;
            if (requiredBytes > quota.maxBytes() && batch.hasDataRecords()) {
                throw new DiskQuota.ExceededException(quota, requiredBytes);
            }
            if (level0FileCount >= MAX_LEVEL_0_FILES && batch.hasDataRecords()) {
                throw new DiskQuota.ExceededException(quota, "has " + level0FileCount + " files that await compaction");
            }
        }
        reservedBytes += batchBytes;
        if (batch.hasRangeDeletions()) {
            rangeDeletionSequence = database.getLatestSequenceNumber() + 1;
        }
    }

    private boolean hasMeasurementExpired() {
        return System.nanoTime() - expiryNanos >= 0;
    }

    /** Reads in the order in which bytes move (memtables, levels, files), so that none is missed. */
    private void measureSpace(RocksDB database, long batchBytes) throws RocksDBException {
        long memtableBytes = database.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables");
        long outputBytes = memtableBytes + engine.options.getMaxCompactionOutputBytes();
        long liveBytes = 0;
        long inputBytes = 0;
        level0FileCount = 0;
        for (Column column : Column.values()) {
            ColumnFamilyHandle handle = engine.getHandle(column);
            long baseLevel = database.getLongProperty(handle, "rocksdb.base-level");
            var levels = database.getColumnFamilyMetaData(handle).levels();
            level0FileCount =
                    Math.max(level0FileCount, levels.getFirst().files().size());
            for (LevelMetaData level : levels) {
                liveBytes += level.size();
                outputBytes += level.level() <= baseLevel ? level.size() : 0;
                inputBytes += level.files().stream()
                        .filter(SstFileMetaData::beingCompacted)
                        .mapToLong(SstFileMetaData::size)
                        .sum();
            }
        }
        // The limit is suspended only for input that is mostly deleted.
        long compactionBytes = compactionLimit.isSuspended() ? outputBytes : Math.max(outputBytes, inputBytes);
        reservedBytes = memtableBytes + compactionBytes + DiskUsage.measureBytes(quota.directory());
        long shareBytes = Math.max(0, quota.maxBytes() - reservedBytes - batchBytes) / 2;
        compactionLimit.setMaxTableBytes(liveBytes + outputBytes + shareBytes);
        // One measurement per flush keeps level0FileCount current.
        writableBytes = level0FileCount >= MAX_LEVEL_0_FILES
                ? 0
                : Math.min(
                        shareBytes,
                        COPY_COUNT
                                * engine.options.getColumnOptions(Column.VALUES).writeBufferSize());
        expiryNanos = System.nanoTime() + MEASUREMENT_LIFETIME_NANOS;
    }
}
