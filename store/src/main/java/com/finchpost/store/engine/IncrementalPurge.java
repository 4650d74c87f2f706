package com.finchpost.store.engine;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Rewrites every file of a store that has a quota, in key ranges, so that a refused compaction repeats little work.
 *
 * <p>The input of a compaction that erases a dropped shard can exceed the free space, although its output is small. So a
 * refused range is compacted without the {@link CompactionLimit}, but alone, and only when nothing else holds the
 * space that is reserved for compaction.
 */
record IncrementalPurge(Engine engine, SpaceReservations reservations) {
    private static final int FILES_PER_RANGE = 16;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    void purgeColumn(Column column) {
        // A range that a snapshot holds would stay until a later commit, and a full store refuses commits.
        long deletionSequence = reservations.getRangeDeletionSequence();
        waitWhile(database -> hasSnapshotBefore(database, deletionSequence));
        List<byte[]> firstKeys = listFirstKeys(column);
        byte[] fromKey = null;
        for (int index = FILES_PER_RANGE; index < firstKeys.size(); index += FILES_PER_RANGE) {
            compactRange(column, fromKey, firstKeys.get(index));
            fromKey = firstKeys.get(index);
        }
        compactRange(column, fromKey, null);
    }

    private List<byte[]> listFirstKeys(Column column) {
        return engine.call(database -> database.getColumnFamilyMetaData(engine.getHandle(column))).levels().stream()
                .flatMap(level -> level.files().stream())
                .map(SstFileMetaData::smallestKey)
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    private void compactRange(Column column, byte @Nullable [] fromKey, byte @Nullable [] toKey) {
        if (tryCompactRange(column, fromKey, toKey, /* exclusive= */ false)) {
            return;
        }
        waitWhile(this::retainsDeletedData);
        engine.run(_ -> reservations.getCompactionLimit().setSuspended(true));
        try {
            tryCompactRange(column, fromKey, toKey, /* exclusive= */ true);
        } finally {
            engine.run(_ -> reservations.getCompactionLimit().setSuspended(false));
        }
    }

    /** Returns whether replaced files await deletion, or a snapshot would make a compaction copy a deleted range. */
    private boolean retainsDeletedData(RocksDB database) throws RocksDBException {
        reservations.refreshMeasurement(database);
        return reservations.getCompactionLimit().getTableBytes()
                        > database.getAggregatedLongProperty("rocksdb.live-sst-files-size")
                || hasSnapshotBefore(database, reservations.getRangeDeletionSequence());
    }

    private static boolean hasSnapshotBefore(RocksDB database, long sequence) throws RocksDBException {
        return database.getLongProperty("rocksdb.oldest-snapshot-sequence") < sequence;
    }

    private void waitWhile(Engine.NativeCall<Boolean> condition) {
        while (engine.call(condition)) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Returns false if the {@link CompactionLimit} refused a compaction. A null key means no bound. */
    private boolean tryCompactRange(
            Column column, byte @Nullable [] fromKey, byte @Nullable [] toKey, boolean exclusive) {
        return engine.call(database -> {
            reservations.refreshMeasurement(database);
            try (CompactRangeOptions options = new CompactRangeOptions()
                    .setExclusiveManualCompaction(exclusive)
                    .setAllowWriteStall(true)
                    .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
                database.compactRange(engine.getHandle(column), fromKey, toKey, options);
                return true;
            } catch (RocksDBException e) {
                if (exclusive || !CompactionLimit.isRefusal(e)) {
                    throw e;
                }
                return false;
            }
        });
    }
}
