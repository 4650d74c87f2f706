package com.finchpost.store.engine;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.SstFileWriter;

/**
 * Writes sorted entries straight into table files of one column, bypassing the log, the memtable and compaction. Not
 * thread-safe, but several writers may work on one engine.
 */
public final class TableFileWriter implements AutoCloseable {
    private final Engine engine;
    private final Column column;
    private final String temporaryFile;
    private final Options options;
    private final EnvOptions environmentOptions = new EnvOptions();
    private @Nullable SstFileWriter openFile;

    /** @param temporaryFile an unused path on the engine's file system */
    public TableFileWriter(Engine engine, Column column, Path temporaryFile) {
        this.engine = engine;
        this.column = column;
        this.temporaryFile = temporaryFile.toString();
        this.options = new Options(engine.options.getDatabaseOptions(), engine.options.getColumnOptions(column));
    }

    /** Keys must ascend strictly between calls of {@link #finishFile}. */
    public void put(byte[] key, byte[] value) {
        engine.run(_ -> {
            if (openFile == null) {
                openFile = new SstFileWriter(environmentOptions, options);
                openFile.open(temporaryFile);
            }
            openFile.put(key, value);
            if (openFile.fileSize() >= Engine.TABLE_FILE_BYTES) {
                finishFile();
            }
        });
    }

    /** Makes the entries written so far a durable part of the database. */
    public void finishFile() {
        SstFileWriter file = openFile;
        if (file == null) {
            return;
        }
        openFile = null;
        engine.run(database -> {
            try (file;
                    IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
                file.finish();
                database.ingestExternalFile(engine.getHandle(column), List.of(temporaryFile), ingestion);
            }
        });
    }

    /** Discards entries written since the last {@link #finishFile}. */
    @Override
    public void close() {
        if (openFile != null) {
            openFile.close();
        }
        environmentOptions.close();
        options.close();
    }
}
