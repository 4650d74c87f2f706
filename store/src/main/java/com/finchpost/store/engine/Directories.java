package com.finchpost.store.engine;

import com.finchpost.files.DurableFiles;
import com.finchpost.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Directory operations that fail with {@link StoreException}, like every other operation of the store. */
public final class Directories {
    private Directories() {}

    static void createDirectory(Path directory) {
        try {
            DurableFiles.createDirectories(directory);
        } catch (IOException e) {
            throw new StoreException("cannot create " + directory + ": " + e, e);
        }
    }

    /** Atomically and durably renames {@code source} to its sibling {@code target}. */
    public static void renameDirectory(Path source, Path target) {
        try {
            DurableFiles.renamePath(source, target);
        } catch (IOException e) {
            throw new StoreException("cannot rename " + source + " to " + target + ": " + e, e);
        }
    }

    /** Deletes RocksDB's files in {@code directory}, which may be a symbolic link, and leaves all others. */
    public static void deleteEngineFiles(Path directory) {
        Engine.loadNativeLibrary();
        try (Options options = new Options()) {
            RocksDB.destroyDB(directory.toString(), options.setLogger(SharedResources.LOGGER));
        } catch (RocksDBException e) {
            throw new StoreException("cannot delete the store in " + directory + ": " + e.getMessage(), e);
        }
    }

    public static void deleteRecursively(Path directory) {
        try {
            DurableFiles.deleteRecursively(directory);
        } catch (IOException e) {
            throw new StoreException("cannot delete " + directory + ": " + e, e);
        }
    }
}
