package com.finchpost.store.engine;

import static java.util.Objects.requireNonNullElseGet;

import com.finchpost.store.Durability;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBatch;

/**
 * Serialises the writes of one engine, so that a crash at any point leaves a prefix of them. Thread-safe.
 *
 * <p>A <em>burst</em> is a series of writes that bypass the write-ahead log. They reach the disk through flushes, which
 * are atomic across columns and installed in order. A logged write ends the burst by waiting for those flushes, because
 * recovery would otherwise replay it onto a state that lacks its predecessors.
 */
public final class EngineWriter {
    private final Engine engine;

    /** Written under the lock. False implies that every unlogged write is durable. */
    private volatile boolean inBurst;

    @GuardedBy("this")
    private boolean purging;

    /** Kept for a whole burst, because faulting in its pages costs more than filling them. Used under the lock. */
    private volatile @Nullable WriteBatch burstBuffer;

    private volatile long logMergeSequence;

    EngineWriter(Engine engine) {
        this.engine = engine;
    }

    /** Atomically applies the operations that {@code builder} adds. */
    public synchronized void writeBatch(Durability durability, Consumer<EngineBatch> builder) {
        EngineBatch batch = new EngineBatch();
        builder.accept(batch);
        if (engine.reservations != null) {
            engine.reservations.reserveSpace(batch);
        }
        if (inBurst) {
            flushMemtables(/* wait= */ true);
            setMode(/* burst= */ false, purging);
            engine.run(_ -> releaseBurstBuffer());
        }
        if (batch.deletesLeafLog()) {
            logMergeSequence = engine.call(RocksDB::getLatestSequenceNumber) + 1;
        }
        try (WriteBatch buffer = new WriteBatch(batch.estimateBytes())) {
            batch.writeTo(
                    engine,
                    durability == Durability.SYNC ? SharedResources.SYNCED_WRITE : SharedResources.BUFFERED_WRITE,
                    buffer);
        }
    }

    /** Returns a sequence number that only snapshots after the last deletion of a leaf log reach. */
    public long getLogMergeSequence() {
        return logMergeSequence;
    }

    /** Atomically applies {@code batch} and starts its flush. */
    synchronized void writeUnlogged(EngineBatch batch) {
        if (!inBurst) {
            setMode(/* burst= */ true, purging);
        }
        engine.run(_ -> {
            WriteBatch buffer = requireNonNullElseGet(burstBuffer, () -> new WriteBatch(batch.estimateBytes()));
            burstBuffer = buffer;
            batch.writeTo(engine, SharedResources.UNLOGGED_WRITE, buffer);
        });
        flushMemtables(/* wait= */ false);
    }

    /** The caller holds the engine's close lock, so that this never overlaps another use of the buffer. */
    void releaseBurstBuffer() {
        WriteBatch buffer = burstBuffer;
        burstBuffer = null;
        if (buffer != null) {
            buffer.close();
        }
    }

    /** Makes all completed writes survive power loss. */
    public void syncWrites() {
        if (inBurst) {
            flushMemtables(/* wait= */ true);
        } else {
            engine.run(RocksDB::syncWal);
        }
    }

    /** Holds the lock, because a checkpoint consists of a list of table files and a later copy of the log. */
    public synchronized void createCheckpoint(Path checkpointDirectory) {
        engine.run(database -> {
            try (Checkpoint checkpoint = Checkpoint.create(database)) {
                checkpoint.createCheckpoint(checkpointDirectory.toString());
            }
        });
    }

    /** Implements {@link Engine#purgeDeletedEntries} for a store without a quota. */
    void purgeColumn(Column column) {
        setPurging(true);
        try {
            flushMemtables(/* wait= */ true);
            compactColumn(column);
        } finally {
            setPurging(false);
        }
    }

    private void compactColumn(Column column) {
        ColumnFamilyHandle handle = engine.getHandle(column);
        engine.run(database -> {
            try (CompactRangeOptions options = new CompactRangeOptions()
                    .setExclusiveManualCompaction(false)
                    .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
                database.compactRange(handle, null, null, options);
                // The first pass skips the output of a compaction that was already running with the burst options.
                if (database.getLongProperty(handle, "rocksdb.num-blob-files") > 0) {
                    database.compactRange(handle, null, null, options);
                }
            }
        });
    }

    private synchronized void setPurging(boolean purge) {
        if (inBurst) {
            setMode(/* burst= */ true, purge);
        }
        purging = purge;
    }

    @GuardedBy("this")
    private void setMode(boolean burst, boolean purge) {
        inBurst = burst;
        engine.run(database -> {
            for (Column column : Column.values()) {
                database.setOptions(engine.getHandle(column), engine.options.createModeOptions(column, burst, purge));
            }
        });
    }

    private void flushMemtables(boolean wait) {
        engine.run(database -> {
            try (FlushOptions options = new FlushOptions().setWaitForFlush(wait).setAllowWriteStall(true)) {
                database.flush(
                        options,
                        Arrays.stream(Column.values()).map(engine::getHandle).toList());
            }
        });
    }
}
