package com.finchpost.store.engine;

import com.finchpost.store.Durability;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

/** Serialises the writes of one engine, so that a crash at any point leaves a prefix of them. Thread-safe. */
public final class EngineWriter {
    private final Engine engine;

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
        if (batch.deletesLeafLog()) {
            logMergeSequence = engine.call(RocksDB::getLatestSequenceNumber) + 1;
        }
        batch.writeTo(
                engine, durability == Durability.SYNC ? SharedResources.SYNCED_WRITE : SharedResources.BUFFERED_WRITE);
    }

    /** Returns a sequence number that only snapshots after the last deletion of a leaf log reach. */
    public long getLogMergeSequence() {
        return logMergeSequence;
    }

    /** Makes all completed writes survive power loss. */
    public void syncWrites() {
        engine.run(RocksDB::syncWal);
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
        engine.run(database -> {
            try (FlushOptions flush = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true);
                    CompactRangeOptions compaction = new CompactRangeOptions()
                            .setExclusiveManualCompaction(false)
                            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
                database.flush(
                        flush,
                        Arrays.stream(Column.values()).map(engine::getHandle).toList());
                database.compactRange(engine.getHandle(column), null, null, compaction);
            }
        });
    }
}
