package com.finchpost.store.engine;

import com.finchpost.store.DiskQuota;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;

/** The RocksDB configuration of one store. The measurements behind it are in journal/storage-engine.md. */
final class EngineOptions implements AutoCloseable {
    private static final int MAX_OPEN_FILES = 4096;
    private static final long ARENA_BLOCK_BYTES = 64L << 10;
    private static final int SMALL_BLOCK_BYTES = 4 << 10;
    static final int VALUE_BLOCK_BYTES = 8 << 10;
    private static final int BASE_LEVEL_WRITE_BUFFERS = 4;
    private static final int MAX_COMPACTION_FILES = 12;

    /** RocksDB exceeds its limit by the upper level's file and by one file at each end of the key range. */
    private static final int EXCESS_COMPACTION_FILES = 4;

    private static final int QUOTA_FILES_PER_JOB = 256;

    /** A small quota gets small files, so that compaction needs a fixed share of it. */
    private static final int FILES_PER_QUOTA = 512;

    private static final long MIN_TABLE_FILE_BYTES = 64L << 10;
    private static final int DEFERRED_LEVEL_0_FILES = 12;
    private static final int DEFERRED_BASE_LEVEL_WRITE_BUFFERS = 8;
    private static final int DEFERRED_LEVEL_RATIO = 4;

    enum Compaction {
        DISABLED,
        EAGER,
        /** Merges more flushes at a time, which rewrites the lower levels less often. */
        DEFERRED
    }

    // Declared first: initialising SharedResources loads the native library.
    private final Cache blockCache = SharedResources.BLOCK_CACHE;
    private final long tableFileBytes;
    private final int backgroundJobCount;
    private final DBOptions database;
    private final Map<Column, ColumnFamilyOptions> columns = new EnumMap<>(Column.class);

    EngineOptions(long writeBufferBytes, @Nullable DiskQuota quota, Compaction compaction) {
        tableFileBytes = quota == null
                ? Engine.TABLE_FILE_BYTES
                : Math.clamp(quota.maxBytes() / FILES_PER_QUOTA, MIN_TABLE_FILE_BYTES, Engine.TABLE_FILE_BYTES);
        long affordableJobCount =
                quota == null ? Long.MAX_VALUE : quota.maxBytes() / (QUOTA_FILES_PER_JOB * tableFileBytes);
        backgroundJobCount =
                Math.clamp(Math.min(Runtime.getRuntime().availableProcessors(), affordableJobCount), 2, 16);
        // The Java binding has no setter for this option.
        Properties properties = new Properties();
        properties.setProperty("wal_compression", compaction == Compaction.DEFERRED ? "kZSTD" : "kNoCompression");
        database = DBOptions.getDBOptionsFromProps(properties)
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setLogger(SharedResources.LOGGER)
                .setWriteBufferManager(SharedResources.WRITE_BUFFERS)
                // Flushing all columns together releases the write-ahead log at every flush.
                .setAtomicFlush(true)
                .setMaxTotalWalSize(writeBufferBytes)
                .setMaxBackgroundJobs(backgroundJobCount)
                .setMaxOpenFiles(MAX_OPEN_FILES)
                .setMaxFileOpeningThreads(1)
                .setTableCacheNumshardbits(2)
                .setAllowFAllocate(false)
                .setMaxManifestFileSize(tableFileBytes / 4)
                .setBytesPerSync(1L << 20)
                .setAvoidUnnecessaryBlockingIO(true)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
        for (Column column : Column.values()) {
            ColumnFamilyOptions options = createColumnOptions(column, writeBufferBytes)
                    .setDisableAutoCompactions(compaction == Compaction.DISABLED);
            if (compaction == Compaction.DEFERRED) {
                options.setLevel0FileNumCompactionTrigger(DEFERRED_LEVEL_0_FILES);
                options.setMaxBytesForLevelMultiplier(DEFERRED_LEVEL_RATIO);
                options.setMaxBytesForLevelBase(DEFERRED_BASE_LEVEL_WRITE_BUFFERS * writeBufferBytes);
            }
            columns.put(column, options);
        }
    }

    /**
     * Bounds the output of all concurrent compactions below level 0. The flush job's share covers a purge, and one more
     * share covers a finished compaction whose input is not yet deleted.
     */
    long getMaxCompactionOutputBytes() {
        return tableFileBytes * (MAX_COMPACTION_FILES + EXCESS_COMPACTION_FILES) * (backgroundJobCount + 1);
    }

    DBOptions getDatabaseOptions() {
        return database;
    }

    ColumnFamilyOptions getColumnOptions(Column column) {
        return Objects.requireNonNull(columns.get(column));
    }

    private ColumnFamilyOptions createColumnOptions(Column column, long writeBufferBytes) {
        ColumnFamilyOptions options = new ColumnFamilyOptions()
                .setWriteBufferSize(writeBufferBytes)
                .setArenaBlockSize(ARENA_BLOCK_BYTES)
                .setTargetFileSizeBase(tableFileBytes)
                .setMaxCompactionBytes(MAX_COMPACTION_FILES * tableFileBytes)
                .setMaxBytesForLevelBase(BASE_LEVEL_WRITE_BUFFERS * writeBufferBytes)
                // Pages and values are read only by keys known to exist, so their last level needs no filter.
                .setOptimizeFiltersForHits(column != Column.METADATA)
                .setTableFormatConfig(
                        createTableConfig(column == Column.VALUES ? VALUE_BLOCK_BYTES : SMALL_BLOCK_BYTES));
        return switch (column) {
            case METADATA -> options.setCompressionType(CompressionType.LZ4_COMPRESSION);
            case PAGES ->
                options.setCompressionType(CompressionType.NO_COMPRESSION)
                        .setMergeOperator(SharedResources.CONCATENATION);
            // The prefix filter lets a seek skip the levels that hold no value of its partition.
            case VALUES ->
                options.useCappedPrefixExtractor(KeySpace.PARTITION_PREFIX_BYTES)

                        // One codec on all levels lets sorted writes move down without being recompressed.
                        .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                        .setCompressionOptions(SharedResources.FAST_ZSTD)
                        // Releases up to 0.6.0 can have left values in blob files. Compaction moves them into table
                        // files.
                        .setEnableBlobGarbageCollection(true)
                        .setBlobGarbageCollectionAgeCutoff(1);
        };
    }

    /** Indexes and filters are partitioned and held in the block cache, so memory does not grow with the data. */
    private BlockBasedTableConfig createTableConfig(int blockBytes) {
        return new BlockBasedTableConfig()
                .setBlockCache(blockCache)
                .setBlockSize(blockBytes)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setIndexBlockRestartInterval(8)
                .setEnableIndexCompression(false)
                .setFilterPolicy(SharedResources.BLOOM_FILTER)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
    }

    @Override
    public void close() {
        columns.values().forEach(ColumnFamilyOptions::close);
        database.close();
    }
}
