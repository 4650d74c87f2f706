package com.finchpost.store.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.store.StoreCorruptionException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileReader;

/** A live table file: the unit in which corrupt data is found and discarded. */
public final class TableFile {
    private final Engine engine;
    private final Column column;
    private final LiveFileMetaData metadata;

    private TableFile(Engine engine, Column column, LiveFileMetaData metadata) {
        this.engine = engine;
        this.column = column;
        this.metadata = metadata;
    }

    public static List<TableFile> listFiles(Engine engine) {
        List<TableFile> files = new ArrayList<>();
        for (LiveFileMetaData metadata : engine.call(RocksDB::getLiveFilesMetaData)) {
            for (Column column : Column.values()) {
                if (column.familyName.equals(new String(metadata.columnFamilyName(), US_ASCII))) {
                    files.add(new TableFile(engine, column, metadata));
                }
            }
        }
        return files;
    }

    /** Verifies the block checksums of every table file. The engine may be in use, and deletes no file meanwhile. */
    public static void verifyFiles(Engine engine, Runnable progressListener) {
        engine.run(RocksDB::disableFileDeletions);
        try {
            for (TableFile file : listFiles(engine)) {
                file.verifyChecksums();
                progressListener.run();
            }
        } finally {
            engine.run(RocksDB::enableFileDeletions);
        }
    }

    public Column getColumn() {
        return column;
    }

    public Path getPath() {
        return Path.of(metadata.path(), metadata.fileName());
    }

    public byte[] getFirstKey() {
        return metadata.smallestKey();
    }

    public byte[] getLastKey() {
        return metadata.largestKey();
    }

    /** Reads the whole file and verifies its block checksums. */
    public boolean isCorrupt() {
        try {
            verifyChecksums();
            return false;
        } catch (StoreCorruptionException e) {
            return true;
        }
    }

    private void verifyChecksums() {
        try (Options options =
                        new Options(engine.options.getDatabaseOptions(), engine.options.getColumnOptions(column));
                SstFileReader reader = new SstFileReader(options)) {
            engine.run(_ -> {
                reader.open(getPath().toString());
                reader.verifyChecksum();
            });
        }
    }

    /** Drops every file of the column whose keys lie within this file's. RocksDB exempts files of level 0. */
    public void dropFilesInKeyRange() {
        engine.run(database ->
                database.deleteFilesInRanges(engine.getHandle(column), List.of(getFirstKey(), getLastKey()), true));
    }
}
