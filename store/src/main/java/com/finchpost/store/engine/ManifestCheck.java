package com.finchpost.store.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Logger;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Detects a truncated MANIFEST in a checkpoint. RocksDB takes one for the result of a crash: it opens an earlier state,
 * and deletes the table files of the later one.
 */
public final class ManifestCheck {
    /** RocksDB creates this file when it opens a directory for writing. A checkpoint has none. */
    private static final String LOCK_FILE_NAME = "LOCK";

    private static final Pattern TABLE_FILE_NAME = Pattern.compile("[0-9]+\\.sst");

    private ManifestCheck() {}

    /** Throws if the MANIFEST omits a table file. Exempts a store that has run, where a crash leaves such files. */
    public static void checkTableFilesListed(Path directory) throws IOException {
        if (Files.exists(directory.resolve(LOCK_FILE_NAME))) {
            return;
        }
        Set<Path> listedNames = readTableFileNames(directory);
        for (Path file : MoreFiles.listFiles(directory)) {
            if (TABLE_FILE_NAME.matcher(file.getFileName().toString()).matches()
                    && !listedNames.contains(file.getFileName())) {
                throw new IOException("the store's MANIFEST is damaged or truncated: it omits " + file.getFileName());
            }
        }
    }

    /** Makes {@link #checkTableFilesListed} apply again to a checkpoint that was opened, and closed cleanly. */
    public static void markAsCheckpoint(Path directory) throws IOException {
        Files.delete(directory.resolve(LOCK_FILE_NAME));
    }

    private static Set<Path> readTableFileNames(Path directory) throws IOException {
        // Also loads the native library.
        Logger logger = SharedResources.LOGGER;
        try (DBOptions options = new DBOptions().setLogger(logger);
                ColumnFamilyOptions columnOptions = new ColumnFamilyOptions();
                RocksDB database = RocksDB.openReadOnly(
                        options,
                        directory.toString(),
                        Arrays.stream(Column.values())
                                .map(column ->
                                        new ColumnFamilyDescriptor(column.familyName.getBytes(US_ASCII), columnOptions))
                                .toList(),
                        new ArrayList<>())) {
            return database.getLiveFilesMetaData().stream()
                    .map(file -> Path.of(file.fileName()).getFileName())
                    .collect(Collectors.toSet());
        } catch (RocksDBException e) {
            throw new IOException("the store is damaged: " + e.getMessage(), e);
        }
    }
}
